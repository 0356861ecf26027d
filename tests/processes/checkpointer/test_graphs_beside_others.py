"""Graphs beside outages, deletions, readers and workers of another release."""

import asyncio
import contextlib
import contextvars
import operator
import threading
import time
import uuid
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels.delta import DeltaChannel
from langgraph.checkpoint.serde.jsonplus import JsonPlusSerializer
from langgraph.graph import START, StateGraph
from langgraph.runtime import RunControl
from langgraph.types import StateUpdate
from shardkeep.langgraph import ShardkeepSaver


class State(TypedDict):
    log: Annotated[list, operator.add]


class Memory(TypedDict):
    memory: Annotated[list, operator.add]


@pytest.fixture
def cluster():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster


def thread(name):
    return {"configurable": {"thread_id": name}}


def plain_graph(saver):
    builder = StateGraph(State).add_node("n", lambda state: {}).add_edge(START, "n")
    return builder.compile(checkpointer=saver)


def agent(saver, before=lambda word: None, after=lambda: None, seen=None):
    """Its subgraph remembers the last word of each turn."""

    def remember(state):
        if seen is not None:
            seen[:] = state["memory"]

    inner = StateGraph(Memory).add_node(remember).add_edge(START, "remember")
    inner = inner.compile(checkpointer=True)

    def node(state):
        before(state["log"][-1])
        inner.invoke({"memory": state["log"][-1:]})
        after()

    return StateGraph(State).add_node(node).add_edge(START, "node").compile(checkpointer=saver)


@pytest.mark.parametrize("stored", [1, 0], ids=["after its first step", "control before it"])
def test_an_update_that_an_outage_stops_between_its_steps_is_in_doubt(cluster, stored):
    config, reads = thread("t"), []

    class Unlucky(ShardkeepSaver):
        def get_tuple(self, config):
            if len(reads) == stored:
                cluster.kill_racks(cluster.racks)
            reads.append(config)
            return super().get_tuple(config)

    plain_graph(ShardkeepSaver(cluster.connect())).invoke({"log": []}, config)
    graph = plain_graph(Unlucky(cluster.connect()))
    with pytest.raises(shardkeep.InDoubt if stored else shardkeep.Unavailable):
        graph.bulk_update_state(config, [[StateUpdate({"log": [word]}, "n")] for word in "ab"])


@pytest.mark.parametrize(
    "shared, name",
    [(True, uuid.UUID(int=7)), (True, 42), (False, uuid.UUID(int=7)), (True, "42")],
    ids=["uuid", "int", "control own", "control str"],
)
def test_an_overtaken_run_adds_nothing_to_a_subgraph(cluster, shared, name):
    one, seen = RunControl(), []

    def turn(word):
        control = one if shared else RunControl()
        graph.invoke({"log": [word]}, thread(name), durability="sync", control=control)

    def overtake(word):
        if word == "A":
            (rival := threading.Thread(target=turn, args=["B"])).start()
            rival.join()

    graph = agent(ShardkeepSaver(cluster.connect()), overtake, seen=seen)
    turn("0")
    with pytest.raises(shardkeep.Fenced):
        turn("A")
    turn("C")
    assert seen == ["0", "B", "C"]


@pytest.mark.parametrize("pruned", [True, False], ids=["pruned", "control"])
def test_a_pruned_state_of_a_subgraph_is_not_found(cluster, pruned):
    saver, config = ShardkeepSaver(cluster.connect()), thread("t")
    agent(saver).invoke({"log": ["0"]}, config)
    with pytest.raises(ZeroDivisionError):
        agent(saver, after=lambda: 1 / 0).invoke({"log": ["1"]}, config)
    if pruned:
        saver.prune(["t"])
    with pytest.raises(shardkeep.NotFound) if pruned else contextlib.nullcontext():
        agent(saver).invoke(None, agent(saver).get_state(config).config)


class Twice(TypedDict):
    log: Annotated[list, operator.add]
    delta: Annotated[list, DeltaChannel(lambda log, writes: sum(writes, log or []))]


@pytest.mark.parametrize("readers", [40, 3], ids=["forty", "control"])
def test_async_readers_of_history_do_not_hold_up_a_run(cluster, readers):
    """A read of a lost checkpoint waits for its verdict. Here the reads wait in the decoder."""
    is_reader, turn_ended = contextvars.ContextVar("is_reader", default=False), threading.Event()

    class Waiting(JsonPlusSerializer):
        def loads_typed(self, data):
            if is_reader.get() and not turn_ended.wait(60):
                turn_ended.set()
                raise AssertionError("the run waits for this read")
            return super().loads_typed(data)

    builder = StateGraph(Twice).add_node("n", lambda _: {"delta": ["x"]}).add_edge(START, "n")
    graph = builder.compile(checkpointer=ShardkeepSaver(cluster.connect(), serde=Waiting()))
    graph.invoke({"log": []}, thread("t"))
    past = graph.get_state(thread("t")).parent_config

    async def read():
        is_reader.set(True)
        return await graph.aget_state(past)

    async def main():
        reads = [asyncio.create_task(read()) for _ in range(readers)]
        await asyncio.sleep(0.3)
        await graph.ainvoke({"log": []}, thread("t"))
        turn_ended.set()
        await asyncio.gather(*reads)

    asyncio.run(main())


@pytest.mark.parametrize("when", ["during", "control before", "control after"])
def test_deleting_a_failed_run_beside_its_retry_leaves_a_delta_channel_whole(cluster, when):
    saver, janitor = (ShardkeepSaver(cluster.connect()) for _ in range(2))

    def b(state, config):
        if config["metadata"]["run_id"] == "failed":
            while not any(
                write[1] == "log" for write in janitor.get_tuple(thread("t")).pending_writes
            ):
                time.sleep(0.01)
            raise ZeroDivisionError
        if when == "during" and config["metadata"]["run_id"] == "retry":
            janitor.delete_for_runs(["failed"])
        return {"log": ["b"], "delta": ["b"]}

    builder = StateGraph(Twice).add_node("a", lambda state: {"log": ["a"], "delta": ["a"]})
    builder.add_node(b).add_edge(START, "a").add_edge(START, "b")
    graph = builder.compile(checkpointer=saver, interrupt_before=["a"])

    def run(name, given=None):
        return graph.invoke(given, thread("t") | {"metadata": {"run_id": name}}, durability="sync")

    run("first", {"log": [], "delta": []})
    with pytest.raises(ZeroDivisionError):
        run("failed")
    if "before" in when:
        janitor.delete_for_runs(["failed"])
    try:
        result = run("retry")
    except shardkeep.Fenced:  # To refuse is honest.
        result = run("again")
    if "after" in when:
        janitor.delete_for_runs(["failed"])
    assert result == {"log": ["a", "b"], "delta": ["a", "b"]}
    assert graph.get_state(thread("t")).values == result


@pytest.mark.parametrize("case", ["pruned", "control not pruned", "control one release"])
def test_a_turn_on_a_worker_without_the_channel_does_not_cost_the_thread(cluster, case):
    saver = ShardkeepSaver(cluster.connect())
    new = StateGraph(Twice).add_node("n", lambda state: {"delta": ["x"]}).add_edge(START, "n")
    new, old = new.compile(checkpointer=saver), plain_graph(saver)
    new.invoke({"log": [1]}, thread("t"))
    (new if "one release" in case else old).invoke({"log": [2]}, thread("t"))
    if "not pruned" not in case:
        saver.prune(["t"])
    state = new.invoke({"log": [3]}, thread("t"))
    assert state["log"] == [1, 2, 3] and len(state["delta"]) >= 2


def test_a_snapshot_outlives_a_turn_on_a_worker_without_the_channel(cluster):
    class Often(State):
        delta: Annotated[
            list, DeltaChannel(lambda log, writes: sum(writes, log or []), snapshot_frequency=1)
        ]

    saver = ShardkeepSaver(cluster.connect())
    new = StateGraph(Often).add_node("n", lambda state: {"delta": ["x"]}).add_edge(START, "n")
    new = new.compile(checkpointer=saver)
    new.invoke({"log": [1]}, thread("t"))
    plain_graph(saver).invoke({"log": [2]}, thread("t"))
    saver.prune(["t"])
    assert new.invoke({"log": [3]}, thread("t")) == {"log": [1, 2, 3], "delta": ["x", "x"]}


@pytest.mark.parametrize("size", [1, 50_000], ids=["small", "large"])
@pytest.mark.parametrize("how", ["invoke", "update_state"])
def test_a_plain_channel_outlives_turns_on_a_worker_without_it(cluster, how, size):
    class Both(State, Memory):
        pass

    saver, word = ShardkeepSaver(cluster.connect()), "x" * size
    new = StateGraph(Both).add_node("n", lambda state: {"memory": [word]}).add_edge(START, "n")
    new, old = new.compile(checkpointer=saver), plain_graph(saver)
    new.invoke({"log": [1]}, thread("t"))
    for turn in (2, 3):
        if how == "invoke":
            old.invoke({"log": [turn]}, thread("t"))
        else:
            old.update_state(thread("t"), {"log": [turn]}, "n")
    saver.prune(["t"])
    assert len(list(saver.list(thread("t")))) == 1
    assert new.invoke({"log": [4]}, thread("t")) == {"log": [1, 2, 3, 4], "memory": [word] * 2}


@pytest.mark.parametrize("case", ["begun_again", "reset_to_a_copy", "control_that_is_pruned"])
def test_a_run_on_a_deleted_thread_adds_nothing_to_a_new_one_of_the_same_length(cluster, case):
    other, seen = ShardkeepSaver(cluster.connect()), []

    def turn(graph, word):
        graph.invoke({"log": [word]}, thread("t"), durability="exit")

    def meanwhile(word):
        if word == "stale" and "control" in case:
            other.prune(["t"])
        elif word == "stale":
            other.delete_thread("t")
            other.copy_thread("template", "t")
            turn(agent(other), "new")

    if case == "reset_to_a_copy":
        agent(other).invoke({"log": ["start"]}, thread("template"), durability="exit")
        other.copy_thread("template", "t")
    graph = agent(
        ShardkeepSaver(cluster.connect()), lambda word: contextvars.Context().run(meanwhile, word)
    )
    turn(graph, "old")
    with contextlib.nullcontext() if "control" in case else pytest.raises(shardkeep.Fenced):
        turn(graph, "stale")
    turn(agent(other, seen=seen), "later")
    assert seen[-2:] == ["stale" if "control" in case else "new", "later"]


@pytest.mark.parametrize("durability", ["exit", "sync"], ids=["exit", "control"])
def test_a_run_on_a_deleted_thread_adds_nothing_to_a_new_copy_of_its_source(cluster, durability):
    other = ShardkeepSaver(cluster.connect())

    def reset():
        other.delete_thread("t")
        other.copy_thread("template", "t")

    def work(state):
        time.sleep(1)  # The run's first checkpoints are stored meanwhile, if it makes any.
        contextvars.Context().run(reset)

    agent(other).invoke({"log": ["start"]}, thread("template"))
    other.copy_thread("template", "t")
    builder = StateGraph(State).add_node(work).add_edge(START, "work")
    graph = builder.compile(checkpointer=ShardkeepSaver(cluster.connect()))
    with pytest.raises(shardkeep.Fenced):
        graph.invoke({"log": ["stale"]}, thread("t"), durability=durability)


@pytest.mark.takes(40)
@pytest.mark.parametrize("is_shared", [True, False], ids=["shared", "control"])
def test_a_thread_does_not_expire_under_a_short_run_if_runs_share_a_control(cluster, is_shared):
    configs = []  # The earlier run may live on until the collector of cycles comes.

    def work(state, config):
        configs.append(config)
        time.sleep(15 if state["log"][-1] == "slow" else 0)

    builder = StateGraph(State).add_node(work).add_edge(START, "work")
    graph = builder.compile(checkpointer=ShardkeepSaver(cluster.connect(), ttl=20))
    options = {"durability": "exit", "control": RunControl() if is_shared else None}
    graph.invoke({"log": ["first"]}, thread("t"), **options)
    time.sleep(18)
    graph.invoke({"log": ["slow"]}, thread("t"), **options)
    assert graph.get_state(thread("t")).values == {"log": ["first", "slow"]}
