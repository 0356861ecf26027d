"""If `delete_for_runs` or `prune` ends in doubt, "repeating the call finishes the work"."""

import itertools
from typing import TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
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
