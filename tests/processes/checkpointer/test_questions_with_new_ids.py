"""A bare answer finds its question under a new id, and takes no other for it."""

import threading

import pytest
import shardkeep
from graph_parts import State, asked, asked_instead, asking, chain, id_of, new_thread, routed
from langgraph.graph import START, StateGraph
from langgraph.types import Command, RetryPolicy, Send, interrupt
from shardkeep.langgraph import ShardkeepSaver


@pytest.fixture
def saver():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield ShardkeepSaver(cluster.connect())


@pytest.mark.parametrize("case", ["retried", "control"])
def test_a_question_that_a_subgraph_asked_on_its_second_try(saver, case):
    failures = [ConnectionError()] * (case == "retried")

    def model(_):
        if failures:
            raise failures.pop()

    agent = chain(model=model, ask=asking("a")).compile()
    builder = StateGraph(State).add_edge(START, "agent")
    builder.add_node("agent", agent, retry_policy=RetryPolicy(initial_interval=0.01, jitter=False))
    graph, thread = builder.compile(saver), new_thread()
    assert asked(graph.invoke({"log": []}, thread)) == ["a"]
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}


@pytest.mark.parametrize("case", ["prune", "error", "control"])
def test_edit_and_then_approve(saver, case):
    failures = []

    def ask(state):
        if failures:
            raise failures.pop()
        return asking("a")(state)

    graph, thread = chain(first=lambda _: None, ask=ask).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    graph.update_state(thread, {"log": ["edit"]})
    if case == "prune":
        saver.prune([id_of(thread)])
    if case == "error":  # Before the node has taken the answer.
        failures.append(ConnectionError())
        with pytest.raises(ConnectionError):
            graph.invoke(Command(resume="A"), thread)
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["edit", "a=A"]}


@pytest.mark.parametrize("case", ["of the call", "after a send", "second in a subgraph", "control"])
def test_the_first_question_behind_a_breakpoint_gets_it(saver, case):
    builder, thread, options = chain(first=lambda _: None, ask=asking("a")), new_thread(), {}
    if case == "of the call":
        graph, options = builder.compile(saver), {"interrupt_before": ["ask"]}
    elif case == "after a send":
        builder = routed(lambda it: [Send("work", it)], work=lambda _: None, ask=asking("a"))
        graph = builder.add_edge("work", "ask").compile(saver, interrupt_after=["work"])
    elif case == "second in a subgraph":
        inner = chain(first=lambda _: interrupt("z") and None, ask=asking("a"))
        graph = chain(inner=inner.compile(interrupt_before=["ask"])).compile(saver)
    else:
        graph = builder.compile(saver, interrupt_before=["ask"])
    if asked(graph.invoke({"log": []}, thread, **options)):
        assert not asked(graph.invoke(Command(resume="Z"), thread))
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}


@pytest.mark.parametrize("case", ["subgraph", "control"])
def test_a_bare_answer_does_not_follow_an_update_to_another_node(saver, case):
    builder = routed(
        lambda it: "pay" if it["log"] else "look", look=asking("look?"), pay=asking("pay?")
    )
    if case == "subgraph":
        builder = chain(first=lambda _: None, agent=builder.compile())
    graph, thread = builder.compile(saver), new_thread()
    assert asked(graph.invoke({"log": []}, thread)) == ["look?"]
    graph.update_state(thread, {"log": ["edit"]})
    assert asked_instead(graph, "yes", thread) == ["pay?"]


@pytest.mark.parametrize("case", ["update", "control"])
def test_a_bare_answer_does_not_go_to_another_send_of_the_same_node(saver, case):
    """One Send for each tool call, as in LangGraph's agents. The update adds a call."""
    builder = routed(
        lambda it: [Send("tool", call) for call in reversed(it["log"])],
        tool=lambda call: asking(call)(None),
    )
    graph, thread = builder.compile(saver), new_thread() | {"max_concurrency": 1}
    assert asked(graph.invoke({"log": ["look?"]}, thread)) == ["look?"]
    graph.update_state(thread, {"log": ["pay?"] * (case == "update")})
    log = graph.invoke(Command(resume="yes"), thread)["log"]
    assert "pay?=yes" not in log
    assert case != "control" or "look?=yes" in log


@pytest.mark.parametrize("case", ["unstored subgraph", "control"])
def test_a_repeated_answer_does_not_go_to_a_subgraph_without_checkpoints(saver, case):
    failures = [ConnectionError()]
    pay = chain(pay=asking("pay?")).compile(None if case == "control" else False)

    def order(state):
        interrupt("look?")
        if failures:
            raise failures.pop()
        return pay.invoke(state)

    graph, thread = chain(order=order).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    with pytest.raises(ConnectionError):
        graph.invoke(Command(resume="yes"), thread)
    result = graph.invoke(Command(resume="yes"), thread)
    assert asked(result) == ["pay?"], result


def test_an_update_knows_of_a_question_that_was_stored_after_its_read(saver):
    may_store, thread = threading.Event(), new_thread()

    class Late(ShardkeepSaver):
        def put_writes(self, config, writes, task_id, task_path=""):
            if "__interrupt__" in dict(writes) and not config["configurable"]["checkpoint_ns"]:
                assert may_store.wait(120)
            super().put_writes(config, writes, task_id, task_path)

        def put(self, *arguments):
            may_store.set()
            list(stream)
            return super().put(*arguments)

    builder = chain(inner=chain(ask=asking("a", "b")).compile())
    graph = builder.compile(saver)
    streamer, editor = (builder.compile(Late(saver._client)) for _ in range(2))
    (first,) = graph.invoke({"log": []}, thread)["__interrupt__"]
    stream = streamer.stream(Command(resume={first.id: "A"}), thread)
    assert asked(next(stream)) == ["b"]
    editor.update_state(thread, None, "__copy__")
    with pytest.raises(shardkeep.Unavailable, match="start again"):
        graph.invoke(Command(resume="B"), thread)


def test_a_subgraph_that_remembers_takes_its_answer_after_an_update_of_its_parent(saver):
    inner = chain(first=asking("a"), second=asking("b")).compile(True)
    graph, thread = chain(first=lambda _: None, inner=inner).compile(saver), new_thread()
    for given in ({"log": []}, Command(resume="A")):
        graph.invoke(given, thread)
    graph.update_state(thread, {"log": []})
    assert graph.invoke(Command(resume="B"), thread) == {"log": ["a=A", "b=B"]}


def test_the_last_of_two_parallel_questions_takes_a_bare_answer(saver):
    graph = routed(lambda _: ["a", "b"], a=asking("a"), b=asking("b")).compile(saver)
    thread = new_thread()
    ids = {it.value: it.id for it in graph.invoke({"log": []}, thread)["__interrupt__"]}
    graph.invoke(Command(resume={ids["a"]: "A"}), thread)
    assert graph.invoke(Command(resume="B"), thread) == {"log": ["a=A", "b=B"]}
