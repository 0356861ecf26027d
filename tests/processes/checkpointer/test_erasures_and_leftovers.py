"""The saver erases what it is told to, and what is left over changes no later state."""

import itertools
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels import DeltaChannel
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver


class State(TypedDict):
    title: str
    log: Annotated[list, DeltaChannel(lambda state, writes: sum(writes, state or []))]


def run(run_id=None):
    return {"configurable": {"thread_id": "t"}, "metadata": {"run_id": run_id} if run_id else {}}


def ask(_):
    return {"log": [interrupt("?")]}


def parallel(cluster, **nodes):
    builder = StateGraph(State)
    for name, node in nodes.items():
        builder.add_node(name, node).add_edge(START, name)
    return builder.compile(checkpointer=ShardkeepSaver(cluster.connect()))


@pytest.mark.parametrize("wrong", ["no id", "runs", "threads"])
def test_a_wrong_erasure_changes_nothing(wrong):
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        graph = parallel(cluster, a=lambda _: {})
        graph.invoke({"title": "kept"}, run("1" if wrong == "runs" else None))
        saver = graph.checkpointer
        calls = {
            "no id": lambda: saver.delete_for_runs([None]),
            "runs": lambda: saver.delete_for_runs("12"),
            "threads": lambda: saver.prune("tu", strategy="delete"),
        }
        with pytest.raises(shardkeep.Invalid):
            calls[wrong]()
        assert graph.get_state(run()).values["title"] == "kept"
        saver.prune(["t"], strategy="delete")
        assert not graph.get_state(run()).values


@pytest.mark.parametrize("case", ["finished node", "control"])
def test_an_update_is_not_hidden_by_earlier_writes(case):
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        graph = parallel(cluster, a=ask if case == "control" else lambda _: {"title": "x"}, b=ask)
        graph.invoke({"log": ["0"]}, run(), durability="sync")
        graph.update_state(run(), {"log": ["new"]}, "a")
        assert "new" in graph.get_state(run()).values["log"]


@pytest.mark.parametrize("erased", ["own", "control"])
def test_a_run_on_an_erased_checkpoint_is_fenced(erased):
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:

        def node(state):
            if state["title"] == "second":
                ShardkeepSaver(cluster.connect()).delete_for_runs([erased])
            return ask(state)

        graph = parallel(cluster, a=node)
        graph.invoke({"title": "first"}, run("earlier"), durability="sync")
        is_fenced = False
        try:
            graph.invoke({"title": "second"}, run("own"), durability="sync")
        except shardkeep.Fenced:
            is_fenced = True
        assert is_fenced == (erased == "own")


@pytest.mark.parametrize("order", ["oldest first", "control"])
def test_runs_deleted_one_by_one_leave_no_answer(order):
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        graph = parallel(cluster, a=ask, b=ask)
        graph.invoke({"log": ["0"]}, run("asks"), durability="sync")
        a, b = (task.interrupts[0].id for task in graph.get_state(run()).tasks)
        graph.invoke(Command(resume={a: "first"}), run("1"), durability="sync")
        graph.invoke(Command(resume={b: "b"}), run("2"), durability="sync")
        for run_id in "21" if order == "control" else "12":
            graph.checkpointer.delete_for_runs([run_id])
        assert "second" in graph.invoke(Command(resume={a: "second", b: "b"}), run())["log"]


def test_deleted_runs_leave_no_answer_if_the_thread_is_copied_between_partial_deletions(
    monkeypatch,
):
    writes_left = -1

    def failing(write):
        def counted(*arguments, **options):
            nonlocal writes_left
            writes_left -= 1
            if writes_left == -1:
                raise shardkeep.Unavailable("the nodes are silent")
            return write(*arguments, **options)

        return counted

    def was_cut_short(run_id, moment):
        nonlocal writes_left
        writes_left = moment
        try:
            ShardkeepSaver(client).delete_for_runs([run_id])
        except (shardkeep.Unavailable, shardkeep.InDoubt):
            ShardkeepSaver(client).delete_for_runs([run_id])
        was_cut, writes_left = writes_left < 0, -1
        return was_cut

    for name in ("write", "append"):
        monkeypatch.setattr(shardkeep.Session, name, failing(getattr(shardkeep.Session, name)))
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        client, graph = cluster.connect(), parallel(cluster, a=ask, b=ask)
        saver, copy = graph.checkpointer, {"configurable": {"thread_id": "copy"}}
        for moment in itertools.count():
            graph.invoke({"log": ["0"]}, run("asks"), durability="sync")
            a, b = (task.interrupts[0].id for task in graph.get_state(run()).tasks)
            graph.invoke(Command(resume={a: "first"}), run("1"), durability="sync")
            graph.invoke(Command(resume={b: "b"}), run("2"), durability="sync")
            was_cut = was_cut_short("1", moment)
            assert sorted(graph.get_state(run()).values["log"]) == ["0", "b", "first"]
            saver.copy_thread("t", "copy")
            saver.delete_thread("t")
            was_cut |= was_cut_short("2", moment)
            log = graph.invoke(Command(resume={a: "second", b: "b"}), copy)["log"]
            assert sorted(log) == ["0", "b", "second"]
            saver.delete_thread("copy")
            if not was_cut:
                break
