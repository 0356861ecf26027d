"""If `delete_for_runs` or `prune` ends in doubt, "repeating the call finishes the work"."""

import itertools
from typing import TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
from langgraph.types import Command, interrupt
from shardkeep.langgraph import ShardkeepSaver


class State(TypedDict):
    text: str


@pytest.mark.parametrize("case", ["cut short", "control"])
@pytest.mark.parametrize(
    "call, size",
    [("delete_for_runs", 60_000), ("delete_for_runs", 5_000_000), ("prune", 5_000_000)],
)
def test_a_repeated_erasure_leaves_none_of_the_bytes(call, size, case, monkeypatch):
    """Another client takes the session over before the call's second write, its third, and so on."""
    write, writes_left = shardkeep.Session.write, -1

    def overtaken_write(session, *arguments, **options):
        nonlocal writes_left
        writes_left -= 1
        if writes_left == -1 and case != "control":
            client.resume(session.name).close()
        return write(session, *arguments, **options)

    def turn(run, text):
        config = {"configurable": {"thread_id": "t"}, "metadata": {"run_id": run}}
        graph.invoke({"text": text}, config, durability="exit")

    def erase():
        saver.prune(["t"]) if call == "prune" else saver.delete_for_runs(["second"])

    monkeypatch.setattr(shardkeep.Session, "write", overtaken_write)
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        client, kept = cluster.connect(), {}
        saver = ShardkeepSaver(client)
        builder = StateGraph(State).add_node("step", lambda _: {}).add_edge(START, "step")
        graph = builder.compile(checkpointer=saver)
        for moment in itertools.count(1):
            writes_left = -1
            turn("first", "")
            turn("second", "SECRET" * (size // 6))
            turn("third", "")
            writes_left, was_cut = moment, False
            try:
                erase()
            except shardkeep.InDoubt:
                was_cut = True
                erase()
            blocks = client.open("langgraph/t").blocks()
            if left := sum(len(data) for _, data in blocks if b"SECRET" in bytes(data)):
                kept[moment] = left
            saver.delete_thread("t")
            if not was_cut:
                break
        assert kept == {}


def test_a_repeated_erasure_leaves_what_a_single_one_does(monkeypatch):
    """The answer's run has written on the last checkpoint of the run that is deleted."""
    write, writes_left, left = shardkeep.Session.write, -1, []

    def overtaken_write(session, *arguments, **options):
        nonlocal writes_left
        writes_left -= 1
        if writes_left == -1:
            client.resume(session.name).close()
        return write(session, *arguments, **options)

    monkeypatch.setattr(shardkeep.Session, "write", overtaken_write)
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        client = cluster.connect()
        saver = ShardkeepSaver(client)
        builder = StateGraph(State).add_node("ask", lambda _: {"text": interrupt("?")})
        graph = builder.add_edge(START, "ask").compile(checkpointer=saver)
        for moment in itertools.count(1):
            writes_left = -1
            for run, given in (("asks", {"text": ""}), ("answers", Command(resume="yes"))):
                config = {"configurable": {"thread_id": "t"}, "metadata": {"run_id": run}}
                graph.invoke(given, config, durability="sync")
            writes_left, was_cut = moment, False
            try:
                saver.delete_for_runs(["asks"])
            except shardkeep.InDoubt:
                was_cut = True
                saver.delete_for_runs(["asks"])
            assert graph.get_state(config).values == {"text": "yes"}
            left.append(sum(block.size > 0 for block in client.open("langgraph/t").list()))
            saver.delete_thread("t")
            if not was_cut:
                break
        assert set(left) == {1}


def test_a_write_that_came_after_a_prune_does_not_look_like_half_an_erasure():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        client, config = cluster.connect(), {"configurable": {"thread_id": "t"}}
        saver = ShardkeepSaver(client)
        builder = StateGraph(State).add_node("step", lambda _: {}).add_edge(START, "step")
        builder.compile(checkpointer=saver).invoke({"text": ""}, config, durability="sync")
        pruned = saver.get_tuple(config).parent_config
        saver.prune(["t"])
        saver.put_writes(pruned, [("text", "late")], "task")
        owner = client.resume("langgraph/t")
        ShardkeepSaver(client).delete_for_runs(["another"])
        owner.refresh()  # It has not been fenced.
