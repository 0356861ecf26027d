"""A thread whose history is lost goes on, also when a release adds a DeltaChannel."""

import operator
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels import DeltaChannel
from langgraph.graph import START, StateGraph
from shardkeep.langgraph import ShardkeepSaver


def fold(state, writes):
    return list(state or []) + [item for write in writes for item in write]


class Old(TypedDict):
    log: Annotated[list, operator.add]


class WithDelta(Old):
    added: Annotated[list, DeltaChannel(fold)]


class WithPlain(Old):
    added: Annotated[list, operator.add]


def graph(client, state):
    builder = StateGraph(state).add_node("step", lambda _: {"log": ["step"]})
    return builder.add_edge(START, "step").compile(checkpointer=ShardkeepSaver(client))


@pytest.mark.parametrize(
    "state, racks",
    [(WithDelta, 3), (WithPlain, 3), (WithDelta, 2)],
    ids=["delta", "control with a plain channel", "control with two racks"],
)
def test_a_delta_channel_may_be_added_to_a_thread_whose_history_is_lost(state, racks):
    with shardkeep.LocalCluster(racks=20, memory="32MiB") as cluster:
        client = cluster.connect()
        threads = [{"configurable": {"thread_id": str(n)}} for n in range(40)]
        old, first = graph(client, Old), {"configurable": {"thread_id": "first"}}
        for _ in range(2):
            old.invoke({"log": ["old"]}, first, durability="sync")
        for number in range(len(threads)):  # A copy's history has no leftover parity.
            old.checkpointer.copy_thread("first", str(number))
        cluster.kill_racks(cluster.racks[:racks])

        def story(thread):
            graph(client, Old).invoke({"log": ["old"]}, thread, durability="sync")
            graph(client, state).invoke({"log": ["new"], "added": [1]}, thread, durability="sync")
            earlier = graph(client, state).get_state(thread)
            assert earlier.values["added"] == [1]
            graph(client, state).invoke({"log": ["taken back"]}, thread, durability="sync")
            graph(client, state).invoke({"added": [2]}, earlier.config, durability="sync")
            ShardkeepSaver(client).prune([thread["configurable"]["thread_id"]])
            return graph(client, state).get_state(thread).values["added"]

        with ThreadPoolExecutor(len(threads)) as pool:
            assert list(pool.map(story, threads)) == [[1, 2]] * len(threads)
