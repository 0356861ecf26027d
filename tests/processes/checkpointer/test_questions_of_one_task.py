"""Each question of a task has its own id and answer, in whatever order or try it is asked."""

import asyncio
import itertools
import threading
from contextlib import contextmanager, suppress
from typing import Annotated

import pytest
import shardkeep
from chats import Chat, tool_of
from graph_parts import chain
from langchain_core.messages import AIMessage
from langchain_core.runnables import RunnableLambda
from langchain_core.runnables.config import ContextThreadPoolExecutor
from langchain_core.tools import InjectedToolArg
from langgraph.func import task
from langgraph.graph import MessagesState
from langgraph.prebuilt import ToolNode, ToolRuntime
from langgraph.types import Command, RetryPolicy, interrupt
from shardkeep.langgraph import ShardkeepSaver

WORDS = "look", "pay", "mail"
AT_ONCE = RetryPolicy(initial_interval=0, jitter=False)
NAMED = pytest.mark.parametrize("is_named", [False, True], ids=["bare", "named"])
ASYNC = pytest.mark.parametrize("is_async", [False, True], ids=["sync", "async"])


@pytest.fixture(scope="module")
def saver():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        yield ShardkeepSaver(cluster.connect(timeout=60))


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


def wrapping(race):
    def wrap(request, run):
        return race.ask(**request.tool_call["args"]) or run(request)

    async def awrap(request, run):
        return await race.aask(**request.tool_call["args"]) or await run(request)

    return ToolNode([tool_of(lambda word: "")], wrap_tool_call=wrap, awrap_tool_call=awrap)


def nesting(race):
    def act(word: str):
        tool_of(lambda role: race.ask(word)).invoke({"role": "boss"})

    return ToolNode([tool_of(act)])


def by_their_ids(race):
    def act(word: str, runtime: ToolRuntime):
        race.ask(WORDS[int(runtime.tool_call_id)])

    return ToolNode([tool_of(act)])


def by_itself(race):
    def threads(_):
        with ContextThreadPoolExecutor(len(WORDS)) as pool:
            list(pool.map(race.ask, WORDS))

    async def coroutines(_):
        await asyncio.gather(*map(race.aask, WORDS))

    return RunnableLambda(threads, coroutines)


SIDE_BY_SIDE = {
    "tools": lambda race: ToolNode([tool_of(race.ask, race.aask)]),
    "blocking tools": lambda race: ToolNode([tool_of(race.ask)]),
    "wrapped tools": wrapping,
    "nested tools": nesting,
    "equal tools": by_their_ids,
    "own strands": by_itself,
    "batch": lambda race: (lambda _: [*WORDS]) | RunnableLambda(race.ask).map() | (lambda _: None),
}


@NAMED
@ASYNC
@pytest.mark.parametrize("shape", SIDE_BY_SIDE)
def test_questions_side_by_side_keep_their_answers_in_any_order(saver, shape, is_async, is_named):
    """Tools may word theirs anew, and workers of both kinds take turns."""
    calls = itertools.count() if "tools" in shape else itertools.repeat(0)
    race = Race(lambda word: [word, next(calls)])
    chat, ids = Chat(saver, SIDE_BY_SIDE[shape](race), is_async, is_named), set()
    race.order += WORDS
    chat.begin(*("same" if shape == "equal tools" else it for it in WORDS))
    for _ in WORDS:
        ids.add(chat.shown.id)
        word, chat.is_async = chat.shown.value[0], not chat.is_async
        race.order += [it for it in reversed(WORDS) if it != word] + [word]
        chat.answer(f"to {word}")
    assert race.got == {(it, f"to {it}") for it in WORDS}
    assert (chat.shown, len(ids)) == (None, len(WORDS))


@NAMED
@ASYNC
def test_one_answer_approves_only_one_of_two_equal_tool_calls(saver, is_async, is_named):
    race = Race()
    chat = Chat(saver, SIDE_BY_SIDE["tools"](race), is_async, is_named)
    race.order += ["pay"] * 2
    chat.begin("pay", "pay")
    for answer, left in ("yes", ["pay"]), ("no", []):
        race.order += ["pay"] * 2
        assert chat.answer(answer) == left
    assert race.got == {("pay", "yes"), ("pay", "no")}


@NAMED
def test_an_answer_is_refused_if_another_coroutine_ends_its_node_first(saver, is_named):
    got, faster = [], ["look"]

    async def ask(word):
        if word not in faster:
            await asyncio.Event().wait()
        got.append((word, interrupt(word)))

    async def act(_):
        await asyncio.gather(ask("look"), ask("pay"))

    chat = Chat(saver, act, True, is_named)
    assert chat.begin() == ["look"]
    faster[:] = ["pay"]
    with pytest.raises(shardkeep.Unavailable, match="the answer was not taken"):
        chat.answer("yes")
    assert (chat.send(None), got) == (["pay"], [])


@NAMED
def test_tools_that_find_each_others_subgraphs_take_no_answer_of_the_other(saver, is_named):
    """LangGraph numbers a node's subgraphs in the order in which they begin."""
    got, has_ended, first = [], threading.Event(), ["look"]

    def act(word: str):
        agent = chain(approve=lambda _: got.append((word, interrupt(word)))).compile()
        both_run.wait(120)
        assert word in first or has_ended.wait(120)
        try:
            agent.invoke({"log": []})
        finally:
            has_ended.set()

    chat, both_run = Chat(saver, ToolNode([tool_of(act)]), False, is_named), threading.Barrier(2)
    assert chat.begin("look", "pay") == ["look"]
    first[:] = ["pay"]
    has_ended.clear()
    assert (chat.answer("yes"), got) == (["pay"], [("look", "yes")])


@ASYNC
@pytest.mark.parametrize("fails", ["look", "pay"])
@pytest.mark.parametrize("callee, is_named", [("task", True), ("graph", True), ("graph", False)])
def test_a_retry_gives_no_answer_to_another_call(saver, callee, fails, is_async, is_named):
    """LangGraph itself refuses a bare answer once two calls of a task have asked."""
    got, failures = set(), {fails}

    def ask(word):
        if word == "look":
            got.add((word, interrupt(word)))
        if word in failures:
            failures.clear()
            raise ConnectionError
        if word == "pay":
            got.add((word, interrupt(word)))

    def act(_):
        for word in ("look", "pay"):
            agent = chain(approve=lambda _, word=word: ask(word)).compile()
            task(ask)(word).result() if callee == "task" else agent.invoke({"log": []})

    chat = Chat(saver, act, is_async, is_named, retry_policy=AT_ONCE)
    assert chat.begin() == chat.answer("to look") == ["look"]
    if fails == "look":
        assert chat.answer("to look") == ["pay"]
    else:  # The first try's call has its result, and does not ask again.
        with pytest.raises(shardkeep.Unavailable, match="the answer was not taken"):
            chat.answer("to look")
        assert chat.send(None) == ["pay"]
    assert chat.answer("to pay") == []
    assert got == {("look", "to look"), ("pay", "to pay")}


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


@NAMED
def test_a_node_may_ask_again_for_an_answer_that_its_schema_has_rejected(saver, is_named):
    got = []

    def act(_):
        try:
            got.append(interrupt("how many?", response_schema=int))
        except ValueError:
            got.append(interrupt("a number, please", response_schema=int))

    chat = Chat(saver, act, False, is_named)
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


@pytest.mark.parametrize("case", ["equal values", "control"])
def test_equal_questions_of_a_nodes_own_threads_keep_their_answers(saver, case):
    race = Race(lambda word: word if case == "control" else "sure?")
    chat = Chat(saver, by_itself(race), False)
    race.order += WORDS
    chat.begin()
    race.order += reversed(WORDS)
    chat.answer("yes")
    assert race.got == {("look", "yes")}
    race.order += reversed(WORDS)
    chat.answer("no")
    assert race.got == {("look", "yes"), ("pay", "no")}


@pytest.mark.known_bug("W898", "assert got ==")
@pytest.mark.parametrize("case", ["equal values", "control"])
def test_equal_questions_keep_their_answers_if_the_first_has_ended_the_node(saver, case):
    got, faster = [], ["look"]

    async def ask(word):
        if word not in faster:
            await asyncio.Event().wait()
        got.append((word, interrupt(word if case == "control" else "sure?")))
        interrupt("the node ends here")

    async def act(_):
        await asyncio.gather(ask("look"), ask("pay"))

    chat = Chat(saver, act, True)
    chat.begin()
    faster[:] = ["pay"]
    with suppress(shardkeep.Unavailable):
        chat.answer("yes")
    assert got == []


def test_a_nodes_own_coroutine_may_get_other_arguments_in_each_run(saver):
    got, requests = [], itertools.count()

    async def ask(word, request):
        got.append((word, interrupt(word)))

    async def act(_):
        await asyncio.gather(ask("pay", next(requests)))

    chat = Chat(saver, act, True)
    assert (chat.begin(), chat.answer("yes"), got) == (["pay"], [], [("pay", "yes")])


@NAMED
def test_the_only_tool_call_takes_no_answer_that_another_tool_was_given(saver, is_named):
    got, calls = [], [{"name": "pay", "args": {"word": "pay"}, "id": "0"}]
    act = tool_of(lambda word: got.append((word, interrupt(word))))
    chat = Chat(saver, ToolNode([act, act.model_copy(update={"name": "pay"})]), False, is_named)
    chat.begin("look")
    chat.graph.update_state(chat.thread, {"messages": [AIMessage("", tool_calls=calls)]}, "first")
    with suppress(shardkeep.Unavailable):
        chat.answer("yes")
    assert (chat.send(None), got) == (["pay"], [])


def injected(race):
    async def act(word: Annotated[str, InjectedToolArg]):
        await race.aask(word)

    async def node(_):
        await asyncio.gather(*(tool_of(None, act).ainvoke({"word": it}) for it in WORDS))

    return node


@pytest.mark.parametrize("case", ["another order", "control"])
def test_calls_that_differ_in_an_injected_argument_keep_their_answers(saver, case):
    race = Race()
    chat = Chat(saver, injected(race), True, True)
    race.order += WORDS
    chat.begin()
    word = chat.shown.value
    race.order += WORDS if case == "control" else [*WORDS[1:], WORDS[0]]
    chat.answer("yes")
    assert race.got == {(word, "yes")}


@pytest.mark.parametrize("case", ["reversed", "control"])
def test_tools_that_ask_through_a_subgraph_keep_their_answers(saver, case):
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
    order += WORDS if case == "control" else reversed(WORDS)
    chat.answer("yes")
    assert got == {("look", "yes")}


@pytest.mark.parametrize("case", ["reversed", "control"])
def test_tasks_that_a_nodes_own_coroutines_gather_keep_their_answers(saver, case):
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
    if case != "control":
        order.reverse()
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


def test_equal_calls_of_two_tool_nodes_keep_their_answers(saver):
    async def act(runtime: ToolRuntime):
        await race.aask(runtime.state["word"])

    async def node(_):
        tools, call = ToolNode([tool_of(None, act)]), {"name": "act", "args": {}}
        messages = {it: AIMessage("", tool_calls=[call | {"id": it}]) for it in WORDS}
        states = [{"word": word, "messages": [it]} for word, it in messages.items()]
        await asyncio.gather(*map(tools.ainvoke, states))

    race = Race()
    chat = Chat(saver, node, True, True)
    race.order += WORDS
    (word,) = chat.begin()
    race.order += [*WORDS[1:], WORDS[0]]
    chat.answer("yes")
    assert race.got == {(word, "yes")}


@NAMED
@pytest.mark.parametrize("is_wrapped", [False, True], ids=["node", "wrapped"])
def test_one_of_several_tools_may_change_an_argument_in_place(saver, is_wrapped, is_named):
    got, keys = [], itertools.count()

    def act(word: dict):
        word["order"]["key"] = next(keys)
        got.append((word["order"]["item"], interrupt(word["order"]["item"])))

    tools = ToolNode([tool_of(act)])
    chat = Chat(saver, (lambda it: tools.invoke(it)) if is_wrapped else tools, False, is_named)
    assert chat.begin({"order": {"item": "look"}}, {"order": {"item": "pay"}}) == ["look"]
    assert (chat.answer("to look"), chat.answer("to pay")) == (["pay"], [])
    assert set(got) == {("look", "to look"), ("pay", "to pay")}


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
