"""Each call of a subgraph or a task keeps its own state and result, in whatever order it comes."""

import asyncio
import itertools
import operator
import threading
from collections import Counter
from contextlib import suppress
from typing import TypedDict

import pytest
import shardkeep
from chats import Chat, tool_of
from graph_parts import chain
from langchain_core.documents import Document
from langchain_core.messages import AIMessage, ToolMessage
from langchain_core.runnables import RunnableLambda
from langchain_core.runnables.config import ContextThreadPoolExecutor
from langgraph.config import get_config
from langgraph.func import task
from langgraph.prebuilt import ToolNode
from langgraph.runtime import get_runtime
from langgraph.types import RetryPolicy, interrupt
from shardkeep.langgraph import ShardkeepSaver
from shardkeep.langgraph._answers import Questions
from shardkeep.langgraph._numbers import Claims

WORDS = "look", "pay", "mail"
ASYNC = pytest.mark.parametrize("is_async", [False, True], ids=["sync", "async"])
CALLEES = pytest.mark.parametrize("kind", ["task", "subgraph", "remembering", "remembering inside"])


@pytest.fixture(scope="module")
def saver():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        yield ShardkeepSaver(cluster.connect(timeout=60))


class Word(TypedDict):
    word: str


class Callers:
    """They call `steps` in a given order, and none ends before all have called."""

    def __init__(self, kind, **steps):
        self.order, self.got, self._moved = [], set(), threading.Condition()
        nodes = {name: lambda it, f=f: {"word": f(it["word"])} for name, f in steps.items()}
        self._graph = chain(Word, **nodes).compile(None if kind == "subgraph" else True)
        if kind == "remembering inside":
            self._graph = chain(Word, agent=self._graph).compile()
        self._tasks = [task(name=name)(f) for name, f in steps.items()] if kind == "task" else []

    def call(self, word: str):
        self._wait_for([word])
        try:
            result = word if self._tasks else self._graph.invoke({"word": word})["word"]
            for it in self._tasks:
                result = it(result).result()
            self.got.add((word, result))
        finally:
            self._go_on()

    async def acall(self, word: str):
        await asyncio.to_thread(self._wait_for, [word])
        try:
            result = word if self._tasks else (await self._graph.ainvoke({"word": word}))["word"]
            for it in self._tasks:
                result = await it(result)
            self.got.add((word, result))
        finally:
            await asyncio.to_thread(self._go_on)

    def _wait_for(self, first):
        with self._moved:
            assert self._moved.wait_for(lambda: self.order[:1] == first, 120)

    def _go_on(self):
        with self._moved:
            del self.order[0]
            self._moved.notify_all()
        self._wait_for([])

    def as_tools(self):
        return ToolNode([tool_of(self.call, self.acall)])

    def as_own_strands(self):
        def threads(_):
            with ContextThreadPoolExecutor(len(WORDS)) as pool:
                list(pool.map(self.call, WORDS))

        async def coroutines(_):
            await asyncio.gather(*map(self.acall, WORDS))

        return RunnableLambda(threads, coroutines)


@ASYNC
@CALLEES
@pytest.mark.parametrize("shape", [Callers.as_tools, Callers.as_own_strands])
def test_callees_side_by_side_keep_their_steps_and_answers(saver, shape, kind, is_async):
    """They all ask in the same words."""
    drafts = Counter()
    callers = Callers(
        kind,
        draft=lambda word: drafts.update([word]) or word,
        ask=lambda word: f"{word}: {interrupt('sure?')}",
    )
    chat, order = Chat(saver, shape(callers), is_async, True), [*WORDS]
    callers.order += order
    chat.begin(*WORDS)
    ids = set()
    for number in range(len(WORDS)):
        ids.add(chat.shown.id)
        callers.order += (order := [*order[1:], order[0]])
        chat.answer(number)
    assert all(result.startswith(word) for word, result in callers.got)
    assert sorted(result[-1] for _, result in callers.got) == ["0", "1", "2"]
    assert (chat.shown, len(ids), drafts) == (None, len(WORDS), Counter(WORDS))


@ASYNC
@CALLEES
@pytest.mark.parametrize("shape", [Callers.as_tools, Callers.as_own_strands])
def test_so_they_do_after_an_error_without_any_question(saver, shape, kind, is_async):
    failures = {"pay"}

    def work(word):
        if word in failures:
            raise ZeroDivisionError
        return word

    callers = Callers(kind, work=work)
    chat = Chat(saver, shape(callers), is_async)
    callers.order += WORDS
    with pytest.raises(ZeroDivisionError):
        chat.begin(*WORDS)
    failures.clear()
    callers.order += reversed(WORDS)
    chat.send(None)
    assert callers.got == {(it, it) for it in WORDS}


@pytest.mark.parametrize("kind", ["task", "subgraph"])
def test_a_later_call_gets_no_result_of_a_retry(saver, kind):
    failures, callers = [ConnectionError()], Callers(kind, work=lambda word: word)

    def node(_):
        callers.order.append("look")
        callers.call("look")
        if failures:
            raise failures.pop()
        interrupt("go on?")
        callers.order.append("pay")
        callers.call("pay")

    chat = Chat(saver, node, False, retry_policy=RetryPolicy(initial_interval=0, jitter=False))
    assert (chat.begin(), chat.answer("yes")) == (["go on?"], [])
    assert callers.got == {("look", "look"), ("pay", "pay")}


def test_subgraphs_whose_callers_were_not_recorded_start_again(saver, monkeypatch):
    """So 0.3.0 has left them."""
    callers = Callers("subgraph", ask=lambda word: f"{word}: {interrupt(word)}")
    chat = Chat(saver, callers.as_tools(), False, True)
    callers.order += WORDS
    with monkeypatch.context() as patch:
        patch.setattr(Claims, "store", lambda *_: None)
        chat.begin(*WORDS)
    for _ in range(len(WORDS) + 1):
        callers.order += reversed(WORDS)
        with suppress(shardkeep.Unavailable):
            chat.answer(f"to {chat.shown.value}")
        callers.order += WORDS
        if not chat.send(None):
            break
    assert callers.got == {(it, f"{it}: to {it}") for it in WORDS}


@pytest.mark.parametrize("kind", ["task", "subgraph"])
@pytest.mark.parametrize("beside_first", [(True, False), (False, True)], ids=["earlier", "later"])
def test_a_node_and_its_thread_repeat_no_call_whichever_is_faster(saver, kind, beside_first):
    done, is_first = [], iter(beside_first)
    callers = Callers(kind, work=lambda word: done.append(word) or word)

    def call(word):
        callers.order.append(word)
        callers.call(word)

    def node(_):
        with ContextThreadPoolExecutor(1) as pool:
            calls = [lambda: call("pay"), lambda: pool.submit(call, "look").result()]
            for it in reversed(calls) if next(is_first) else calls:
                it()
        interrupt("go on?")

    chat = Chat(saver, node, False)
    assert (chat.begin(), chat.answer("yes"), sorted(done)) == (["go on?"], [], ["look", "pay"])
    assert callers.got == {("look", "look"), ("pay", "pay")}


def test_in_a_step_of_0_3_a_node_gets_no_result_of_its_thread(saver, monkeypatch):
    callers = Callers("subgraph", work=lambda word: word)

    def node(_):
        with ContextThreadPoolExecutor(1) as pool:
            for word, run in (
                ("look", lambda *it: pool.submit(*it).result()),
                ("pay", operator.call),
            ):
                callers.order.append(word)
                run(callers.call, word)
        interrupt("go on?")

    chat = Chat(saver, node, False)
    with monkeypatch.context() as patch:
        patch.setattr(Claims, "store", lambda *_: None)
        chat.begin()
    monkeypatch.setattr(Questions, "lacks_stops", lambda _: True)
    assert (chat.answer("yes"), callers.got) == ([], {("look", "look"), ("pay", "pay")})


def test_a_blocking_tool_that_outlives_its_run_keeps_its_subgraph(saver):
    done, has_begun, has_ended = [], threading.Event(), threading.Event()
    subgraph = chain(Word, work=lambda it: done.append(it["word"])).compile()

    def act(word: str):
        if word == "pay":
            has_begun.set()
            assert has_ended.wait(120)
            subgraph.invoke({"word": word})
        else:
            assert has_begun.wait(120)
            interrupt(word)

    async def first_run():
        calls = [{"name": "act", "args": {"word": it}, "id": it} for it in ("look", "pay")]
        await chat.graph.ainvoke({"messages": [AIMessage("", tool_calls=calls)]}, chat.thread)
        for it in (others := asyncio.all_tasks() - {asyncio.current_task()}):
            it.cancel()
        await asyncio.wait(others)
        has_ended.set()

    chat = Chat(saver, ToolNode([tool_of(act)]), False)
    asyncio.run(first_run())
    assert (done, chat.answer("yes"), done) == (["pay"], [], ["pay"])


def test_a_subgraph_on_a_strand_of_its_own_is_where_langgraph_looks_for_it(saver):
    subgraph = chain(Word, ask=lambda it: {"word": interrupt(it["word"])}).compile()

    async def node(_):
        await asyncio.gather(subgraph.ainvoke({"word": "pay"}))

    chat = Chat(saver, node, True)
    chat.begin()
    (waiting,) = chat.graph.get_state(chat.thread, subgraphs=True).tasks
    assert waiting.state.values == {"word": "pay"}


class Account:
    def __init__(self, owner, has_a_lock=False):
        self.owner, self.calls = owner, 0
        self.lock = threading.Lock() if has_a_lock else None


@pytest.mark.parametrize("given", ["state", "config", "runtime", "client"])
def test_a_task_on_a_strand_of_its_own_runs_once_whatever_it_carries_along(saver, given):
    client = Account("look")

    @task
    def work(_):
        client.calls += 1

    def node(state):
        carried = {"state": state, "config": get_config(), "runtime": get_runtime()}
        with ContextThreadPoolExecutor(1) as pool:
            pool.submit(lambda: work(carried.get(given, client)).result()).result()
        interrupt("go on?")

    chat = Chat(saver, node, False)
    chat.send({"messages": [ToolMessage("", tool_call_id="0", artifact=[Document("a")])]})
    assert (chat.answer("yes"), client.calls) == ([], 1)


def test_tasks_that_are_given_other_peoples_handles_keep_their_results(saver):
    got, order, owner_of = set(), ["look", "pay"], task(lambda it: it.owner)

    def call(word):
        got.add((word, owner_of(Account(word, has_a_lock=True)).result()))

    def node(_):
        with ContextThreadPoolExecutor(1) as pool:
            list(pool.map(call, order))
        interrupt("go on?")

    chat = Chat(saver, node, False)
    chat.begin()
    order.reverse()
    assert (chat.answer("yes"), got) == ([], {("look", "look"), ("pay", "pay")})


@pytest.mark.known_bug("W963", "assert got ==")
@pytest.mark.parametrize("case", ["retried", "control"])
def test_an_answer_approves_the_draft_that_a_retry_has_shown(saver, case):
    got, numbers, failures = [], itertools.count(), [ConnectionError()] * (case != "control")
    draft = task(lambda: next(numbers))

    def node(_):
        number = draft().result()
        if failures:
            raise failures.pop()
        got.append((number, interrupt(number)))

    chat = Chat(saver, node, False, retry_policy=RetryPolicy(initial_interval=0, jitter=False))
    (shown,) = chat.begin()
    chat.answer("yes")
    assert got == [(shown, "yes")]


@pytest.mark.known_bug("W964", "assert all")
@pytest.mark.parametrize("case", ["updated", "control"])
def test_subgraphs_that_remember_keep_their_callers_after_an_update(saver, case):
    callers = Callers("remembering", ask=lambda word: f"{word}: {interrupt(word)}")
    chat = Chat(saver, callers.as_tools(), False, True)
    callers.order += WORDS
    chat.begin(*WORDS)
    if case != "control":
        chat.graph.update_state(chat.thread, {"messages": []}, "first")
    callers.order += reversed(WORDS)
    chat.send(None)
    callers.order += reversed(WORDS)
    chat.answer("yes")
    assert [word for word, _ in callers.got] == ["look"]
    assert all(result.startswith(word) for word, result in callers.got)
