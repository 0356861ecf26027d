"""An answer never goes to a question that its sender has not seen."""

import asyncio
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Annotated, TypedDict

import pytest
import shardkeep
from graph_parts import asked, asked_instead, asking, chain, new_thread, routed
from langgraph.func import entrypoint, task
from langgraph.types import Command, Send, interrupt
from shardkeep.langgraph import ShardkeepSaver, _answers, _loop


@pytest.fixture(scope="module")
def client():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        yield cluster.connect(timeout=60)


@pytest.fixture(autouse=True)
def short_wait(monkeypatch):
    monkeypatch.setattr(_answers, "_LONGEST_WAIT_S", 0.05)


def answer_or_start_again(graph, answer, thread):
    try:
        return graph.invoke(Command(resume=answer), thread)
    except shardkeep.Unavailable:
        return graph.invoke(None, thread)


def failing_between_two_questions(saver, shape):
    failures = [ConnectionError()]

    def second(state):
        if failures:
            raise failures.pop()
        return asking("b")(state)

    def both(first=asking("a")):  # noqa: B008
        return lambda state: {"log": first(state)["log"] + second(state)["log"]}

    if shape == "function":
        return entrypoint(checkpointer=saver)(lambda given: task(both())(given).result())
    builder = {
        "node": chain(ask=both()),
        "steps": chain(first=asking("a"), second=second),
        "subgraph": chain(inner=chain(ask=both()).compile()),
        "steps in a subgraph": chain(inner=chain(first=asking("a"), second=second).compile()),
        "after a subgraph": chain(ask=both(chain(ask=asking("a")).compile().invoke)),
    }[shape]
    return builder.compile(saver)


@pytest.mark.parametrize("by_id", [True, False], ids=["named", "bare"])
@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize(
    "shape", ["node", "steps", "subgraph", "steps in a subgraph", "after a subgraph", "function"]
)
def test_an_answer_that_is_repeated_after_an_error_leads_to_the_next_question(
    client, shape, durability, by_id
):
    graph, thread = failing_between_two_questions(ShardkeepSaver(client), shape), new_thread()
    (first,) = graph.invoke({"log": []}, thread, durability=durability)["__interrupt__"]
    answer = Command(resume={first.id: "A"} if by_id else "A")
    with pytest.raises(ConnectionError):
        graph.invoke(answer, thread, durability=durability)
    assert asked(asyncio.run(graph.ainvoke(answer, thread, durability=durability))) == ["b"]
    if (shape, durability) == ("after a subgraph", "exit"):
        # LangGraph stores no subgraph that has ended in that mode.
        assert asked_instead(graph, "B", thread) == ["a"]
    else:
        assert graph.invoke(Command(resume="B"), thread) == {"log": ["a=A", "b=B"]}


def test_a_repeated_answer_does_not_go_to_an_earlier_question_after_a_try_that_failed_early(client):
    """By itself, LangGraph would store only the answers which that try had got to."""
    failures = []

    def ask(state):
        first = asking("a")(state)
        if failures:
            raise failures.pop()
        return {"log": first["log"] + asking("b", "c")(state)["log"]}

    graph, thread = chain(ask=ask).compile(ShardkeepSaver(client)), new_thread()
    for given in ({"log": []}, Command(resume="A"), Command(resume="B")):
        list(graph.stream(given, thread))
    failures.append(ConnectionError())
    with pytest.raises(ConnectionError):
        graph.invoke(Command(resume="C"), thread)
    assert graph.invoke(Command(resume="C"), thread) == {"log": ["a=A", "b=B", "c=C"]}


@pytest.mark.parametrize("stop", ["error", "breakpoint"])
def test_an_answer_that_no_write_shows_as_taken_does_not_go_to_the_next_question(client, stop):
    """LangGraph stores no writes for a node that hands off to its parent."""
    failures = [ConnectionError()] * (stop == "error")

    def model(_):
        if failures:
            raise failures.pop()

    first = chain(ask=lambda _: interrupt("a") and Command(graph=Command.PARENT, goto="model"))
    agent = chain(first=first.compile(), model=model, second=asking("b"))
    agent = agent.compile(interrupt_before=["model"] * (stop == "breakpoint"))
    graph, thread = chain(agent=agent).compile(ShardkeepSaver(client)), new_thread()
    graph.invoke({"log": []}, thread)
    with suppress(ConnectionError):
        graph.invoke(Command(resume="A"), thread)
    assert asked(graph.invoke(None, thread)) == ["b"]


@pytest.mark.parametrize("is_second", [False, True], ids=["first question", "second question"])
@pytest.mark.parametrize("change", ["update", "two updates", "copy"])
@pytest.mark.parametrize("shape", ["node", "send", "subgraph", "inside a subgraph"])
def test_after_an_update_a_bare_answer_goes_only_to_the_same_question(
    client, shape, change, is_second
):
    form = routed(lambda it: [Send("ask", it)] if shape == "send" else "ask", ask=asking("a", "b"))
    builder = chain(inner=form.compile()) if "subgraph" in shape else form
    graph, thread = builder.compile(ShardkeepSaver(client)), new_thread()
    graph.invoke({"log": []}, thread)
    if is_second:
        graph.invoke(Command(resume="A"), thread)
    where = graph.get_state(thread).tasks[0].state if shape.startswith("inside") else thread
    for _ in range(1 + (change == "two updates")):
        graph.update_state(where, *((None, "__copy__") if change == "copy" else ({"log": []},)))
    if is_second:  # Its node starts again, without the first answer.
        assert asked(answer_or_start_again(graph, "B", thread)) == ["a"]
    assert asked(graph.invoke(Command(resume="A"), thread)) == ["b"]
    assert graph.invoke(Command(resume="B"), thread) == {"log": ["a=A", "b=B"]}


@pytest.mark.parametrize("is_nested", [False, True])
def test_an_update_before_each_answer_does_not_make_the_second_question_look_first(
    client, is_nested
):
    form = asking("a", "b")
    builder = chain(first=lambda _: None, ask=chain(ask=form).compile() if is_nested else form)
    graph, thread = builder.compile(ShardkeepSaver(client)), new_thread()
    graph.invoke({"log": []}, thread)
    for answer, next_question in ("Ab", "Ba", "Ab"):
        graph.update_state(thread, {"log": []}, "first")
        assert asked(answer_or_start_again(graph, answer, thread)) == [next_question]


def test_a_bare_answer_does_not_follow_an_update_to_another_node(client):
    builder = routed(lambda it: "pay" if it["log"] else "look", look=asking("a"), pay=asking("b"))
    graph, thread = builder.compile(ShardkeepSaver(client)), new_thread()
    graph.invoke({"log": []}, thread)
    graph.update_state(thread, {"log": ["edit"]})
    assert asked_instead(graph, "A", thread) == ["b"]


@pytest.mark.parametrize("is_nested", [False, True])
@pytest.mark.parametrize("stop", [{"interrupt_before": ["ask"]}, {"interrupt_after": ["first"]}])
def test_a_bare_answer_at_a_breakpoint_goes_to_the_question_behind_it(client, stop, is_nested):
    saver, thread = ShardkeepSaver(client), new_thread()
    form = chain(first=lambda _: None, ask=asking("a", "b"))
    graph = (
        chain(inner=form.compile(**stop)).compile(saver)
        if is_nested
        else form.compile(saver, **stop)
    )
    graph.invoke({"log": []}, thread)
    assert asked(graph.invoke(Command(resume="A"), thread)) == ["b"]


def test_a_subgraph_without_checkpoints_takes_a_bare_answer(client):
    graph = chain(inner=chain(ask=asking("a")).compile(False)).compile(ShardkeepSaver(client))
    graph.invoke({"log": []}, thread := new_thread())
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}


def test_a_bare_answer_may_name_the_checkpoint_of_its_subgraph(client):
    graph = chain(inner=chain(ask=asking("a")).compile()).compile(ShardkeepSaver(client))
    graph.invoke({"log": []}, thread := new_thread())
    inside = graph.get_state(thread, subgraphs=True).tasks[0].state.config
    assert graph.invoke(Command(resume="A"), inside) == {"log": ["a=A"]}


@pytest.mark.parametrize("is_async", [False, True])
def test_an_answer_is_stored_before_its_node_starts(client, monkeypatch, is_async):
    """Otherwise it could fence an update that began later than that node."""
    events, has_started = [], threading.Event()

    class Slow(ShardkeepSaver):
        def put_writes(self, config, writes, task_id, task_path=""):
            if is_the_answer := writes == [("__resume__", "A")]:
                has_started.wait(0.5)
            super().put_writes(config, writes, task_id, task_path)
            events.extend(["stored"] * is_the_answer)

    monkeypatch.setitem(vars(_loop), "_ANSWER_WAIT_S", 120)
    graph = chain(ask=lambda _: events.append(interrupt("a")) or has_started.set())
    graph, thread = graph.compile(Slow(client)), new_thread()
    for given in ({"log": []}, Command(resume="A")):
        asyncio.run(graph.ainvoke(given, thread)) if is_async else graph.invoke(given, thread)
    assert events == ["stored", "A"]


def shown_by(stream, error):
    shown = []
    with suppress(error):
        for chunk in stream:
            shown += asked(chunk)
    return shown


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
def test_the_answer_to_a_stream_that_an_update_has_overtaken_is_refused(client, durability):
    thread, updates = new_thread(), [{"log": ["edit"]}]

    def update(values):
        while True:  # The stream's answer may be on its way, and win.
            with suppress(shardkeep.Fenced):
                return other.update_state(thread, values)

    def ask(state):
        first = asking("a")(state)
        if updates:
            with ThreadPoolExecutor() as elsewhere:
                elsewhere.submit(update, updates.pop()).result()
        return {"log": first["log"] + asking("b")(state)["log"]}

    graph, other = (chain(ask=ask).compile(ShardkeepSaver(client)) for _ in range(2))
    graph.invoke({"log": []}, thread)
    stream = graph.stream(Command(resume="A"), thread, durability=durability)
    assert shown_by(stream, shardkeep.Fenced) == ["b"]
    for worker in (graph, other):
        with pytest.raises(shardkeep.Unavailable, match="may have shown"):
            worker.invoke(Command(resume="B"), thread)
    assert asked(other.invoke(None, thread)) == ["a"]
    other.invoke(Command(resume="A"), thread)
    assert other.invoke(Command(resume="B"), thread) == {"log": ["edit", "a=A", "b=B"]}


@pytest.mark.parametrize("what", ["a write", "a checkpoint", "a subclass"])
def test_an_answer_is_refused_whatever_kept_its_question_from_being_stored(client, what):
    class Product(TypedDict):
        number: Annotated[int, lambda old, new: (old or 1) * new]

    has_asked = threading.Event()

    class Late(ShardkeepSaver):
        def put(self, *arguments):
            assert has_asked.wait(120)
            if what == "a subclass":
                raise TypeError
            return super().put(*arguments)

    def first(_):
        interrupt("a")
        return {"number": {"a write": 2**70, "a checkpoint": 2**40}.get(what, 1)}

    builder = chain(Product, first=first, second=lambda _: has_asked.set() or interrupt("b"))
    other, thread = builder.compile(ShardkeepSaver(client)), new_thread()
    other.invoke({"number": 2**40}, thread)
    stream = builder.compile(Late(client)).stream(Command(resume="A"), thread)
    assert shown_by(stream, TypeError) == ["b"]
    with pytest.raises(shardkeep.Unavailable, match="may have shown"):
        other.invoke(Command(resume="B"), thread)
