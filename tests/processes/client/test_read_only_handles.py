"""What a read-only handle answers on a healthy cluster."""

import threading
import time

import pytest
import shardkeep
from rig import Rig, Site


@pytest.fixture(scope="module")
def client():
    with Rig(24100) as rig, rig.connect() as client:
        yield client


def while_a_reader_follows_its_writer(client, name, look):
    """One thread appends, one refreshes a read-only handle, and this one calls `look` on that
    handle."""
    owner = client.create(name)
    owner.append(b"x" * 100, name="block 0")
    reader, until = client.open(name), time.time() + 3

    def write():
        while time.time() < until:
            owner.append(b"x" * 100, name=f"block {len(owner)}")
            time.sleep(0.01)

    def follow():
        while time.time() < until:
            reader.read(0)  # Every read brings the handle up to date.

    threads = [threading.Thread(target=work) for work in (write, follow)]
    for thread in threads:
        thread.start()
    try:
        while time.time() < until:
            look(reader)
    finally:
        for thread in threads:
            thread.join()


def test_find_does_not_say_lost_while_another_thread_reads(client):
    def look(reader):
        with pytest.raises(shardkeep.NotFound):
            reader.find("no such name")

    while_a_reader_follows_its_writer(client, "find", look)


def test_list_shows_no_block_that_was_never_written_while_another_thread_reads(client):
    def look(reader):
        last = reader.list()[-1]
        assert (last.size, last.name) == (100, f"block {last.index}")

    while_a_reader_follows_its_writer(client, "list", look)


def test_restore_on_a_read_only_handle_gives_all_that_was_acknowledged(client):
    owner = client.create("restore")
    owner.extend(b"a" * 2000, block_bytes=1000)
    reader = client.open("restore")
    owner.truncate(0)
    owner.extend(b"b" * 5000, block_bytes=1000)
    buffer = bytearray(10_000)
    assert buffer[: reader.restore(buffer)] == b"b" * 5000  # It returns 2000 bytes of "b".


def test_restore_on_a_read_only_handle_finds_a_block_that_read_finds(client):
    owner = client.create("range")
    reader = client.open("range")
    owner.append(b"new")
    assert reader.restore(bytearray(3), first=0, end=1) == 3  # It raises NotFound.


# A read-only handle "sees the latest writes", and `blocks` does.
def test_restore_on_a_read_only_handle_has_every_acknowledged_block():
    with Site(racks=3) as site, site.connect() as client:
        owner = client.create("s")
        owner.append(b"old")
        reader, buffer = client.open("s"), bytearray(16)
        owner.append(b"new")
        assert buffer[: reader.restore(buffer)] == b"oldnew"


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=14) as cluster:
        yield cluster


@pytest.mark.parametrize("how", ["restore", "blocks"], ids=["restore", "control"])
def test_a_reader_restores_every_block_that_was_acknowledged_before_it_began(cluster, how):
    """`restore` lays the buffer out from the handle's old view, and then reports success."""
    client = cluster.connect()
    owner = client.create(how)
    owner.extend(b"1" * 4000, block_bytes=1000)
    reader = client.open(how)
    owner.truncate(0)
    owner.extend(latest := b"2" * 8000, block_bytes=1000)

    if how == "blocks":
        assert b"".join(block for _, block in reader.blocks()) == latest
        return
    buffer = bytearray(len(latest))
    try:
        size = reader.restore(buffer)
    except shardkeep.Unavailable:  # "Try again" is honest too.
        size = reader.restore(buffer)
    assert size == len(latest) and buffer == latest
