"""`delete_for_runs` and `prune` leave no part of their work undone or half done."""

import contextlib
import operator
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
from rig import Site, holders
from shardkeep.langgraph import ShardkeepSaver


class State(TypedDict):
    log: Annotated[list, operator.add]


def config(thread, run):
    return {"configurable": {"thread_id": thread}, "metadata": {"run_id": run}}


def graph_of(node, saver):
    return StateGraph(State).add_node("a", node).add_edge(START, "a").compile(saver)


@pytest.mark.parametrize("racks", [3, 2], ids=["three racks", "control two racks"])
def test_one_threads_lost_history_does_not_stop_the_deletion_of_anothers_run(racks):
    """The damaged thread's id sorts first."""
    with Site(racks=17) as site:
        saver = ShardkeepSaver(site.connect(30), skip_lost_history=True)
        graph = graph_of(lambda _: {}, saver)
        for run in ("a1", "a2"):
            graph.invoke({"log": [run]}, config("alice", run))
        time.sleep(15)  # Demoted blocks lose their extra fragments.
        site.cut_power(*(victims := holders(site, "langgraph/alice")[:racks]))
        site.start(*victims)
        for run in ("b1", "b2"):
            graph.invoke({"log": [run]}, config("bob", run))
        for _ in range(3):
            try:
                saver.delete_for_runs(["b2"])
            except shardkeep.Error as error:
                print(repr(error))
        assert graph.get_state(config("bob", "")).values == {"log": ["b1"]}


@pytest.mark.parametrize("same_worker", [True, False], ids=["same worker", "control"])
def test_a_run_that_has_been_deleted_adds_nothing_to_a_subgraph(same_worker):
    """The subgraph would remember what the run stores after its deletion."""
    with Site(racks=3) as site:
        first, second, admin = (ShardkeepSaver(site.connect()) for _ in range(3))
        remembering = graph_of(lambda _: {}, True)

        def node(state):
            if (
                run := state["log"][-1]
            ) == "withdrawn":  # The user cancels it while the model thinks.
                ThreadPoolExecutor().submit(admin.delete_for_runs, [run]).result()
            return {"log": [remembering.invoke({"log": [run]})["log"]]}

        def turn(saver, run):
            return graph_of(node, saver).invoke({"log": [run]}, config("t", run), durability="sync")

        turn(first, "one")
        with contextlib.suppress(shardkeep.Fenced):
            turn(first if same_worker else second, "withdrawn")
        assert turn(first, "two")["log"][-1] == ["one", "two"]


def test_a_run_whose_old_checkpoint_has_been_pruned_adds_nothing_to_a_subgraph():
    with Site(racks=3) as site:
        saver, remembering = ShardkeepSaver(site.connect()), graph_of(lambda _: {}, True)

        def node(state):
            if (run := state["log"][-1]) == "back":
                ThreadPoolExecutor().submit(saver.prune, ["t"]).result()
            return {"log": [remembering.invoke({"log": [run]})["log"]]}

        graph = graph_of(node, saver)
        graph.invoke({"log": ["one"]}, config("t", "one"))
        past = graph.get_state(config("t", "")).config
        graph.update_state(config("t", "edit"), {"log": ["edit"]})
        with pytest.raises(shardkeep.Fenced):
            graph.invoke({"log": ["back"]}, past, durability="exit")
        assert graph.invoke({"log": ["two"]}, config("t", "two"))["log"][-1] == ["one", "two"]


def test_a_run_goes_on_while_an_older_one_is_deleted():
    with Site(racks=3) as site:
        saver, admin = (ShardkeepSaver(site.connect()) for _ in range(2))
        graph = graph_of(lambda it: admin.delete_for_runs(["one"] * (len(it["log"]) == 3)), saver)
        for run in ("one", "two", "three"):
            graph.invoke({"log": [run]}, config("t", run), durability="sync")
        runs = [it.metadata["run_id"] for it in admin.list(config("t", ""))]
        assert runs == ["three"] * 3 + ["two"] * 3


@pytest.mark.parametrize("call", ["prune", "delete_for_runs"])
def test_an_erasure_shows_whole_or_not_at_all_wherever_it_is_cut_short(call, monkeypatch):
    """Each turn's subgraph has a checkpoint that a prune keeps, so the record has several names."""
    writes_left = -1

    def failing(write):
        def counted(*arguments, **options):
            nonlocal writes_left
            writes_left -= 1
            if writes_left == -1:
                raise shardkeep.Unavailable("the nodes are silent")
            return write(*arguments, **options)

        return counted

    def block_by_block(session, buffers, names, **options):
        return [session.append(data, name=name, **options) for data, name in zip(buffers, names)]

    def erase(thread):
        saver.prune([thread]) if call == "prune" else saver.delete_for_runs(["odd"])

    def ids(thread):
        return [it.checkpoint["id"] for it in ShardkeepSaver(client).list(config(thread, ""))]

    with Site(racks=3) as site:
        client = site.connect(30)
        saver = ShardkeepSaver(client)
        graph = graph_of(lambda _: graph_of(lambda _: {}, None).invoke({"log": []}), saver)
        for turn in range(60):
            graph.invoke({"log": []}, config("t", ("even", "odd")[turn % 2]), durability="sync")
        before, outcomes = ids("t"), []
        monkeypatch.setattr(shardkeep.Session, "append_batch", block_by_block)
        for name in ("write", "append"):
            monkeypatch.setattr(shardkeep.Session, name, failing(getattr(shardkeep.Session, name)))
        for moment in range(8):
            writes_left = moment
            with pytest.raises((shardkeep.Unavailable, shardkeep.InDoubt)) as raised:
                erase("t")
            outcomes.append((raised.type, ids("t")))
        erase("t")
        untouched, done = (shardkeep.Unavailable, before), (shardkeep.InDoubt, ids("t"))
        assert len(done[1]) < len(before)
        assert outcomes[:2] == [untouched] * 2 and outcomes[-1] == done
        assert all(outcome in (untouched, done) for outcome in outcomes)


def test_one_damaged_thread_does_not_stop_the_pruning_of_others():
    with Site(racks=3) as site:
        saver = ShardkeepSaver(client := site.connect())
        graph_of(lambda _: {}, saver).invoke({"log": []}, config("whole", "run"))
        client.create("langgraph/damaged").append(b"x", name="copying")
        with pytest.raises(shardkeep.InDoubt, match="damaged"):
            saver.prune(["damaged", "whole"])
        assert len(list(saver.list(config("whole", "")))) == 1
