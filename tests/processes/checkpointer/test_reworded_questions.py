"""A bare answer reaches a question whose id and words both change, as with PostgresSaver."""

import itertools

import numpy
import pytest
from graph_parts import asked, asking, chain, new_thread, routed
from langgraph.errors import GraphInterrupt
from langgraph.func import task
from langgraph.graph import END
from langgraph.types import Command, RetryPolicy, Send, interrupt

# LangGraph itself fails if a subgraph without checkpoints has `durability="sync"`.
BUT_SYNC = pytest.mark.parametrize("durability", ["async", "exit"])
AT_ONCE = RetryPolicy(initial_interval=0, jitter=False)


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


def test_a_node_may_catch_its_questions_and_show_the_first(saver):
    """As in ToolNode, both tools run, and the node shows the question of the one that is listed first."""
    got = []

    def tools(_):
        questions = {}
        for word in ("look", "pay"):
            try:
                got.append((word, interrupt(word)))
            except GraphInterrupt as question:
                questions[word] = question
        raise questions[min(questions)]

    graph, thread = chain(tools=tools).compile(saver), new_thread()
    assert asked(graph.invoke({"log": []}, thread)) == ["look"]
    graph.invoke(Command(resume="yes"), thread)
    assert got == [("look", "yes")]


def test_a_breakpoint_reaches_into_a_subgraph_that_remembers(saver):
    team = chain(agent=chain(ask=asking("a")).compile(True)).compile(interrupt_before=["agent"])
    graph, thread = chain(team=team).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}


def test_a_task_does_not_ask_under_the_id_of_a_later_one(saver):
    got = []
    approve = task(lambda word: interrupt(word) and got.append(word))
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


@pytest.mark.parametrize("amount", [5, float("nan"), numpy.arange(3)], ids=str)
def test_an_answer_may_be_repeated_even_if_its_node_has_changed_the_first(saver, amount):
    fail = failing([ConnectionError()])
    graph = chain(pay=lambda it: interrupt("pay").update(currency="EUR") or fail(it))
    graph, thread = graph.compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    with pytest.raises(ConnectionError):
        graph.invoke(Command(resume={"amount": amount}), thread)
    assert graph.invoke(Command(resume={"amount": amount}), thread) == {"log": []}


def test_a_thread_that_an_update_has_begun_takes_an_answer_as_a_breakpoint_does(saver):
    graph, thread = chain(first=lambda _: None, ask=asking("a")).compile(saver), new_thread()
    graph.update_state(thread, {"log": []}, "first")
    assert graph.invoke(Command(resume="A"), thread) == {"log": ["a=A"]}
