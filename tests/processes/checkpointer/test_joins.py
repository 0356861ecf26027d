"""A checkpoint's join has the nodes that had finished by then, however late it is stored."""

import asyncio
import threading
from typing import Any

import pytest
import shardkeep
from graph_parts import chain, new_thread
from langgraph.graph import END
from langgraph.types import Command, Send, interrupt
from shardkeep.langgraph import ShardkeepSaver


class Late(ShardkeepSaver):
    """It gets no checkpoint before `may_store`."""

    may_store = threading.Event()

    def put(self, *arguments: Any) -> Any:
        assert self.may_store.wait(120)
        return super().put(*arguments)


@pytest.fixture
def saver():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield Late(cluster.connect(timeout=60))


def saying(word: str) -> Any:
    return lambda _: {"log": [word]}


def looping(end: Any, *, is_deferred: bool = False, is_sent: bool = False) -> Any:
    """The join waits for "a" and "b", and starts them again twice."""
    builder = chain(a=saying("a")).add_node("b", saying("b")).add_node("end", end)
    builder.add_conditional_edges("a", lambda it: Send("b", it) if is_sent else "b")
    builder.add_node("join", saying("join"), defer=is_deferred).add_edge(["a", "b"], "join")
    builder.add_conditional_edges("join", lambda it: "a" if len(it["log"]) < 9 else "end")
    return builder.add_edge("end", END)


@pytest.mark.parametrize("shape", ["plain", "deferred", "sent"])
def test_a_run_from_any_checkpoint_takes_each_join_once(saver, shape):
    builder = looping(
        lambda _: saver.may_store.set(), is_deferred=shape == "deferred", is_sent=shape == "sent"
    )
    graph, thread = builder.compile(saver), new_thread() | {"max_concurrency": 32}
    graph.invoke({"log": []}, thread)
    for past in list(graph.get_state_history(thread)):
        assert graph.invoke(None, past.config) == {"log": ["a", "b", "join"] * 3}


@pytest.mark.parametrize("durability", ["async", "exit"])
def test_a_join_beside_a_question_is_taken_after_the_answer(saver, durability):
    builder = chain(think=saying("think"), charge=saying("charge"))
    builder.add_node("ask", lambda _: interrupt("go on?") and None).add_edge("think", "ask")
    builder.add_node("join", saying("join")).add_edge(["think", "charge"], "join")
    graph, thread = builder.compile(saver), new_thread()

    async def until_it_waits_for_its_saves() -> None:
        async for chunk in graph.astream({"log": []}, thread, durability=durability):
            seen.update(chunk)
            if seen >= {"charge", "__interrupt__"}:
                asyncio.get_running_loop().call_later(0.1, saver.may_store.set)

    seen = set[str]()
    asyncio.run(until_it_waits_for_its_saves())
    assert graph.invoke(Command(resume="yes"), thread) == {"log": ["think", "charge", "join"]}
