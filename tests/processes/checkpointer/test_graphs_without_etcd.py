"""An open LangGraph thread goes on while etcd is away."""

import asyncio
import json
import operator
import os
import signal
import time
import uuid
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels import DeltaChannel
from langgraph.graph import START, StateGraph
from shardkeep.langgraph import ShardkeepSaver


def fold(state, writes):
    return list(state or []) + [item for write in writes for item in write]


class Plain(TypedDict):
    log: Annotated[list, operator.add]


class Delta(TypedDict):
    log: Annotated[list, DeltaChannel(fold)]


@pytest.fixture
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


def etcd_of(cluster):
    record = json.loads((cluster.directory / "cluster.json").read_text())["etcd"]
    return [member["pid"] for member in (record if isinstance(record, list) else [record])]


@pytest.mark.parametrize("case", ["control", "ttl", "delta"])
def test_an_open_thread_takes_another_turn_while_etcd_is_frozen(cluster, case):
    saver = ShardkeepSaver(cluster.connect(timeout=5), ttl=3600 if case == "ttl" else None)
    builder = StateGraph(Delta if case == "delta" else Plain)
    builder.add_node("step", lambda state: {"log": ["step"]}).add_edge(START, "step")
    graph = builder.compile(checkpointer=saver)
    config = {"configurable": {"thread_id": uuid.uuid4().hex}}
    graph.invoke({"log": ["first"]}, config, durability="sync")
    for pid in etcd_of(cluster):
        os.kill(pid, signal.SIGSTOP)
    try:
        time.sleep(1)
        result = graph.invoke({"log": ["second"]}, config, durability="sync")
    finally:
        for pid in etcd_of(cluster):
            os.kill(pid, signal.SIGCONT)
    assert result["log"] == ["first", "step", "second", "step"]


@pytest.mark.parametrize("newcomers", [100, 2], ids=["a hundred", "control"])
def test_an_open_thread_does_not_wait_behind_new_ones_that_wait_for_etcd(cluster, newcomers):
    async def step(state):
        return {"log": ["step"]}

    builder = StateGraph(Plain).add_node("step", step).add_edge(START, "step")
    graph = builder.compile(checkpointer=ShardkeepSaver(cluster.connect(timeout=60)))

    def turn(thread_id, word):
        config = {"configurable": {"thread_id": thread_id}}
        return asyncio.create_task(graph.ainvoke({"log": [word]}, config, durability="sync"))

    async def story():
        await turn("open", "first")
        for pid in etcd_of(cluster):
            os.kill(pid, signal.SIGSTOP)
        await asyncio.sleep(1)
        new = [turn(f"new{number}", "first") for number in range(newcomers)]
        try:
            await asyncio.sleep(1)
            assert (await turn("open", "second"))["log"] == ["first", "step", "second", "step"]
            assert not any(task.done() for task in new)
        finally:
            for pid in etcd_of(cluster):
                os.kill(pid, signal.SIGCONT)
            await asyncio.gather(*new, return_exceptions=True)

    asyncio.run(story())
