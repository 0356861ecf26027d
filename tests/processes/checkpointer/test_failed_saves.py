"""A run whose save is refused raises, and leaves nothing that keeps the cluster full."""

import asyncio
from typing import Annotated, TypedDict

import pytest
import shardkeep
from graph_parts import chain, id_of, new_thread
from langgraph.channels import DeltaChannel
from langgraph.types import Command, interrupt
from rig import Site
from shardkeep.langgraph import ShardkeepSaver

TOO_LARGE = 64 << 20


class Inner(TypedDict):
    page: bytes
    drafts: Annotated[list, DeltaChannel(lambda old, writes: [*old, *writes])]


@pytest.fixture
def client():
    with Site(racks=3) as site:
        yield site.connect(60)


@pytest.mark.parametrize("durability", ["async", "exit"])
@pytest.mark.parametrize("channel", ["page", "drafts"])
@pytest.mark.parametrize("end", ["question", "breakpoint", "hand-off"])
def test_a_run_raises_however_the_subgraph_ends_whose_save_has_failed(
    client, end, channel, durability
):
    has_failed = asyncio.Event()

    class InTheWorstOrder(ShardkeepSaver):
        """An earlier checkpoint is stored after the failure."""

        async def aput(self, config, *more):
            if durability == "async" and config["configurable"]["checkpoint_ns"]:
                await has_failed.wait()
            return await super().aput(config, *more)

        async def aput_writes(self, config, writes, task_id, task_path=""):
            try:
                await super().aput_writes(config, writes, task_id, task_path)
            except shardkeep.Error:
                has_failed.set()
                raise

    def last(_):
        return interrupt("?") if end == "question" else Command(graph=Command.PARENT, goto="reply")

    drafts = []
    agent = chain(Inner, write=lambda _: drafts.append(1) or {channel: bytes(TOO_LARGE)}, last=last)
    agent = agent.compile(True, interrupt_before=["last"] * (end == "breakpoint"))
    graph = chain(agent=agent, reply=lambda _: None).compile(InTheWorstOrder(client))
    thread = new_thread()
    with pytest.raises((shardkeep.Full, shardkeep.Unavailable), match="is full"):
        asyncio.run(graph.ainvoke({"log": []}, thread, durability=durability))
        if (end, durability) == ("breakpoint", "async"):  # LangGraph drops the error there.
            graph.invoke(None, thread)
    assert len(drafts) == 1
    assert chain(other=lambda _: None).compile(graph.checkpointer).invoke({"log": []}, thread)


def test_a_run_whose_only_checkpoint_is_refused_leaves_no_writes(client):
    graph = chain(Inner, step=lambda _: None).compile(ShardkeepSaver(client))
    graph.invoke({"drafts": b"kept"}, thread := new_thread())
    with pytest.raises(shardkeep.Full):
        graph.invoke(
            {"drafts": bytes(1 << 20), "page": bytes(TOO_LARGE)}, thread, durability="exit"
        )
    assert sum(it.size for it in client.open(f"langgraph/{id_of(thread)}").list()) < 1 << 20
    assert graph.get_state(thread).values == {"drafts": [b"kept"]}


def test_a_stream_that_a_full_cluster_refuses_takes_nothing_of_its_reserve(client, monkeypatch):
    """A full cluster still takes some empty blocks, and `prune` needs those."""
    append = shardkeep.Session.append

    def as_if_full(session, data, **options):
        if len(data):
            raise shardkeep.Full("the cluster is full")
        return append(session, data, **options)

    graph = chain(step=lambda _: None).compile(ShardkeepSaver(client))
    list(graph.stream({"log": []}, thread := new_thread()))
    before = len(client.open(name := f"langgraph/{id_of(thread)}"))
    monkeypatch.setattr(shardkeep.Session, "append", as_if_full)
    with pytest.raises(shardkeep.Full):
        list(graph.stream({"log": []}, thread))
    assert len(client.open(name)) == before
