"""A worker dies in the middle of `copy_thread`."""

import subprocess
import sys
import uuid
from contextlib import suppress
from typing import TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
from shardkeep.langgraph import ShardkeepSaver


class State(TypedDict):
    turn: int


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


@pytest.mark.parametrize("dies", [True, False], ids=["killed", "control"])
def test_an_unfinished_copy_does_not_stop_calls_on_other_threads(cluster, dies):
    client, prefix, run = cluster.connect(), uuid.uuid4().hex, str(uuid.uuid4())
    saver = ShardkeepSaver(client, prefix=prefix)
    graph = StateGraph(State).add_node("a", lambda _: {}).add_edge(START, "a").compile(saver)
    for turn in range(100):
        graph.invoke({"turn": turn}, {"configurable": {"thread_id": "source"}})
    graph.invoke({"turn": 0}, {"configurable": {"thread_id": "other"}, "metadata": {"run_id": run}})
    copier = subprocess.Popen([sys.executable, __file__, cluster.seeds, prefix])
    while dies and copier.poll() is None:
        with suppress(shardkeep.NotFound):
            if len(client.open(f"{prefix}copy")) > 50:
                copier.kill()
    copier.wait()
    saver.delete_for_runs([run])
    assert not graph.get_state({"configurable": {"thread_id": "other"}}).values
    assert list(saver.list(None, limit=1))


if __name__ == "__main__":
    ShardkeepSaver(shardkeep.connect(sys.argv[1]), prefix=sys.argv[2]).copy_thread("source", "copy")
