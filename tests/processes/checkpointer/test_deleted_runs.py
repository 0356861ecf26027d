"""`delete_for_runs` must also remove what a run wrote on the checkpoint that it began at."""

import operator
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels import DeltaChannel
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver


class Plain(TypedDict):
    log: Annotated[list, operator.add]


class Deltas(TypedDict):
    log: Annotated[list, DeltaChannel(lambda log, writes: sum(writes, log or []))]


@pytest.fixture
def saver():
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        yield ShardkeepSaver(cluster.connect())


def named(run_id):
    return {"configurable": {"thread_id": "t"}, "metadata": {"run_id": run_id}}


@pytest.mark.parametrize("durability", ["sync", "async", "exit"], ids=["sync", "async", "control"])
def test_the_answer_of_a_deleted_run_is_not_applied(saver, durability):
    builder = StateGraph(Plain).add_node("ask", lambda _: {"log": [interrupt("pay?")]})
    graph = builder.add_edge(START, "ask").compile(checkpointer=saver)
    graph.invoke({"log": []}, named("asks"), durability=durability)
    graph.invoke(Command(resume="yes"), named("mistake"), durability=durability)
    saver.delete_for_runs(["mistake"])
    corrected = graph.invoke(Command(resume="no"), named("correction"), durability=durability)
    assert corrected == {"log": ["no"]}


@pytest.mark.parametrize("state", [Plain, Deltas])
@pytest.mark.parametrize("is_built_on", [False, True])
def test_a_run_without_a_checkpoint_is_deleted_and_later_states_stay(saver, state, is_built_on):
    builder = StateGraph(state)
    for name in "ab":
        builder.add_node(name, lambda _: {"log": [interrupt("?")]}).add_edge(START, name)
    graph = builder.compile(checkpointer=saver)
    graph.invoke({"log": []}, named("asks"), durability="sync")
    a, b = (task.interrupts[0].id for task in graph.get_state(named("")).tasks)
    graph.invoke(Command(resume={a: "first"}), named("doomed"), durability="sync")
    if is_built_on:
        graph.invoke(Command(resume={b: "b"}), named("later"), durability="sync")
    saver.delete_for_runs(["doomed"])
    if not is_built_on:
        graph.invoke(Command(resume={a: "second", b: "b"}), named("later"), durability="sync")
    assert graph.get_state(named("")).values == {"log": ["first" if is_built_on else "second", "b"]}


def test_lost_history_in_one_thread_does_not_keep_a_run_in_another(saver, monkeypatch):
    builder = StateGraph(Plain).add_node("n", lambda _: {}).add_edge(START, "n")
    graph, read_into = builder.compile(checkpointer=saver), shardkeep.Session.read_into
    for name in "abc":
        for run in ("kept", "doomed"):
            graph.invoke({"log": [run]}, named(run) | {"configurable": {"thread_id": name}})

    def lose_history(session, index, *arguments, **options):
        if session.name.endswith("/b") and not session.info(index).critical:
            raise shardkeep.Lost("the block is lost", [index])
        return read_into(session, index, *arguments, **options)

    monkeypatch.setattr(shardkeep.Session, "read_into", lose_history)
    for error in (shardkeep.InDoubt, shardkeep.Lost):
        with pytest.raises(error) as raised:
            saver.delete_for_runs(["doomed"])
        for name in "ac":
            assert graph.get_state({"configurable": {"thread_id": name}}).values["log"] == ["kept"]
        assert "['b']" in str(raised.value)
    saver.prune(["b"])
    saver.delete_for_runs(["doomed"])
