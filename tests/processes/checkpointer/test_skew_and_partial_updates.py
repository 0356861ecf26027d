"""A clock that is behind, an update that is overtaken halfway, and a DeltaChannel's history."""

import operator
import subprocess
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels import DeltaChannel
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.graph import START, StateGraph
from shardkeep.langgraph import ShardkeepSaver


def fold(state, writes):
    return list(state or []) + [item for write in writes for item in write]


class Plain(TypedDict):
    log: Annotated[list, operator.add]


class Delta(TypedDict):
    log: Annotated[list, DeltaChannel(fold)]


class Memory(TypedDict):
    turns: int


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        yield cluster


def thread(name):
    return {"configurable": {"thread_id": name}}


def one_step(saver, step, state=Plain):
    builder = StateGraph(state).add_node("step", step).add_edge(START, "step")
    return builder.compile(checkpointer=saver)


def agent(saver):
    """Its subgraph counts its own calls."""
    inner = one_step(True, lambda state: {"turns": state.get("turns", 0) + 1}, Memory)
    return one_step(saver, lambda _: {"log": [inner.invoke({})["turns"]]})


@pytest.mark.parametrize("durability", ["sync", "async", "exit"])
@pytest.mark.parametrize("behind", ["-60", "+0"], ids=["a minute behind", "control"])
def test_a_turn_at_the_latest_checkpoint_does_not_make_a_subgraph_forget(
    cluster, behind, durability
):
    graph, config = agent(ShardkeepSaver(cluster.connect())), thread(name := uuid.uuid4().hex)
    for _ in range(3):
        graph.invoke({"log": []}, config, durability=durability)
    clock = ["faketime", "-m", "--exclude-monotonic", "-f", behind]
    subprocess.run([*clock, sys.executable, __file__, cluster.seeds, name, durability], check=True)
    graph.invoke({"log": []}, config, durability=durability)
    assert graph.get_state(config).values["log"] == [1, 2, 3, 4, 5]


@pytest.mark.parametrize("rival", [True, False], ids=["beside a run", "control"])
def test_an_update_that_is_fenced_has_not_happened(cluster, rival):
    """The subclass only picks the moment: after the update's writes, before its checkpoint."""
    config = thread(uuid.uuid4().hex)

    def build(saver):
        builder = StateGraph(Plain).add_node("step", lambda _: {"log": ["step"]})
        return builder.add_edge(START, "step").compile(saver, interrupt_before=["step"])

    other = build(ShardkeepSaver(cluster.connect()))
    other.invoke({"log": []}, config)
    rivals = [other] if rival else []

    class Slow(ShardkeepSaver):
        def put(self, *arguments):
            if rivals:
                with ThreadPoolExecutor() as pool:
                    pool.submit(rivals.pop().invoke, None, config).result()
            return super().put(*arguments)

    graph = build(Slow(cluster.connect()))
    try:
        graph.update_state(config, {"log": ["edit"]}, "step")
    except shardkeep.Fenced:  # Its message says to try again.
        graph.update_state(config, {"log": ["edit"]}, "step")
    except shardkeep.InDoubt:
        return
    assert graph.get_state(config).values["log"].count("edit") == 1


@pytest.mark.parametrize("state", [Delta, Plain], ids=["delta", "control"])
def test_a_reader_of_history_does_not_hold_up_the_rebuilding_of_a_channel(cluster, state):
    reading, turn_ended, reader = threading.Event(), threading.Event(), threading.local()

    class Waiting(JsonPlusSerializer):
        def loads_typed(self, data):
            if getattr(reader, "waits", False):
                reading.set()
                assert turn_ended.wait(60), "the run waits for this read"
            return super().loads_typed(data)

    def read():
        reader.waits = True
        return list(graph.get_state_history(config))

    config = thread(uuid.uuid4().hex)
    saver = ShardkeepSaver(cluster.connect(), serde=Waiting())
    graph = one_step(saver, lambda _: {"log": [1]}, state)
    graph.invoke({"log": []}, config)
    with ThreadPoolExecutor() as pool:
        history = pool.submit(read)
        reading.wait(60)
        graph.invoke({"log": []}, config)
        turn_ended.set()
        assert history.result()


if __name__ == "__main__":  # A worker that gives its turn the config that it has just read.
    seeds, name, durability = sys.argv[1:]
    worker = agent(ShardkeepSaver(shardkeep.connect(seeds)))
    worker.invoke({"log": []}, worker.get_state(thread(name)).config, durability=durability)
