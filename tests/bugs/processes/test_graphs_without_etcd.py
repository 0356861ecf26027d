"""An open LangGraph thread goes on while etcd is away."""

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
