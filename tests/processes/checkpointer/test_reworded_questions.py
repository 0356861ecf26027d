"""A bare answer reaches a question whose id and words both change, or is refused. It is not dropped."""

import asyncio
import itertools
from contextlib import aclosing, suppress

import numpy
import pytest
import shardkeep
from graph_parts import Approve, Reject, asked, asked_instead, asking, chain, new_thread, routed
from langchain_core.runnables import RunnableLambda
from langgraph.errors import GraphInterrupt
from langgraph.func import task
from langgraph.graph import END
from langgraph.types import Command, RetryPolicy, Send, interrupt
from shardkeep.langgraph import ShardkeepSaver

DURABILITIES = pytest.mark.parametrize("durability", ["sync", "async", "exit"])
# LangGraph itself fails if a subgraph without checkpoints has `durability="sync"`.
BUT_SYNC = pytest.mark.parametrize("durability", ["async", "exit"])
AT_ONCE = RetryPolicy(initial_interval=0, jitter=False)


@pytest.fixture
def saver():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield ShardkeepSaver(cluster.connect(timeout=60))


def reworded(word):
    calls = itertools.count()
    return lambda _: {"log": [f"{word}={interrupt([word, next(calls)])}"]}


def failing(failures):
    def node(_):
        if failures:
            raise failures.pop()

    return node


def retrying(agent):
    builder = chain(first=lambda _: None).add_edge("first", "agent")
    return builder.add_node("agent", agent, retry_policy=AT_ONCE)


def loop_over(words, model=lambda _: None):
    tool = chain(model=model, tool=lambda it: asking(words[len(it["log"])])(it))
    return tool.add_conditional_edges("tool", lambda it: END if it["log"][1:] else "model")


@BUT_SYNC
@pytest.mark.parametrize(
    "case", ["unstored", "retried", "sent", "after another question", "shown again and edited"]
)
def test_a_question_whose_id_and_value_both_change_takes_its_answer(saver, case, durability):
    failures = [ConnectionError()] * (case == "retried")
    agent = chain(model=failing(failures), pay=reworded("pay"))
    agent = agent.compile(None if case == "retried" else False)
    builder = {
        "sent": routed(lambda it: [Send("agent", it)], agent=agent),
        "after another question": chain(all=chain(look=asking("look"), agent=agent).compile()),
    }.get(case, retrying(agent))
    graph, thread = builder.compile(saver), new_thread()
    if asked(graph.invoke({"log": []}, thread, durability=durability)) == ["look"]:
        graph.invoke(Command(resume="fine"), thread, durability=durability)
    if "edited" in case:
        graph.invoke(None, thread, durability=durability)
        graph.update_state(thread, {"log": ["edit"]})
    assert "pay=yes" in graph.invoke(Command(resume="yes"), thread, durability=durability)["log"]


@BUT_SYNC
@pytest.mark.parametrize("where", ["before", "after"])
def test_a_subgraph_without_checkpoints_takes_the_repeat_after_an_error(saver, where, durability):
    failures = {"before": [], "after": []}
    before, after = map(failing, failures.values())
    agent = chain(before=before, pay=reworded("pay"), after=after).compile(False)
    graph, thread = chain(agent=agent).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    failures[where].append(ConnectionError())
    with pytest.raises(ConnectionError):
        graph.invoke(Command(resume="yes"), thread, durability=durability)
    assert graph.invoke(Command(resume="yes"), thread) == {"log": ["pay=yes"]}


@pytest.mark.parametrize("case", ["loop", "two calls"])
def test_a_subgraph_without_checkpoints_gives_its_first_question_no_later_answer(saver, case):
    tool = chain(tool=lambda it: asking(it["log"][0])(it)).compile(False)
    agent = {
        "loop": loop_over(["look", "pay"]).compile(False),
        "two calls": lambda _: tool.invoke({"log": ["look"]}) and tool.invoke({"log": ["pay"]}),
    }[case]
    graph, thread = chain(agent=agent).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    assert asked(graph.invoke(Command(resume="yes"), thread)) == ["pay"]
    assert asked_instead(graph, "no", thread) == ["look"]


def test_an_answer_to_a_retry_does_not_go_to_a_later_question_of_the_first_try(saver):
    failures = []
    agent = loop_over(["look", "pay"], failing(failures)).compile()
    graph, thread = retrying(agent).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    failures.append(ConnectionError())
    assert asked(graph.invoke(Command(resume="yes"), thread)) == ["look"]
    assert asked_instead(graph, "yes", thread) == ["pay"]


@pytest.mark.parametrize("other", ["has asked too", "has not got that far"])
def test_an_answer_does_not_go_to_another_call_of_a_subgraph_beside_its_own(saver, other):
    """Like ToolNode, the node shows the first call's question. The next time the second is faster."""
    got, runs = [], itertools.count()

    async def tools(_):
        is_first_run, has_begun, has_asked = not next(runs), asyncio.Event(), asyncio.Event()

        async def approve(state):
            has_begun.set()
            if (word := state["log"][0]) == ("pay" if is_first_run else "look"):
                await has_asked.wait()
            has_asked.set()
            if (word, is_first_run, other) == ("pay", True, "has not got that far"):
                raise ConnectionError
            got.append((word, interrupt(word)))

        agent = chain(approve=approve).compile()
        look = asyncio.create_task(agent.ainvoke({"log": ["look"]}))
        await has_begun.wait()
        await asyncio.gather(agent.ainvoke({"log": ["pay"]}), return_exceptions=True)
        await look

    graph, thread = chain(tools=tools).compile(saver), new_thread()
    assert asked(asyncio.run(graph.ainvoke({"log": []}, thread))) == ["look"]
    asyncio.run(graph.ainvoke(Command(resume="yes"), thread))
    assert got == [("look", "yes")]


@pytest.mark.parametrize("case", ["swapped", "control"])
def test_nor_to_another_call_of_interrupt_beside_its_own(saver, case):
    """As in ToolNode, both tools run, and the node shows the question of the one that is listed first."""
    got = []

    def tools(_):
        questions = {}
        for word in ("pay", "look") if case == "swapped" else ("look", "pay"):
            try:
                got.append((word, interrupt(word)))
            except GraphInterrupt as question:
                questions[word] = question
        raise questions[min(questions)]

    graph, thread = chain(tools=tools).compile(saver), new_thread()
    assert asked(graph.invoke({"log": []}, thread)) == ["look"]
    graph.invoke(Command(resume="yes"), thread)
    assert got == [("look", "yes")]


def test_a_streamed_question_that_was_answered_takes_no_later_answer(saver):
    """With this durability, LangGraph does not store that the subgraph has ended."""
    pay = chain(pay=asking("pay")).compile()
    graph = chain(order=lambda it: pay.invoke(it) and asking("mail")(it))
    graph, thread = graph.compile(saver), new_thread()
    for given in ({"log": []}, Command(resume="no")):
        list(graph.stream(given, thread, durability="exit"))
    assert asked_instead(graph, "yes", thread) == ["pay"]


def test_nor_does_one_whose_task_was_cancelled_while_its_subgraph_asked(saver):
    """That task has stored neither its answer nor the subgraph's question."""
    got, mail = [], chain(mail=asking("mail")).compile()

    async def order(state):
        got.append(interrupt("pay"))
        try:
            await mail.ainvoke(state)
        except GraphInterrupt:
            if got == ["no"]:
                await asyncio.Event().wait()
            raise

    async def main():
        await graph.ainvoke({"log": []}, thread)
        async with aclosing(graph.astream(Command(resume="no"), thread, subgraphs=True)) as chunks:
            async for _, chunk in chunks:
                if asked(chunk):
                    break
        while len(asyncio.all_tasks()) > 1:  # The run ends in the background.
            await asyncio.sleep(0.01)
        with pytest.raises(shardkeep.Unavailable):
            await graph.ainvoke(Command(resume="yes"), thread)

    graph, thread = chain(team=chain(order=order).compile()).compile(saver), new_thread()
    asyncio.run(main())
    assert got == ["no"]


def test_nor_does_one_that_a_replay_has_left_behind(saver):
    pay = chain(pay=asking("pay")).compile()
    graph = chain(order=lambda it: interrupt("look") and pay.invoke(it))
    graph, thread = graph.compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    edited = graph.update_state(thread, {"log": []})
    list(graph.stream(Command(resume="yes"), thread))
    assert asked(graph.invoke(None, edited)) == ["look"]
    with suppress(shardkeep.Unavailable):
        graph.invoke(Command(resume="yes"), thread)
    assert asked(graph.invoke(None, thread)) == ["pay"]


@pytest.mark.parametrize("source", ["the graph", "a runnable around it"])
def test_the_answer_to_a_question_that_only_an_event_has_shown_goes_to_no_other(saver, source):
    async def main():
        await graph.ainvoke({"log": []}, thread)
        runnable = graph if source == "the graph" else RunnableLambda(graph.ainvoke)
        async with aclosing(runnable.astream_events(Command(resume="no"), thread)) as events:
            async for event in events:
                if "'mail'" in repr(event):
                    break
        with suppress(shardkeep.Unavailable):
            await graph.ainvoke(Command(resume="yes"), thread)

    got, thread = [], new_thread()
    graph = chain(order=lambda _: got.append(interrupt("pay")) or interrupt("mail") and None)
    graph = graph.compile(saver)
    asyncio.run(main())
    assert set(got) == {"no"}


def test_a_breakpoint_reaches_into_a_subgraph_that_remembers(saver):
    team = chain(agent=chain(ask=asking("a")).compile(True)).compile(interrupt_before=["agent"])
    graph, thread = chain(team=team).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}


@pytest.mark.parametrize("case", ["retried", "control"])
def test_a_retry_does_not_ask_under_the_id_of_a_later_call(saver, case):
    got, fail = [], failing([ConnectionError()] * (case == "retried"))
    approve = task(lambda word: interrupt(word) and fail(None) or got.append(word))
    graph = retrying(lambda _: approve("look").result() or approve("pay").result())
    graph, thread = graph.compile(saver), new_thread()
    result = graph.invoke({"log": []}, thread)
    while asked(result) == ["look"]:
        result = graph.invoke(Command(resume={result["__interrupt__"][0].id: "yes"}), thread)
    assert "pay" not in got


def test_an_answer_that_its_schema_has_rejected_may_be_corrected(saver):
    graph = chain(form=lambda _: {"log": [interrupt(it, response_schema=int) for it in "ab"]})
    graph, thread = graph.compile(saver), new_thread()
    for given in ({"log": []}, Command(resume=1)):
        graph.invoke(given, thread)
    with pytest.raises(ValueError, match="valid integer"):
        graph.invoke(Command(resume="two"), thread)
    assert graph.invoke(Command(resume=2), thread) == {"log": [1, 2]}


def test_a_later_question_of_a_subgraph_may_be_edited_there(saver):
    agent = loop_over(["look", "pay", "pay less"]).compile()
    graph, thread = chain(agent=agent).compile(saver), new_thread()
    for given in ({"log": []}, Command(resume="fine")):
        graph.invoke(given, thread)
    graph.update_state(graph.get_state(thread).tasks[0].state, {"log": ["edit"]})
    assert graph.invoke(Command(resume="yes"), thread)["log"][-1] == "pay less=yes"


@DURABILITIES
def test_a_second_answer_that_differs_is_refused_and_runs_nothing(saver, durability):
    failures, got = [ConnectionError()], []
    graph = chain(pay=lambda it: got.append(interrupt("pay")) or failing(failures)(it))
    graph, thread = graph.compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    with pytest.raises(ConnectionError):
        graph.invoke(Command(resume="yes"), thread, durability=durability)
    with pytest.raises(shardkeep.Invalid, match="another answer"):
        graph.invoke(Command(resume="no"), thread)
    assert got == ["yes"]
    graph.update_state(thread, None, "__copy__")
    graph.invoke(Command(resume="no"), thread)
    assert got == ["yes", "no"]


def test_so_is_one_that_differs_only_in_its_class(saver):
    graph = chain(pay=lambda it: interrupt("pay") and failing([ConnectionError()])(it))
    graph, thread = graph.compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    with pytest.raises(ConnectionError):
        graph.invoke(Command(resume=Approve(1)), thread)
    with pytest.raises(shardkeep.Invalid, match="another answer"):
        graph.invoke(Command(resume=Reject(1)), thread)


@pytest.mark.parametrize("amount", [5, float("nan"), numpy.arange(3)], ids=str)
def test_an_equal_one_is_a_repeat_even_if_its_node_has_changed_the_first(saver, amount):
    fail = failing([ConnectionError()])
    graph = chain(pay=lambda it: interrupt("pay").update(currency="EUR") or fail(it))
    graph, thread = graph.compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    with pytest.raises(ConnectionError):
        graph.invoke(Command(resume={"amount": amount}), thread)
    assert graph.invoke(Command(resume={"amount": amount}), thread) == {"log": []}


@DURABILITIES
def test_an_answer_ahead_of_its_question_is_refused(saver, durability):
    failures = [ConnectionError()]
    graph = chain(a=asking("a"), b=lambda it: failing(failures)(it) or asking("b")(it))
    graph, thread = graph.compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    with pytest.raises(ConnectionError):
        graph.invoke(Command(resume="A"), thread)
    with pytest.raises(shardkeep.Unavailable, match="another question"):
        asyncio.run(graph.ainvoke(Command(resume="B"), thread, durability=durability))
    assert asked_instead(graph, "B", thread) == ["b"]
    assert graph.invoke(Command(resume="B"), thread) == {"log": ["a=A", "b=B"]}


def test_a_thread_that_an_update_has_begun_takes_an_answer_as_a_breakpoint_does(saver):
    graph, thread = chain(first=lambda _: None, ask=asking("a")).compile(saver), new_thread()
    graph.update_state(thread, {"log": []}, "first")
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}


@pytest.mark.parametrize("answer", ["A", {"0" * 32: "A"}], ids=["bare", "named"])
def test_an_answer_that_any_saver_would_drop_is_logged(saver, caplog, answer):
    graph, thread = chain(ask=asking("a"), last=lambda _: None).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    graph.update_state(thread, {"log": ["skipped"]}, "ask")
    assert graph.invoke(Command(resume=answer), thread) == {"log": ["skipped"]}
    assert "no question of thread" in caplog.text
