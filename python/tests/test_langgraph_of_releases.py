"""Threads that earlier releases stored open whole, and go on as they did with those.

Each langgraph_of_*.json.gz has their blocks, and what the release then read and returned. To make
one, run this file with that release's package on PYTHONPATH, and "0_3" or the like as its argument.
"""

import base64
import gzip
import json
import operator
import sys
from contextlib import suppress
from pathlib import Path
from typing import Annotated, TypedDict
from unittest import mock

import pytest
import shardkeep
from langgraph.channels.delta import DeltaChannel
from langgraph.graph import START, StateGraph
from langgraph.types import Command, StateSnapshot, interrupt
from shardkeep.langgraph import ShardkeepSaver

THREAD = {"configurable": {"thread_id": "t"}}
RELEASES = "0_2", "0_3", "39d4699b"


def file_of(release):
    return Path(__file__).with_name(f"langgraph_of_{release}.json.gz")


def joined(old, batches):
    return [*(old or []), *(item for batch in batches for item in batch)]


class State(TypedDict):
    notes: Annotated[list, DeltaChannel(joined, snapshot_frequency=7)]
    seldom: Annotated[list, DeltaChannel(joined)]
    never: Annotated[list, DeltaChannel(joined)]
    answers: Annotated[list, operator.add]
    brief: str


class Memory(TypedDict):
    heard: Annotated[list, operator.add]


def agent(saver):
    """A subgraph that remembers asks twice, beside a task whose writes are pending meanwhile."""
    inner = StateGraph(Memory).add_node("ask", lambda _: {"heard": [*map(interrupt, "ab")]})
    inner = inner.add_edge(START, "ask").compile(checkpointer=True)
    builder = StateGraph(State).add_node("note", lambda it: {"notes": [len(it["notes"])]})
    builder.add_node("talk", lambda _: {"answers": ["".join(inner.invoke({"heard": []})["heard"])]})
    return builder.add_edge(START, "note").add_edge(START, "talk").compile(checkpointer=saver)


def turn(graph, run, answers="xy", durability="sync", config=THREAD, **given):
    config = config | {"metadata": {"run_id": run}}
    graph.invoke({"notes": [run], **given}, config, durability=durability)
    for answer in answers:
        graph.invoke(Command(resume=answer), config | THREAD, durability=durability)


def turns(graph, durability="sync"):
    turn(graph, "first", durability=durability, brief="large " * 400_000)
    turn(graph, "second", durability=durability, seldom=["once"])
    for run in ("third", "fourth", "fifth"):
        turn(graph, run, durability=durability)


def cut_short(method, calls, action):
    real, left = getattr(shardkeep.Session, method), iter(range(calls))

    def failing(*arguments, **options):
        if next(left, None) is None:
            raise KeyboardInterrupt
        return real(*arguments, **options)

    with mock.patch.object(shardkeep.Session, method, failing), suppress(KeyboardInterrupt):
        action()


def copied(graph):
    graph.checkpointer.copy_thread("t", "other")
    graph.checkpointer.delete_thread("t")
    graph.checkpointer.copy_thread("other", "t")


def old_state(graph):
    return [state for state in graph.get_state_history(THREAD) if not state.next][2].config


ENDINGS = {
    "finished": lambda graph: None,
    "asking": lambda graph: turn(graph, "last", ""),
    "half answered": lambda graph: turn(graph, "last", "x"),
    "stored at exit": lambda graph: [turn(graph, it, it, "exit") for it in ("xy", "x")],
    "updated": lambda graph: graph.update_state(THREAD, {"notes": ["edit"]}, "note"),
    "gone back": lambda graph: turn(graph, "last", config=old_state(graph)),
    "forked": lambda graph: graph.update_state(old_state(graph), None, "__copy__"),
    "copied": copied,
    "pruned": lambda graph: graph.checkpointer.prune(["t"]),
    "half pruned": lambda graph: cut_short("write", 9, lambda: graph.checkpointer.prune(["t"])),
    "without a run": lambda graph: graph.checkpointer.delete_for_runs(["fifth"]),
    "half written": lambda graph: cut_short(
        "append", 0, lambda: graph.update_state(THREAD, {"brief": "more " * 500_000}, "note")
    ),
}


def plain(value):
    if isinstance(value, StateSnapshot):
        tasks = [(it.name, it.result, [q.value for q in it.interrupts]) for it in value.tasks]
        return plain([value.values, value.next, tasks])
    if isinstance(value, dict):
        return {key: plain(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [plain(item) for item in value]
    text = str(getattr(value, "value", value))
    return text if len(text) < 100 else f"{len(text)} of {sorted(set(text))}"


def read_and_go_on(saver):
    graph = agent(saver)
    stored = list(saver.list(THREAD))
    seen = {
        "records": [[it.config, it.checkpoint, it.metadata, it.pending_writes] for it in stored]
    }
    seen["history"] = []
    for it in (it for it in stored if not it.config["configurable"]["checkpoint_ns"]):
        try:
            seen["history"].append(graph.get_state(it.config))
        except shardkeep.NotFound:
            seen["history"].append("its ancestors are pruned")
    seen["going on"] = []
    while graph.get_state(THREAD).interrupts:
        seen["going on"].append(graph.invoke(Command(resume="z"), THREAD))
    for step in (
        lambda: turn(graph, "next"),
        lambda: turn(graph, "mistake"),
        lambda: saver.delete_for_runs(["mistake"]),
        lambda: saver.prune(["t"]),
        lambda: turn(graph, "after"),
    ):
        step()
        seen["going on"].append(graph.get_state(THREAD))
    return plain(seen)


def put_back(client, name, release, ending):
    """Gives what the release has seen."""
    recorded = json.loads(gzip.decompress(file_of(release).read_bytes()))[ending]
    with client.create(name + "t") as session:
        for block_name, is_critical, data in recorded["blocks"]:
            session.append(base64.b64decode(data), critical=is_critical, name=block_name)
    return recorded["seen"]


@pytest.mark.parametrize("ending", ENDINGS)
@pytest.mark.parametrize("release", RELEASES)
def test_a_thread_of_a_release_opens_whole_and_goes_on(client, name, release, ending):
    seen = put_back(client, name, release, ending)
    assert read_and_go_on(ShardkeepSaver(client, prefix=name)) == seen


@pytest.mark.parametrize("release", RELEASES)
def test_deleting_its_older_runs_leaves_its_latest_state(client, name, release):
    put_back(client, name, release, "finished")
    graph = agent(ShardkeepSaver(client, prefix=name))
    before = graph.get_state(THREAD).values
    graph.checkpointer.delete_for_runs(["first", "second", "third", "fourth"])
    assert agent(ShardkeepSaver(client, prefix=name)).get_state(THREAD).values == before


def record(release):
    recorded = {}
    with shardkeep.LocalCluster(racks=9) as cluster, cluster.connect() as client:
        for ending, end in ENDINGS.items():
            graph = agent(ShardkeepSaver(client, prefix=ending))
            turns(graph)
            end(graph)
            session = client.open(ending + "t")
            blocks = [
                (info.name, info.critical, base64.b64encode(data).decode())
                for info, (_, data) in zip(session.list(), session.blocks())
            ]
            seen = read_and_go_on(ShardkeepSaver(client, prefix=ending))
            recorded[ending] = {"blocks": blocks, "seen": seen}
    file_of(release).write_bytes(gzip.compress(json.dumps(recorded).encode(), mtime=0))


if __name__ == "__main__":
    record(sys.argv[1])
