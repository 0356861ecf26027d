"""A worker dies while it goes back to an old checkpoint, whose ancestors are bulk."""

import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels.delta import DeltaChannel
from langgraph.graph import START, StateGraph
from shardkeep.langgraph import ShardkeepSaver


def thread(name):
    return {"configurable": {"thread_id": name}}


class State(TypedDict):
    log: Annotated[
        list, DeltaChannel(lambda log, writes: sum(writes, log or []), snapshot_frequency=15)
    ]
    note: str


def graph(client):
    builder = StateGraph(State).add_node("step", lambda _: {"log": ["entry"]})
    return builder.add_edge(START, "step").compile(checkpointer=ShardkeepSaver(client))


if __name__ == "__main__":  # The worker: it edits an old checkpoint, as a user may.
    seeds, name, past = sys.argv[1:]
    graph(shardkeep.connect(seeds)).update_state(
        {"configurable": {"thread_id": name, "checkpoint_ns": "", "checkpoint_id": past}},
        {"note": "edited"},
        as_node="step",
    )
    sys.exit()


@pytest.mark.takes(75)
@pytest.mark.parametrize("dies", [True, False], ids=["killed", "control"])
def test_the_latest_checkpoint_survives_three_racks_after_a_worker_died_going_back(dies):
    with shardkeep.LocalCluster(racks=14, memory="64MiB") as cluster:
        client, names = cluster.connect(), [f"t{n}" for n in range(8)]
        first = graph(client)
        for name in names:
            for turn in range(17):
                first.invoke({"note": ""}, thread(name), durability="sync")
                if turn == 12:
                    past = first.get_state(thread(name)).config["configurable"]["checkpoint_id"]
            watcher = client.open(f"langgraph/{name}")
            blocks = len(watcher)
            worker = subprocess.Popen([sys.executable, __file__, cluster.seeds, name, past])
            while dies and len(watcher) == blocks and worker.poll() is None:
                watcher.refresh()
                time.sleep(0.002)
            if dies:
                worker.kill()  # The new checkpoint has just become visible.
            worker.wait()
        before = {name: graph(client).get_state(thread(name)).values for name in names}
        time.sleep(10)  # Demoted blocks keep their extra parity for some seconds.
        cluster.kill_racks(cluster.racks[:3])

        def state(name):
            try:
                return (
                    "same"
                    if graph(client).get_state(thread(name)).values == before[name]
                    else "other"
                )
            except shardkeep.Error as error:
                return repr(error)

        with ThreadPoolExecutor(len(names)) as pool:
            assert list(pool.map(state, names)) == ["same"] * len(names)
