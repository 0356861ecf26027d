"""The questions of a task get their answers as they do with PostgresSaver."""

import asyncio
import itertools
import threading
from contextlib import contextmanager

import pytest
from chats import Chat, tool_of
from graph_parts import chain
from langchain_core.messages import AIMessage
from langchain_core.runnables import RunnableLambda
from langgraph.func import task
from langgraph.graph import MessagesState
from langgraph.prebuilt import ToolNode
from langgraph.types import Command, interrupt

WORDS = "look", "pay", "mail"
NAMED = pytest.mark.parametrize("is_named", [False, True], ids=["bare", "named"])
ASYNC = pytest.mark.parametrize("is_async", [False, True], ids=["sync", "async"])


class Race:
    """Its calls ask in a given order, and none ends before all have asked."""

    def __init__(self, wording=lambda word: word):
        self.order, self.got, self._wording, self._moved = [], set(), wording, threading.Condition()

    def ask(self, word: str):
        self._wait_for([word])
        try:
            with self._turn():
                self.got.add((word, interrupt(self._wording(word))))
        finally:
            self._wait_for([])

    async def aask(self, word: str):
        await asyncio.to_thread(self._wait_for, [word])
        try:
            with self._turn():
                self.got.add((word, interrupt(self._wording(word))))
        finally:
            await asyncio.to_thread(self._wait_for, [])

    def _wait_for(self, first):
        with self._moved:
            assert self._moved.wait_for(lambda: self.order[:1] == first, 120)

    @contextmanager
    def _turn(self):
        with self._moved:
            del self.order[0]
            self._moved.notify_all()
            yield


@NAMED
@ASYNC
def test_one_answer_approves_only_one_of_two_equal_tool_calls(saver, is_async, is_named):
    race = Race()
    chat = Chat(saver, ToolNode([tool_of(race.ask, race.aask)]), is_async, is_named)
    race.order += ["pay"] * 2
    chat.begin("pay", "pay")
    for answer, left in ("yes", ["pay"]), ("no", []):
        race.order += ["pay"] * 2
        assert chat.answer(answer) == left
    assert race.got == {("pay", "yes"), ("pay", "no")}


@NAMED
@pytest.mark.parametrize("is_async", [False, True, "events"])
@pytest.mark.parametrize(
    "shape",
    ["node", "runnable", "tool", "task", "subgraph", "metadata", "blocking", "fresh arguments"],
)
def test_a_lone_question_may_be_worded_anew(saver, shape, is_async, is_named):
    got, calls = [], itertools.count()

    def ask(word):
        got.append(interrupt(next(calls)))

    async def aask(word):
        ask(word)

    async def call_a_task(_):
        await task(aask)("pay")

    own = {"metadata": {"user": "1"}}  # It takes the place of LangGraph's.
    node = {
        "node": ask,
        "runnable": RunnableLambda(str) | RunnableLambda(ask, aask),
        "blocking": RunnableLambda(str) | RunnableLambda(ask),
        "fresh arguments": RunnableLambda(lambda _: {"word": str(next(calls))}) | tool_of(ask),
        "tool": ToolNode([tool_of(ask, aask)]),
        "task": RunnableLambda(lambda _: task(ask)("pay").result(), call_a_task),
        "subgraph": chain(MessagesState, ask=ask).compile(),
        "metadata": lambda _: tool_of(ask).invoke({"word": "pay"}, own),
    }[shape]
    chat = Chat(saver, node, is_async, is_named)
    chat.begin("pay")
    assert (chat.answer("yes"), got) == ([], ["yes"])


def test_a_node_may_ask_again_for_an_answer_that_its_schema_has_rejected(saver):
    got = []

    def act(_):
        try:
            got.append(interrupt("how many?", response_schema=int))
        except ValueError:
            got.append(interrupt("a number, please", response_schema=int))

    chat = Chat(saver, act, False)
    chat.begin()
    assert chat.answer("two") == ["a number, please"]
    assert (chat.answer(2), got) == ([], [2])


def test_a_call_that_the_node_has_retried_by_itself_takes_a_bare_answer(saver):
    got, failures = [], [ConnectionError()]

    def ask(_):
        if failures:
            raise failures.pop()
        got.append(interrupt("pay"))

    agent = chain(MessagesState, ask=ask).compile().with_retry(wait_exponential_jitter=False)
    chat = Chat(saver, agent, False)
    assert (chat.begin(), chat.answer("yes"), got) == (["pay"], [], ["yes"])


@ASYNC
def test_the_only_tool_call_may_be_edited_together_with_its_answer(saver, is_async):
    got, calls = [], [{"name": "act", "args": {"word": "pay less"}, "id": "0"}]
    chat = Chat(
        saver, ToolNode([tool_of(lambda word: got.append((word, interrupt(word))))]), is_async
    )
    chat.begin("pay")
    chat.send(Command(resume="yes", update={"messages": [AIMessage("", tool_calls=calls)]}))
    assert got == [("pay less", "yes")]


def test_a_nodes_own_coroutine_may_get_other_arguments_in_each_run(saver):
    got, requests = [], itertools.count()

    async def ask(word, request):
        got.append((word, interrupt(word)))

    async def act(_):
        await asyncio.gather(ask("pay", next(requests)))

    chat = Chat(saver, act, True)
    assert (chat.begin(), chat.answer("yes"), got) == (["pay"], [], [("pay", "yes")])


def test_the_only_tool_call_takes_no_answer_that_another_tool_was_given(saver):
    got, calls = [], [{"name": "pay", "args": {"word": "pay"}, "id": "0"}]
    act = tool_of(lambda word: got.append((word, interrupt(word))))
    chat = Chat(saver, ToolNode([act, act.model_copy(update={"name": "pay"})]), False, True)
    chat.begin("look")
    chat.graph.update_state(chat.thread, {"messages": [AIMessage("", tool_calls=calls)]}, "first")
    chat.answer("yes")
    assert (chat.send(None), got) == (["pay"], [])


def test_tools_that_ask_through_a_subgraph_keep_their_answers(saver):
    got, order, moved = set(), [], threading.Condition()
    subgraph = chain(dict, ask=lambda it: {"answer": interrupt(it["word"])}).compile()

    def act(word: str):
        with moved:
            assert moved.wait_for(lambda: order[0] == word, 120)
            del order[0]
            moved.notify_all()
            try:
                got.add((word, subgraph.invoke({"word": word})["answer"]))
            finally:
                assert moved.wait_for(lambda: not order, 120)

    chat = Chat(saver, ToolNode([tool_of(act)]), False, True)
    order += WORDS
    chat.begin(*WORDS)
    order += WORDS
    chat.answer("yes")
    assert got == {("look", "yes")}


def test_tasks_that_a_nodes_own_coroutines_gather_keep_their_answers(saver):
    got, order = [], ["look", "pay"]

    @task
    async def ask(word):
        got.append((word, interrupt(word)))

    async def branch(word):
        await asyncio.gather(ask(word))

    async def node(_):
        await asyncio.gather(*map(branch, order))

    chat = Chat(saver, node, True, True)
    word = chat.begin()[0]
    chat.answer("yes")
    assert got == [(word, "yes")]


@pytest.mark.parametrize("case", ["awaited later", "control"])
def test_a_nodes_own_task_takes_no_answer_of_the_node_whenever_it_is_awaited(saver, case):
    got, is_late = [], []

    async def ask(word):
        got.append((word, interrupt(word)))

    async def node(_):
        own = asyncio.create_task(ask("look"))
        if is_late:
            await asyncio.wait([own])
        await own
        await ask("pay")

    chat = Chat(saver, node, True)
    assert chat.begin() == ["look"]
    is_late += [True] * (case != "control")
    assert chat.answer("to look") == ["pay"]
    is_late.clear()
    assert (chat.answer("to pay"), set(got)) == ([], {("look", "to look"), ("pay", "to pay")})


@NAMED
@pytest.mark.parametrize("is_wrapped", [False, True], ids=["node", "wrapped"])
def test_one_of_several_tools_may_change_an_argument_in_place(saver, is_wrapped, is_named):
    race, keys = Race(), itertools.count()

    def act(word: dict):
        word["order"]["key"] = next(keys)
        race.ask(word["order"]["item"])

    tools = ToolNode([tool_of(act)])
    chat = Chat(saver, (lambda it: tools.invoke(it)) if is_wrapped else tools, False, is_named)
    race.order += ["look", "pay"]
    assert chat.begin({"order": {"item": "look"}}, {"order": {"item": "pay"}}) == ["look"]
    for answer, left in ("to look", ["pay"]), ("to pay", []):
        race.order += ["look", "pay"]
        assert chat.answer(answer) == left
    assert race.got == {("look", "to look"), ("pay", "to pay")}


def test_an_answer_goes_to_whichever_blocking_tool_asks_first(saver):
    """That is LangGraph's own fault, and the reason why these tests force the order of their tools."""
    race = Race()
    chat = Chat(saver, ToolNode([tool_of(race.ask)]), False, True)
    race.order += ["look", "pay"]
    assert chat.begin("look", "pay") == ["look"]
    race.order += ["pay", "look"]
    assert (chat.answer("to look"), race.got) == (["look"], {("pay", "to look")})


@ASYNC
@pytest.mark.parametrize("wrapper", ["fallbacks", "config", "both"])
def test_a_wrapped_tool_node_is_like_a_bare_one(saver, wrapper, is_async):
    got, calls = [], [{"name": "act", "args": {"word": "pay less"}, "id": "0"}]
    node = ToolNode([tool_of(lambda word: got.append((word, interrupt(word))))])
    if wrapper != "fallbacks":
        node = node.with_config(tags=["tools"])
    if wrapper != "config":
        node = node.with_fallbacks([RunnableLambda(str)], exceptions_to_handle=(KeyError,))
    chat = Chat(saver, node, is_async)
    assert chat.begin("pay") == ["pay"]
    chat.send(Command(resume="yes", update={"messages": [AIMessage("", tool_calls=calls)]}))
    assert got == [("pay less", "yes")]
