"""A thread's history is in the order in which it was stored, whatever the workers' clocks say."""

import itertools
from unittest import mock

import pytest
import shardkeep
from graph_parts import chain, id_of, new_thread
from langgraph.checkpoint.base import id as checkpoint_ids
from shardkeep.langgraph import ShardkeepSaver


@pytest.fixture(scope="module")
def client():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        yield cluster.connect(timeout=60)


@pytest.fixture(params=["sync", "async", "exit"])
def chat(request, client):
    """Four turns, each on a worker whose clock is behind the last one's."""
    thread, inner = new_thread(), chain(inner=lambda _: None).compile()
    builder = chain(step=lambda _: inner.invoke({"log": []}))
    graph = builder.compile(ShardkeepSaver(client, prefix=id_of(thread)))
    for turn in range(4):
        with mock.patch.object(checkpoint_ids, "_last_v6_timestamp", 2**60 - (turn + 1) * 10**9):
            config = thread | {"metadata": {"run_id": str(turn)}}
            graph.invoke({"log": [turn]}, config, durability=request.param)
    return graph, thread


def runs_in(listing):
    return "".join(run for run, _ in itertools.groupby(it.metadata["run_id"] for it in listing))


def test_the_history_begins_with_the_latest_checkpoint(chat):
    graph, thread = chat
    assert runs_in(graph.get_state_history(thread)) == "3210"
    assert runs_in(graph.checkpointer.list(thread)) == "3210"
    (newest,) = graph.get_state_history(thread, limit=1)
    assert graph.invoke({"log": [4]}, newest.config)["log"] == [0, 1, 2, 3, 4]


def test_pages_follow_each_other(chat):
    graph, thread = chat
    pages = list(graph.checkpointer.list(thread, limit=1))
    while page := list(graph.checkpointer.list(thread, before=pages[-1].config, limit=2)):
        pages += page
    assert pages == list(graph.checkpointer.list(thread)) and runs_in(pages) == "3210"


def test_a_page_may_follow_a_checkpoint_that_has_been_deleted(chat):
    graph, thread = chat
    (last_seen,) = graph.get_state_history(thread, filter={"run_id": "2"}, limit=1)
    graph.checkpointer.delete_for_runs(["2"])
    assert runs_in(graph.get_state_history(thread, before=last_seen.config)) == "10"
