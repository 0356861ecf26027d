"""`delete_for_runs` and `prune` take many writes, and others may come between any two."""

import itertools
import operator
from typing import Annotated, TypedDict

import pytest
import shardkeep
from langgraph.channels import DeltaChannel
from langgraph.graph import START, StateGraph
from shardkeep.langgraph import ShardkeepSaver

THREAD = {"configurable": {"thread_id": "t"}}


def fold(state, writes):
    return list(state or []) + [item for write in writes for item in write]


class State(TypedDict):
    plain: Annotated[list, operator.add]
    delta: Annotated[list, DeltaChannel(fold)]


def both(word):
    return {"plain": [word], "delta": [word]}


def graph(saver):
    builder = StateGraph(State).add_node("step", lambda state: both("re " + state["plain"][-1]))
    return builder.add_edge(START, "step").compile(checkpointer=saver)


def take_turns(worker, runs, durability):
    return [
        worker.invoke(both(run), THREAD | {"metadata": {"run_id": run}}, durability=durability)
        for run in runs
    ]


@pytest.mark.parametrize("case", ["last run", "earlier run", "control with another run"])
def test_a_read_that_the_deletion_of_its_run_overtakes_gives_no_state(case):
    """The deletion comes after the reader's first look at the thread, then its second, and so on."""

    class Overtaken(ShardkeepSaver):
        looks = 0

        def get_tuple(self, config):
            found = super().get_tuple(config)
            self.looks += 1
            if self.looks == moment:
                worker.checkpointer.delete_for_runs(["none" if "control" in case else "second"])
            return found

    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        worker = graph(ShardkeepSaver(cluster.connect()))
        for moment in itertools.count(1):
            runs = ["first", "second", "third"][: 3 if case == "earlier run" else 2]
            latest = take_turns(worker, runs, "exit")[-1]
            reader = Overtaken(cluster.connect())
            try:
                assert graph(reader).get_state(THREAD).values == latest
            except shardkeep.NotFound:
                assert "control" not in case
            worker.checkpointer.delete_thread("t")
            if reader.looks < moment:
                break


@pytest.mark.parametrize("call", ["delete_for_runs", "prune"])
def test_an_erasure_that_is_cut_short_is_in_doubt_and_leaves_whole_checkpoints(call, monkeypatch):
    """Another client takes the session over before the call's first write, its second, and so on."""
    write, writes_left = shardkeep.Session.write, -1

    def overtaken_write(session, *arguments, **options):
        nonlocal writes_left
        writes_left -= 1
        if writes_left == -1:
            client.resume(session.name).close()
        return write(session, *arguments, **options)

    def erase():
        saver.prune(["t"]) if call == "prune" else saver.delete_for_runs(["second"])

    def history():
        return [state.values for state in graph(ShardkeepSaver(client)).get_state_history(THREAD)]

    monkeypatch.setattr(shardkeep.Session, "write", overtaken_write)
    with shardkeep.LocalCluster(racks=9, memory="32MiB") as cluster:
        client = cluster.connect()
        saver = ShardkeepSaver(client)
        for moment in itertools.count():
            writes_left = -1
            first, _ = take_turns(graph(saver), ["first", "second"], "sync")
            if call == "prune":  # A branch from the first step, which leaves the rest to be pruned.
                start = [*graph(saver).get_state_history(THREAD)][-1].config
                graph(saver).invoke(None, start, durability="sync")
            before, writes_left = history(), moment
            try:
                erase()
                break
            except shardkeep.Fenced:
                assert history() == before
            except shardkeep.InDoubt:
                assert all(state in before for state in history())
            erase()
            assert history()[0] == (before[0] if call == "prune" else first)
            saver.delete_thread("t")
        assert moment > 3
