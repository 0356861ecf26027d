"""A lone worker answers an interrupt as soon as its stream shows it."""

import asyncio
import operator
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver


class State(TypedDict):
    log: Annotated[list, operator.add]


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


def answer_when_asked(cluster, case, how, durability):
    saver = ShardkeepSaver(cluster.connect())
    steps = [("a", lambda _: {"log": ["a"]}), ("ask", lambda _: {"log": [interrupt("?")]})]
    graph = StateGraph(State).add_sequence(steps).add_edge(START, "a").compile(checkpointer=saver)
    config, answer = {"configurable": {"thread_id": uuid.uuid4().hex}}, Command(resume="yes")

    async def chat():
        async for event in graph.astream({"log": []}, config, durability=durability):
            if "__interrupt__" in event and case != "control drained":
                break
        await graph.ainvoke(answer, config, durability=durability)

    if how == "astream":
        asyncio.run(chat())
    else:
        events = graph.stream({"log": []}, config, durability=durability)
        for event in list(events) if case == "control drained" else events:
            if "__interrupt__" in event:
                graph.invoke(answer, config, durability=durability)
    assert graph.get_state(config).values == {"log": ["a", "yes"]}


@pytest.mark.parametrize("case", ["at once", "control drained"])
@pytest.mark.parametrize("how", ["stream", "astream"])
@pytest.mark.parametrize("durability", ["sync", "async"])
def test_a_lone_worker_may_answer_an_interrupt_when_it_sees_it(cluster, case, how, durability):
    answer_when_asked(cluster, case, how, durability)


def test_an_interrupt_may_be_answered_before_its_checkpoint_is_stored(cluster):
    """This happens by itself nearly every time. The subclass makes it certain."""
    has_begun, has_read, is_stored = (threading.Event() for _ in range(3))
    asked = False

    class Slow(ShardkeepSaver):
        def put(self, config, checkpoint, metadata, versions):
            if is_late := metadata["step"] == 1 and not has_begun.is_set():
                has_begun.set()
                has_read.wait(10)  # A cure would have the read wait for this.
            stored = super().put(config, checkpoint, metadata, versions)
            if is_late:
                is_stored.set()
            return stored

        def get_tuple(self, config):
            found = super().get_tuple(config)
            if asked:
                has_read.set()
                is_stored.wait(60)
            return found

    steps = [("a", lambda _: {"log": ["a"]}), ("ask", lambda _: {"log": [interrupt("?")]})]
    graph = (
        StateGraph(State).add_sequence(steps).add_edge(START, "a").compile(Slow(cluster.connect()))
    )
    config = {"configurable": {"thread_id": uuid.uuid4().hex}}
    for event in graph.stream({"log": []}, config):
        if "__interrupt__" in event:
            asked = has_begun.wait(60)
            graph.invoke(Command(resume="yes"), config)
    assert graph.get_state(config).values == {"log": ["a", "yes"]}


@pytest.mark.parametrize("is_shared", [True, False], ids=["one saver", "control"])
def test_an_overtaken_run_that_asks_is_fenced_if_nobody_has_answered(cluster, is_shared):
    config = {"configurable": {"thread_id": uuid.uuid4().hex}}

    def ask(state):
        if (order := state["log"][-1]) == "pay 5":  # A second request comes while the model thinks.
            with ThreadPoolExecutor() as pool:
                pool.submit(rival.invoke, {"log": ["pay 5000"]}, config, durability="sync").result()
        return {"log": [f"{order}: {interrupt(order + '?')}"]}

    builder = StateGraph(State).add_node(ask).add_edge(START, "ask")
    graph = builder.compile(checkpointer=ShardkeepSaver(cluster.connect()))
    rival = graph if is_shared else builder.compile(checkpointer=ShardkeepSaver(cluster.connect()))
    with pytest.raises(shardkeep.Fenced):
        graph.invoke({"log": ["pay 5"]}, config, durability="sync")


def test_an_update_may_follow_an_interrupt_that_is_shown_but_not_stored(cluster):
    is_updated = threading.Event()

    class Slow(ShardkeepSaver):
        def put_writes(self, config, writes, *arguments, **options):
            if writes[0][0] == "__interrupt__":
                is_updated.wait(60)
            super().put_writes(config, writes, *arguments, **options)

    builder = StateGraph(State).add_node("ask", lambda _: {"log": [interrupt("?")]})
    graph = builder.add_edge(START, "ask").compile(Slow(cluster.connect()))
    config = {"configurable": {"thread_id": uuid.uuid4().hex}}
    for _ in graph.stream({"log": []}, config):
        graph.update_state(config, {"log": ["updated"]})
        is_updated.set()
    assert graph.get_state(config).values == {"log": ["updated"]}


@pytest.mark.parametrize("first", [Command(goto="a"), Command(resume="too late")], ids=str)
def test_no_run_waits_for_the_checkpoint_that_a_new_threads_command_writes_on(cluster, first):
    """LangGraph never stores that one, so the wait would last for the client's whole timeout."""
    kept = []  # A run is waited for only while its config is alive.
    saver, config = (
        ShardkeepSaver(cluster.connect(timeout=3600)),
        {"configurable": {"thread_id": 1}},
    )
    builder = StateGraph(State).add_node("a", lambda _, config: kept.append(config))
    graph = builder.add_edge(START, "a").compile(saver)
    graph.invoke(first, config)
    following = threading.Thread(target=graph.invoke, args=({"log": []}, config), daemon=True)
    following.start()
    following.join(120)
    assert not following.is_alive() and kept
