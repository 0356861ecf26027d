"""What is no run of a thread neither changes its ttl nor keeps it from expiring."""

import pytest
import shardkeep
from graph_parts import chain, id_of, new_thread
from langgraph.types import Command, interrupt
from rig import until
from shardkeep.langgraph import ShardkeepSaver


@pytest.fixture(scope="module")
def client():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        yield cluster.connect(timeout=60)


def worker(client, ttl):
    builder = chain(ask=lambda _: {"log": [*map(interrupt, "abc")]})
    return builder.compile(ShardkeepSaver(client, ttl=ttl))


def ttl_of(client, thread):
    return client.open(f"langgraph/{id_of(thread)}").options.ttl


def test_the_end_of_an_earlier_stream_does_not_bring_its_ttl_back(client):
    stream = worker(client, 1000).stream({"log": []}, thread := new_thread())
    next(stream)
    lasting = worker(client, None)
    until(lambda: lasting.get_state(thread).interrupts)
    lasting.invoke(Command(resume="A"), thread)
    list(stream)
    assert ttl_of(client, thread) is None


def test_a_prune_with_nothing_to_erase_does_not_take_the_thread_over(client):
    """That would count as a use."""
    worker(client, 1000).invoke({"log": []}, thread := new_thread())
    ShardkeepSaver(client).prune([id_of(thread)])
    owner = client.resume(f"langgraph/{id_of(thread)}")
    ShardkeepSaver(client).prune([id_of(thread)])
    owner.refresh()  # It has not been fenced.
