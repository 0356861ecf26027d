"""A task or subgraph that has finished is not run again when its node is resumed, whatever its input."""

import asyncio
import threading
import time
import uuid
from typing import TypedDict

import pytest
from chats import Chat, tool_of
from graph_parts import chain, new_thread
from langchain_core.documents import Document
from langchain_core.messages import AIMessage, ToolMessage
from langchain_core.runnables.config import ContextThreadPoolExecutor
from langgraph.config import get_config
from langgraph.func import entrypoint, task
from langgraph.prebuilt import ToolNode
from langgraph.runtime import get_runtime
from langgraph.types import Command, interrupt


class Word(TypedDict):
    word: str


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
    def __init__(self, owner):
        self.owner, self.calls = owner, 0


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


def test_a_node_gets_no_result_of_its_thread(saver):
    got, subgraph = set(), chain(Word, work=lambda it: it).compile()

    def call(word):
        got.add((word, subgraph.invoke({"word": word})["word"]))

    def node(_):
        with ContextThreadPoolExecutor(1) as pool:
            pool.submit(call, "look").result()
        call("pay")
        interrupt("go on?")

    chat = Chat(saver, node, False)
    chat.begin()
    assert (chat.answer("yes"), got) == ([], {("look", "look"), ("pay", "pay")})


def ask_and_answer(graph, given):
    (asked,) = asyncio.run(graph.ainvoke(given, thread := new_thread()))["__interrupt__"]
    return asyncio.run(graph.ainvoke(Command(resume={asked.id: "yes"}), thread))


def now(case):
    return "It is late." if case == "control" else f"It is {time.time()}."


@pytest.mark.parametrize("case", ["fresh request id", "control"])
def test_tasks_under_gather_charge_once(saver, case):
    charges = []

    @task
    async def charge(item, request_id):
        charges.append(item)

    async def buy(item):
        await charge(item, "fixed" if case == "control" else uuid.uuid4().hex)

    @entrypoint(checkpointer=saver)
    async def order(items):
        await asyncio.gather(*map(buy, items))
        return interrupt("send a receipt?")

    ask_and_answer(order, ["book", "pen"])
    assert sorted(charges) == ["book", "pen"]


@pytest.mark.parametrize("case", ["time in the prompt", "control"])
def test_a_subgraph_with_a_time_limit_sends_one_mail(saver, case):
    mails = []
    agent = chain(send=lambda _: mails.append("mail")).compile()

    async def node(_):
        await asyncio.wait_for(agent.ainvoke({"log": [now(case)]}), 60)
        interrupt("close the ticket?")

    ask_and_answer(chain(node=node).compile(saver), {"log": []})
    assert mails == ["mail"]


@pytest.mark.parametrize("case", ["time in the prompt", "control"])
def test_a_subgraph_with_a_time_limit_takes_its_answer(saver, case):
    agent = chain(ask=lambda _: {"log": [interrupt("pay?")]}).compile()

    async def node(_):
        return await asyncio.wait_for(agent.ainvoke({"log": [now(case)]}), 60)

    assert ask_and_answer(chain(node=node).compile(saver), {"log": []})["log"][-1] == "yes"


def test_a_question_with_the_time_in_it_takes_its_answer_on_another_thread(saver):
    async def node(_):
        return {"log": [await asyncio.to_thread(interrupt, now("time"))]}

    assert ask_and_answer(chain(node=node).compile(saver), {"log": []}) == {"log": ["yes"]}
