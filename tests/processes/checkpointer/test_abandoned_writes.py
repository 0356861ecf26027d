"""A prune never changes a thread's latest state."""

import operator
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels import DeltaChannel
from langgraph.graph import END, START, StateGraph
from langgraph.types import interrupt
from shardkeep.langgraph import ShardkeepSaver

THREAD = {"configurable": {"thread_id": "t"}}


class Old(TypedDict):
    log: Annotated[list, operator.add]


class New(Old):
    delta: Annotated[list, DeltaChannel(lambda state, writes: sum(writes, state or []))]


def graph(saver, state):
    def write(values):
        return {"delta": [values["log"][-1]]} if state is New else {}

    def ask(values):
        return {"log": [interrupt("?")]} if values["log"][-1] == "asks" else {}

    builder = StateGraph(state).add_node("write", write).add_node("ask", ask)
    return builder.add_edge(START, "write").add_edge(START, "ask").compile(checkpointer=saver)


@pytest.mark.parametrize("between", ["old release", "update", "end", "copy", "control"])
def test_a_prune_keeps_the_latest_state(between):
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        saver = ShardkeepSaver(cluster.connect())
        new = graph(saver, New)
        new.invoke({"log": ["asks"]}, THREAD, durability="sync")  # One task's write is pending.
        if between == "old release":
            graph(saver, Old).invoke({"log": ["old"]}, THREAD, durability="sync")
        if between == "update":
            new.update_state(THREAD, {"log": ["u"]}, "ask")
        if between in ("end", "copy"):
            new.update_state(THREAD, None, END if between == "end" else "__copy__")
        new.invoke({"log": ["new"]}, THREAD, durability="sync")
        before = new.get_state(THREAD).values
        saver.prune(["t"])
        assert new.get_state(THREAD).values == before
