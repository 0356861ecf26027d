"""A task's writes may be stored before their checkpoint, and a prune may come between the two."""

import operator
import threading
import uuid
from typing import Annotated, TypedDict

import pytest
import shardkeep
from graph_parts import chain
from langgraph.channels import DeltaChannel
from langgraph.checkpoint.base import id as ids
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver

THREAD = {"configurable": {"thread_id": "t"}}


class State(TypedDict):
    plain: Annotated[list, operator.add]
    delta: Annotated[list, DeltaChannel(lambda log, writes: sum(writes, log or []))]


def both(word):
    return {"plain": [word], "delta": [word]}


@pytest.fixture
def client():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield cluster.connect()


class Overtaken(ShardkeepSaver):
    """Holds back the first checkpoint that `is_late`, until it has a write and `between` has run."""

    def __init__(self, client, is_late, between):
        super().__init__(client)
        self.is_late, self.between = is_late, between
        self.written_on, self.changed = set(), threading.Condition()

    def put_writes(self, config, *arguments, **options):
        super().put_writes(config, *arguments, **options)
        with self.changed:
            self.written_on.add(config["configurable"]["checkpoint_id"])
            self.changed.notify_all()

    def put(self, config, checkpoint, metadata, versions):
        if self.between and self.is_late(config, metadata):
            with self.changed:
                assert self.changed.wait_for(lambda: checkpoint["id"] in self.written_on, 60)
            between, self.between = self.between, None
            between()
        return super().put(config, checkpoint, metadata, versions)


def agent(saver):
    builder = StateGraph(State).add_node("ask", lambda _: both(interrupt("?")))
    builder.add_node("act", lambda _: both("act"))
    return builder.add_edge(START, "ask").add_edge("ask", "act").compile(checkpointer=saver)


def pruning(client):
    return lambda: ShardkeepSaver(client).prune(["t"])


@pytest.mark.parametrize("ahead_s", [3600, 0], ids=["behind", "control"])
def test_a_prune_keeps_the_writes_of_a_worker_whatever_its_clock_says(client, monkeypatch, ahead_s):
    monkeypatch.setattr(ids, "_last_v6_timestamp", None)
    with monkeypatch.context() as clock:
        now = ids.time.time_ns
        clock.setattr(ids.time, "time_ns", lambda: now() + ahead_s * 10**9)
        agent(ShardkeepSaver(client)).invoke(both("hello"), THREAD)
    ids._last_v6_timestamp = None
    saver = Overtaken(client, lambda *_: True, pruning(client))
    agent(saver).invoke(Command(resume="yes"), THREAD)
    values = agent(ShardkeepSaver(client)).get_state(THREAD).values
    assert values["delta"] == values["plain"] == ["hello", "yes", "act"]


@pytest.mark.parametrize("prunes", [True, False], ids=["beside a prune", "control"])
def test_a_subgraph_keeps_its_first_writes(client, prunes):
    def graph(saver):
        builder = StateGraph(State).add_node("inner", agent(None))
        return builder.add_edge(START, "inner").compile(checkpointer=saver)

    def is_a_subgraphs(config, _):
        return config["configurable"]["checkpoint_ns"]

    saver = Overtaken(client, is_a_subgraphs, pruning(client) if prunes else lambda: None)
    graph(saver).invoke(both("hello"), THREAD)
    (task,) = graph(ShardkeepSaver(client)).get_state(THREAD, subgraphs=True).tasks
    assert task.state.values == both("hello")


def test_a_dead_workers_writes_without_a_checkpoint_are_pruned_once_another_has_gone_on(client):
    def die():
        raise ZeroDivisionError

    def has(word):
        return any(word.encode() in block for _, block in client.open("langgraph/t").blocks())

    def graph(saver, word):
        builder = StateGraph(State).add_node("step", lambda _: both(word))
        return builder.add_edge(START, "step").compile(checkpointer=saver)

    class Dying(Overtaken):
        def put(self, config, checkpoint, metadata, versions):
            if metadata["step"] > 0:
                die()
            return super().put(config, checkpoint, metadata, versions)

    last_word = uuid.uuid4().hex
    with pytest.raises(ZeroDivisionError):
        dying = Dying(client, lambda _, metadata: metadata["step"] == 0, die)
        graph(dying, last_word).invoke(both("hello"), THREAD)
    assert has(last_word)
    graph(ShardkeepSaver(client), "again").invoke(None, THREAD)
    pruning(client)()
    assert not has(last_word)


def test_a_prune_ends_beside_a_worker_that_keeps_taking_the_thread_back(client, monkeypatch):
    write, pruner = shardkeep.Session.write, threading.current_thread()

    def overtaken(*arguments, **options):
        write(*arguments, **options)
        if threading.current_thread() is pruner:
            graph.update_state(THREAD, {"log": ["more"]}, "step")

    def stored():
        return {it.index for it in client.open("langgraph/t").list() if it.size}

    graph = chain(step=lambda _: {"log": ["step"]}).compile(ShardkeepSaver(client))
    for _ in range(10):
        graph.invoke({"log": []}, THREAD)
    before = stored()
    monkeypatch.setattr(shardkeep.Session, "write", overtaken)
    pruning(client)()
    assert len(before & stored()) == 1
