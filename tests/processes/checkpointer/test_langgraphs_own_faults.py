"""What LangGraph gets wrong with any saver, and the ways around it that docs/guides/langgraph.md gives.

Each story returns the pairs of what a call was about, and what its answer was meant for.
"""

import asyncio
import itertools
import operator
from contextlib import suppress
from typing import Annotated, Any, TypedDict

import pytest
from graph_parts import State, chain, new_thread
from langchain_core.messages import AIMessage
from langchain_core.tools import tool
from langgraph.channels import Topic
from langgraph.func import task
from langgraph.graph import START, MessagesState, StateGraph
from langgraph.prebuilt import ToolNode
from langgraph.types import Command, RetryPolicy, Send, interrupt
from shardkeep.langgraph import ask, reply

EVERY_SAVER = pytest.mark.parametrize(
    "new_saver", ["shardkeep", "postgres", "sqlite", "memory"], indirect=True
)
OUR_SAVER = pytest.mark.parametrize("new_saver", ["shardkeep"], indirect=True)
AT_ONCE = RetryPolicy(initial_interval=0, jitter=False)
WORDS = "look", "pay"


def asker(way: str) -> Any:
    return ask if way == "ask" else interrupt


def answer_to(asked: Any, way: str, meant: Any = None) -> Command[Any]:
    meant = asked.value if meant is None else meant
    return Command(resume=reply(asked, meant) if way == "ask" else {asked.id: meant})


def run(graph: Any, given: Any, thread: Any) -> Any:
    """Gives the first question that waits afterwards, or None."""
    result = asyncio.run(graph.ainvoke(given, thread, durability="sync"))
    return result.get("__interrupt__", [None])[0]


def side_by_side(saver: Any, call: Any, order: list[str], way: str) -> Any:
    """One node makes the calls in this order, or each has a node of its own."""

    async def both(_: Any) -> None:
        for error in await asyncio.gather(*map(in_turn, order), return_exceptions=True):
            if error:
                raise error

    async def in_turn(word: str) -> None:
        async with turns.setdefault(asyncio.get_running_loop(), asyncio.Lock()):
            await call(word)

    def node_of(word: str) -> Any:
        async def node(_: Any) -> None:
            await call(word)

        return node

    builder, turns = chain(first=lambda _: None), dict[object, asyncio.Lock]()
    nodes = {it: node_of(it) for it in WORDS} if way == "own node" else {"look": both}
    for name, node in nodes.items():
        builder.add_node(name, node).add_edge("first", name)
    return builder.compile(saver)


def coroutines_that_swap(saver: Any, way: str) -> set[Any]:
    got, order = set(), [*WORDS]

    async def call(word: str) -> None:
        got.add((word, ask(word) if way == "ask" else interrupt("sure?")))

    graph, thread = side_by_side(saver, call, order, way), new_thread()
    asked = run(graph, {"log": []}, thread)
    asked = graph.get_state(thread).tasks[0].interrupts[0] if way == "own node" else asked
    order.reverse()
    asked = run(graph, answer_to(asked, way, "look"), thread)
    while way == "ask" and asked and not got:
        asked = run(graph, answer_to(asked, way), thread)
    return got


def retried_draft(saver: Any, way: str) -> set[Any]:
    got, numbers, failures = set(), itertools.count(), [ConnectionError()]
    draft = task(lambda: f"draft {next(numbers)}")

    def write(_: Any) -> Any:
        text = draft().result()
        if failures:
            raise failures.pop()
        return {"log": [text]}

    def approve(state: Any) -> None:
        got.add((text := state["log"][-1], asker(way)(text)))

    builder = StateGraph(State).add_edge(START, "write")
    if way == "own node":
        builder.add_node(write, retry_policy=AT_ONCE).add_node(approve).add_edge("write", "approve")
    else:
        builder.add_node("write", lambda it: approve(write(it)), retry_policy=AT_ONCE)
    graph, thread = builder.compile(saver), new_thread()
    asked = run(graph, {"log": []}, thread)
    while asked:
        asked = run(graph, answer_to(asked, way), thread)
    return got


def subgraphs_that_remember(saver: Any, way: str) -> set[Any]:
    got, order = set(), [*WORDS]
    agent = chain(ask=lambda it: {"log": [interrupt(it["log"][-1])]}).compile(True)

    async def call(word: str) -> None:
        got.add((word, (await agent.ainvoke({"log": [word]}))["log"][-1]))

    graph, thread = side_by_side(saver, call, order, way), new_thread()
    run(graph, {"log": []}, thread)
    order.reverse()
    graph.update_state(thread, {"log": []}, "first")
    run(graph, answer_to(run(graph, None, thread), way), thread)
    return got


def repeated_answer(saver: Any, way: str) -> set[Any]:
    got, failures = set(), [ConnectionError()]

    def look(_: Any) -> None:
        got.add(("look", asker(way)("look")))
        if failures:
            raise failures.pop()

    def pay(_: Any) -> None:
        got.add(("pay", asker(way)("pay")))

    nodes = {"look": look, "pay": pay} if way == "own node" else {"a": lambda _: look(_) or pay(_)}
    graph, thread = chain(**nodes).compile(saver), new_thread()
    answer = answer_to(run(graph, {"log": []}, thread), way)
    with suppress(ConnectionError):
        run(graph, answer, thread)
    run(graph, answer, thread)
    return got


def tools_that_swap(saver: Any, way: str) -> set[Any]:
    """The slow tool asks only after the other has its answer, or has asked in a node of its own."""
    got, slow, turns = set(), ["pay"], dict[object, asyncio.Event]()

    @tool
    async def act(word: str) -> None:
        """Asks first."""
        turn = turns.setdefault(asyncio.get_running_loop(), asyncio.Event())
        if word in slow:
            await turn.wait()
        elif way == "own node":
            turn.set()
        got.add((word, asker(way)(word)))
        turn.set()

    calls = [{"name": "act", "args": {"word": it}, "id": it, "type": "tool_call"} for it in WORDS]
    builder = StateGraph(MessagesState).add_node("tools", ToolNode([act]))
    sends = [Send("tools", [it]) for it in calls] if way == "own node" else ["tools"]
    graph, thread = (
        builder.add_conditional_edges(START, lambda _: sends).compile(saver),
        new_thread(),
    )
    asked = run(graph, {"messages": [AIMessage("", tool_calls=calls)]}, thread)
    slow[:] = [asked.value]
    asked = run(graph, answer_to(asked, way), thread)
    while way == "ask" and asked and not got:
        asked = run(graph, answer_to(asked, way), thread)
    return got


def is_right(got: set[Any]) -> bool:
    return bool(got) and all(about == meant for about, meant in got)


@OUR_SAVER
@pytest.mark.known_bug("W898", "assert is_right")
@pytest.mark.parametrize("story", [coroutines_that_swap, tools_that_swap, repeated_answer])
def test_the_questions_of_one_node_keep_their_answers(saver, story):
    assert is_right(story(saver, "plain"))


@OUR_SAVER
@pytest.mark.known_bug("W963", "assert is_right")
def test_an_answer_approves_the_draft_that_a_retry_has_shown(saver):
    assert is_right(retried_draft(saver, "plain"))


@OUR_SAVER
@pytest.mark.known_bug("W964", "assert is_right")
def test_subgraphs_that_remember_keep_their_callers_after_an_update(saver):
    assert is_right(subgraphs_that_remember(saver, "plain"))


WRONG_OUTCOMES = {
    coroutines_that_swap: {("pay", "look")},
    tools_that_swap: {("pay", "look")},
    repeated_answer: {("look", "look"), ("pay", "look")},
    retried_draft: {("draft 0", "draft 1")},
    subgraphs_that_remember: {("pay", "look")},
}


@EVERY_SAVER
@pytest.mark.parametrize("story", WRONG_OUTCOMES)
def test_every_saver_fails_alike(saver, story):
    assert story(saver, "plain") == WRONG_OUTCOMES[story]


@EVERY_SAVER
@pytest.mark.parametrize("story", WRONG_OUTCOMES)
def test_a_node_for_each_question_is_right_with_every_saver(saver, story):
    assert is_right(story(saver, "own node"))


@EVERY_SAVER
@pytest.mark.parametrize("story", [it for it in WRONG_OUTCOMES if it != subgraphs_that_remember])
def test_an_answer_that_repeats_its_question_is_right_with_every_saver(saver, story):
    assert is_right(story(saver, "ask"))


@pytest.mark.parametrize(
    "wrong", ["yes", {"answer": "yes"}, {"question": "other", "answer": "yes"}]
)
def test_ask_asks_again_after_any_other_answer(saver, wrong):
    question = {"pay": (5, "EUR")}  # The saver gives back a list.
    graph, thread = chain(pay=lambda _: {"log": [ask(question)]}).compile(saver), new_thread()
    graph.invoke({"log": []}, thread)
    assert graph.invoke(Command(resume=wrong), thread)["__interrupt__"][0].value == question
    (asked,) = graph.get_state(thread).interrupts
    assert graph.invoke(Command(resume=reply(asked, None)), thread) == {"log": [None]}


@EVERY_SAVER
@pytest.mark.parametrize(
    "channel", [Topic(str, accumulate=True), operator.iadd], ids=["topic", "iadd"]
)
def test_a_value_that_changes_in_place_is_right_if_each_step_is_stored_first(saver, channel):
    state = TypedDict("state", {"log": Annotated[list, channel]})
    builder = chain(state, charge=lambda _: {"log": ["charge"]})
    builder.add_node("ask", lambda _: interrupt("go on?") and None).add_edge(START, "ask")
    graph, thread = builder.compile(saver), new_thread()
    run(graph, answer_to(run(graph, {"log": ["order"]}, thread), "plain"), thread)
    assert graph.get_state(thread).values == {"log": ["order", "charge"]}
