"""Runs that name a checkpoint, beside pruning and skewed clocks; copies; and times to live."""

import operator
import subprocess
import sys
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver


def thread(name):
    return {"configurable": {"thread_id": name}}


def elsewhere(action):
    with ThreadPoolExecutor() as pool:
        return pool.submit(action).result()


class State(TypedDict):
    log: Annotated[list, operator.add]


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=14, memory="32MiB") as cluster:
        yield cluster


def chain(saver, *steps):
    builder = StateGraph(State).add_sequence([(f"step {n}", step) for n, step in enumerate(steps)])
    return builder.add_edge(START, "step 0").compile(checkpointer=saver)


@pytest.mark.parametrize("call", ["invoke", "update_state"])
@pytest.mark.parametrize("source", ["get_state", "control"])
def test_a_run_on_a_pruned_checkpoint_does_not_start_the_thread_from_nothing(cluster, source, call):
    config, saver = thread(name := uuid.uuid4().hex), ShardkeepSaver(cluster.connect())
    graph = chain(saver, lambda state: {"log": [len(state["log"])]})
    for _ in range(4):
        graph.invoke({"log": []}, config, durability="sync")
    past = list(graph.get_state_history(config))[3]
    if source == "get_state":
        past = graph.get_state(past.config)
    assert past.values["log"] == [0, 1, 2]
    saver.prune([name])
    with suppress(shardkeep.Error):  # To refuse is right.
        getattr(graph, call)(
            *(
                [{"log": []}, past.config]
                if call == "invoke"
                else [past.config, {"log": ["edit"]}, "step 0"]
            )
        )
    assert graph.get_state(config).values["log"][:3] == [0, 1, 2]


@pytest.mark.parametrize("nested", [True, False], ids=["nested", "control"])
def test_an_overtaken_run_adds_nothing_to_a_subgraph_of_a_subgraph(cluster, nested):
    """Each worker has its own saver, no checkpoint is named, and durability is "sync"."""
    config, done = thread(uuid.uuid4().hex), []

    def worker(label, stall=lambda: None):
        agent = chain(True, lambda _: done.append(label), lambda _: {"log": [label]})

        def delegate(_):
            stall()
            agent.invoke({"log": []})

        steps = [
            lambda _: interrupt("begin?") and None,
            delegate,
            lambda _: interrupt("accept?") and None,
        ]
        saver = ShardkeepSaver(cluster.connect())
        return chain(saver, chain(None, *steps)) if nested else chain(saver, *steps)

    def overtake():
        time.sleep(0.2)
        elsewhere(lambda: other.invoke(None, config, durability="sync"))

    other, stalled = worker("winner"), worker("loser", overtake)
    (asked,) = other.invoke({"log": []}, config, durability="sync")["__interrupt__"]
    with pytest.raises(shardkeep.Fenced):
        stalled.invoke(Command(resume={asked.id: "yes"}), config, durability="sync")
    remembered = {
        c.config["configurable"]["checkpoint_ns"]: c.checkpoint["channel_values"].get("log")
        for c in reversed(list(other.checkpointer.list(config)))
    }
    assert ([log for log in remembered.values() if log], done) == ([["winner"]], ["winner"])


def agent(saver, dies=False):
    inner = chain(True, lambda _: {"log": [1 // (not dies)]})
    return chain(saver, lambda _: {"log": [sum(inner.invoke({"log": []})["log"])]})


@pytest.mark.parametrize("pruned", [True, False], ids=["pruned", "control"])
def test_a_retry_after_a_prune_does_not_make_a_subgraph_forget(cluster, pruned):
    config, saver = thread(name := uuid.uuid4().hex), ShardkeepSaver(cluster.connect())
    for _ in range(3):
        agent(saver).invoke({"log": []}, config)
    with pytest.raises(ZeroDivisionError):
        agent(saver, dies=True).invoke({"log": []}, config)
    if pruned:
        saver.prune([name])
    with suppress(shardkeep.Error):  # To refuse is honest.
        assert agent(saver).invoke(None, agent(saver).get_state(config).config)["log"] == [
            1,
            2,
            3,
            4,
        ]


@pytest.mark.parametrize("behind", ["-60", "+0"], ids=["a minute behind", "control"])
def test_a_retry_does_not_make_a_subgraph_forget_whatever_the_clocks_say(cluster, behind):
    config, saver = thread(name := uuid.uuid4().hex), ShardkeepSaver(cluster.connect())
    for _ in range(3):
        agent(saver).invoke({"log": []}, config)
    subprocess.run(
        [
            "faketime",
            "-m",
            "--exclude-monotonic",
            "-f",
            behind,
            sys.executable,
            __file__,
            "fail",
            cluster.seeds,
            name,
        ],
        check=True,
    )
    assert agent(saver).invoke(None, agent(saver).get_state(config).config)["log"] == [1, 2, 3, 4]


def counter(saver):
    return chain(saver, lambda state: {"log": [len(state["log"])]})


@pytest.mark.parametrize("dies", [True, False], ids=["killed", "control"])
def test_a_copy_that_was_cut_short_does_not_pass_for_a_thread(cluster, dies):
    client, (source, target) = cluster.connect(), (uuid.uuid4().hex for _ in range(2))
    graph = counter(ShardkeepSaver(client))
    for _ in range(100):
        graph.invoke({"log": []}, thread(source), durability="sync")
    copier = subprocess.Popen([sys.executable, __file__, "copy", cluster.seeds, source, target])
    while dies and copier.poll() is None:
        with suppress(shardkeep.NotFound):
            if len(client.open(f"langgraph/{target}")) > 50:
                copier.kill()
    copier.wait()
    with suppress(shardkeep.Error):  # To refuse is honest, and so is an empty thread.
        assert len(graph.get_state(thread(target)).values.get("log", [])) in (0, 100)


@pytest.mark.takes(40)
@pytest.mark.parametrize("durability", ["exit", "sync"], ids=["exit", "control"])
def test_a_thread_does_not_expire_under_a_run_that_is_shorter_than_its_ttl(cluster, durability):
    config, saver = thread(uuid.uuid4().hex), ShardkeepSaver(cluster.connect(), ttl=20)
    counter(saver).invoke({"log": []}, config)
    time.sleep(18)
    with suppress(shardkeep.Fenced):
        chain(saver, lambda _: time.sleep(15) or {"log": [1]}).invoke(
            {"log": []}, config, durability=durability
        )
    assert counter(saver).get_state(config).values == {"log": [0, 1]}


@pytest.mark.parametrize("how", ["listing", "one checkpoint"])
def test_a_reader_of_history_does_not_hold_up_a_run(cluster, how):
    """A read of a lost checkpoint waits for its verdict. Here the read waits in the decoder."""
    reading, turn_ended, reader = threading.Event(), threading.Event(), threading.local()

    class Waiting(JsonPlusSerializer):
        def loads_typed(self, data):
            if getattr(reader, "waits", False):
                reading.set()
                assert turn_ended.wait(60), "the run waits for this read"
            return super().loads_typed(data)

    def read():
        reader.waits = True
        return list(graph.get_state_history(config)) if how == "listing" else graph.get_state(past)

    config, graph = (
        thread(uuid.uuid4().hex),
        counter(ShardkeepSaver(cluster.connect(), serde=Waiting())),
    )
    graph.invoke({"log": []}, config)
    past = graph.get_state(config).parent_config
    with ThreadPoolExecutor() as pool:
        history = pool.submit(read)
        reading.wait(60)
        graph.invoke({"log": []}, config)
        turn_ended.set()
        assert history.result()


if __name__ == "__main__":  # A worker in a process of its own.
    role, seeds, *names = sys.argv[1:]
    own_saver = ShardkeepSaver(shardkeep.connect(seeds))
    if role == "copy":
        own_saver.copy_thread(*names)
    else:
        with pytest.raises(ZeroDivisionError):
            agent(own_saver, dies=True).invoke({"log": []}, thread(*names))
