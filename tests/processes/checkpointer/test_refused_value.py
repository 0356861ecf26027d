"""What a LangGraph saver has failed to store takes no memory."""

import threading
import time
from contextlib import suppress
from typing import TypedDict

import pytest
import shardkeep
from langgraph.graph import START, StateGraph
from rig import Site, until
from shardkeep.langgraph import ShardkeepSaver


class State(TypedDict):
    text: bytes
    more: object


def graph_on(site):
    saver = ShardkeepSaver(site.connect())
    return StateGraph(State).add_node("a", lambda _: {}).add_edge(START, "a").compile(saver)


def turn(graph, thread, size):
    try:
        graph.invoke(
            {"text": bytes(size)}, {"configurable": {"thread_id": thread}}, durability="sync"
        )
        return "ok"
    except shardkeep.Error as error:
        return type(error).__name__


@pytest.mark.takes(45)
@pytest.mark.parametrize("is_used_again", [False, True], ids=["left alone", "control used again"])
def test_a_refused_value_does_not_keep_the_cluster_full(is_used_again):
    with Site(racks=3, memory="32MiB") as site:
        graph = graph_on(site)
        assert turn(graph, "greedy", 10) == "ok"
        assert turn(graph, "greedy", 64 << 20) == "Full"
        if is_used_again:
            assert turn(graph, "greedy", 10) == "ok"
        time.sleep(40)
        assert turn(graph, "other", 3 << 20) == "ok"


@pytest.mark.parametrize("more", [bytes(64 << 20), object()], ids=["too large", "unserialisable"])
def test_what_came_with_a_refused_value_does_not_keep_the_cluster_full(more):
    is_written = threading.Event()

    class Ordered(ShardkeepSaver):
        """The last task's writes come before their checkpoint, as they may."""

        def put(self, config, checkpoint, metadata, versions):
            if metadata["step"] == 0:
                checkpoint["channel_values"] = {"text": bytes(1 << 20), "more": more}
                checkpoint["channel_versions"] = versions = {"text": "1", "more": "1"}
                assert is_written.wait(60)
            return super().put(config, checkpoint, metadata, versions)

        def put_writes(self, config, writes, *arguments):
            super().put_writes(config, writes, *arguments)
            if writes[0][0] == "more":
                is_written.set()

    with Site(racks=3, memory="32MiB") as site:
        size = (1 << 20) * isinstance(more, bytes)
        builder = StateGraph(State).add_node("a", lambda _: {"more": bytes(size)})
        graph = builder.add_edge(START, "a").compile(Ordered(client := site.connect()))
        with pytest.raises(shardkeep.Full if size else TypeError):
            graph.invoke({"text": b""}, {"configurable": {"thread_id": "t"}})
        assert sum(block.size for block in client.open("langgraph/t").list()) < 10_000


def fill_up(session):
    for size in (2 << 20, 64 << 10, 1 << 10):
        with suppress(shardkeep.Full):
            while True:
                session.append(bytes(size), critical=True)


@pytest.mark.parametrize("racks", [3, 14])
def test_a_prune_makes_room_in_a_full_cluster(racks):
    with Site(racks=racks, memory="32MiB") as site:
        graph = graph_on(site)
        for size in (2 << 20, 2 << 20, 2 << 20, 10):
            assert turn(graph, "t", size) == "ok"
        ballast = site.connect().create("ballast")
        fill_up(ballast)
        # Fragments are freed in the background, and room on one more node may be all that it needs.
        if (outcome := turn(graph, "t", 1 << 20)) == "ok":
            site.settle()
            fill_up(ballast)
            outcome = turn(graph, "t", 1 << 20)
        assert outcome == "Full"
        graph_on(site).checkpointer.prune(["t"])
        until(lambda: turn(graph, "t", 100_000) == "ok")
