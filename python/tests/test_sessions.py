import array
import gc
import mmap
import os
import pickle
import time
import tracemalloc
from concurrent.futures import ThreadPoolExecutor

import numpy
import pytest
import shardkeep

MIB = 1 << 20


def test_a_resumer_sees_every_change_and_fences_the_old_owner(client, name):
    old = client.create(name, critical_first=1, critical_last=1)
    assert [old.append(b"%d" % i) for i in range(3)] == [0, 1, 2]
    old.append(b"3", critical=True, name="plan")
    old.append(b"4", critical=True)
    old.append(b"")
    old.append(b"6")
    old.write(1, b"one")
    old.demote(4)
    old.truncate(6)

    with client.resume(name) as new:
        assert list(new.blocks()) == list(enumerate([b"0", b"one", b"2", b"3", b"4", b""]))
        assert [index for index, _ in new.critical_blocks()] == [0, 3, 5]
        assert [index for index, _ in new.bulk_blocks()] == [1, 2, 4]
        assert (len(new), new.name, new.find("plan"), new.read(1)) == (6, name, 3, b"one")
        assert new.info(3) == new.list()[3] == (3, 1, True, "plan")
    with pytest.raises(shardkeep.Fenced):
        old.append(b"late")


def test_only_an_owner_awaits_the_protection_of_its_window(client, name):
    with client.create(name, critical_last=1) as owner:
        owner.append_batch([b"0", b"1"])
        owner.truncate(1)
        owner.await_protection()
        with client.open(name) as reader, pytest.raises(shardkeep.Invalid, match="read-only"):
            reader.await_protection()
        client.resume(name).close()
        with pytest.raises(shardkeep.Fenced):
            owner.refresh()
        with pytest.raises(shardkeep.Fenced):
            owner.await_protection()


def test_a_read_only_handle_follows_the_owner_and_cannot_write(client, session):
    reader = client.open(session.name)
    session.append(b"news")
    reader.refresh()
    assert len(reader) == 1
    with pytest.raises(shardkeep.Invalid, match="read-only"):
        reader.append(b"no")
    assert session.append(b"still the owner") == 1


def test_a_read_is_right_although_the_size_has_changed_behind_the_handle(client, session):
    reader = client.open(session.name)
    session.append(b"new")
    assert reader.read(0) == b"new"
    for data in (b"longer", b"less", b"", b"x", b"y"):
        session.write(0, data)
        assert reader.read(0) == data


def test_sessions_are_listed_and_deleted(client, name):
    for suffix in "bäa":
        client.create(name + suffix).close()
    with pytest.raises(shardkeep.Exists):
        client.create(name + "a")
    client.delete(name + "b")
    assert client.sessions(prefix=name) == [name + "a", name + "ä"]
    with pytest.raises(shardkeep.NotFound):
        client.resume(name + "b")


@pytest.mark.parametrize(
    "make",
    [
        bytearray,
        memoryview,
        lambda data: array.array("I", data),
        lambda data: numpy.frombuffer(data, dtype=numpy.float16).reshape(4, -1),
        lambda data: numpy.frombuffer(data, dtype=[("Open", "f8")]),
    ],
)
def test_any_contiguous_buffer_can_be_written(session, make):
    data = os.urandom(4096)
    assert session.read(session.append(make(data))) == data


@pytest.mark.parametrize(
    "make",
    [bytearray, lambda size: numpy.empty((2, size // 8), "f4"), lambda size: mmap.mmap(-1, size)],
)
def test_any_writable_buffer_can_be_filled(session, make):
    data, buffer = os.urandom(4000), make(4096)
    assert session.read_into(session.append(data), buffer) == 4000
    assert bytes(buffer)[:4000] == data


def test_extend_splits_a_buffer_into_blocks(session):
    data = os.urandom(5 * MIB)
    session.append(b"")
    assert session.extend(data, name="big") == session.find("big") == 1
    assert [info.size for info in session.list()] == [0, 2 * MIB, 2 * MIB, MIB]
    assert b"".join(block for _, block in session.blocks(copy=False)) == data


def test_python_makes_no_copy_of_a_block(session):
    data = numpy.ones(2 * MIB, dtype=numpy.uint8)
    tracemalloc.start()
    session.read_into(session.append(data), data)
    session.view(0)
    list(session.blocks(copy=False))
    _, peak = tracemalloc.get_traced_memory()
    tracemalloc.stop()
    assert peak < MIB


def test_a_buffer_is_given_back_when_its_call_ends(session):
    data = bytearray(b"abc")
    session.append(data)
    data.extend(b"only possible if nobody holds it")


def test_a_view_outlives_its_client(cluster, name):
    data = os.urandom(MIB)
    with cluster.connect() as client, client.create(name) as session:
        view = session.view(session.append(data))
        session.read(session.append(os.urandom(MIB)))
    del client, session
    gc.collect()
    assert view.tobytes() == data


def test_threads_share_a_handle(session):
    blocks = [os.urandom(10_000) for _ in range(200)]
    with ThreadPoolExecutor(8) as pool:
        indexes = list(pool.map(session.append, blocks))
        assert list(pool.map(session.read, indexes)) == blocks


def test_a_session_goes_after_its_ttl_and_not_before(client, name):
    began = time.monotonic()
    client.create(name, ttl=2).close()
    while client.sessions(name):
        assert time.monotonic() < began + 120
        time.sleep(0.2)
    assert time.monotonic() - began >= 2


def test_a_full_cluster_refuses_and_keeps_what_it_has(own_cluster):
    session, data = own_cluster.connect().create("s"), os.urandom(2 * MIB)
    with pytest.raises(shardkeep.Full):
        for _ in range(1000):
            session.append(data)
    assert {block for _, block in session.blocks()} == {data}


def test_lost_blocks_are_named_or_skipped_and_critical_ones_survive(own_cluster):
    client = own_cluster.connect()
    names = [f"s{number}" for number in range(40)]  # Three racks hit a third of them.
    for name in names:
        with client.create(name) as session:
            session.append(b"a", critical=True)
            session.append(b"b")  # Not by demotion, which leaves the extra parity for a while.
            session.append(b"c", critical=True)
    own_cluster.kill_racks(own_cluster.racks[:3])

    with ThreadPoolExecutor(len(names)) as pool:
        found = list(pool.map(lambda n: dict(client.resume(n).blocks(skip_lost=True)), names))
    whole, damaged = {0: b"a", 1: b"b", 2: b"c"}, {0: b"a", 1: None, 2: b"c"}
    assert all(blocks in (whole, damaged) for blocks in found)
    blocks = client.resume(names[found.index(damaged)]).blocks()
    assert next(blocks) == (0, b"a")
    with pytest.raises(shardkeep.LostForNow) as lost:
        next(blocks)
    assert lost.value.blocks == pickle.loads(pickle.dumps(lost.value)).blocks == [1]


def test_a_long_session_is_whole_whatever_is_called_first_after_its_resume(cluster, client, name):
    blocks = 10_000  # More than two extents, so that a resume returns before it has listed them.
    with client.create(name, critical_first=1, critical_last=1) as old:
        old.extend(bytes(blocks // 2), block_bytes=1)
        middle = old.append(b"middle", name="middle", critical=True)
        old.extend(bytes(blocks // 2 - 1), block_bytes=1)

    def resumed():
        return cluster.connect().resume(name)  # A new client has not cached the headers.

    assert [index for index, _ in resumed().critical_blocks()] == [0, middle, blocks - 1]
    assert resumed().read(middle) == b"middle"
    assert resumed().find("middle") == middle
    assert sum(info.size for info in resumed().list()) == blocks + 5
    with pytest.raises(shardkeep.Exists):
        resumed().append(b"", name="middle")


def test_a_handle_shows_its_options_and_the_owner_changes_the_time_to_live(client, name):
    old = client.create(name, critical_first=1, critical_last=2, ttl=600, evictable=True)
    assert old.options == client.open(name).options == (1, 2, 600, True)
    old.set_ttl(None)
    new = client.resume(name)
    assert new.options == shardkeep.SessionOptions(1, 2, ttl=None, evictable=True)
    with pytest.raises(shardkeep.Fenced):
        old.set_ttl(1)
    with pytest.raises(shardkeep.Invalid, match="read-only"):
        client.open(name).set_ttl(1)
    with pytest.raises(shardkeep.Invalid, match="ttl"):
        new.set_ttl(-1)
    new.set_ttl(1.5)
    assert new.options.ttl == 1.5
    deadline = time.monotonic() + 120
    while client.sessions(name):
        assert time.monotonic() < deadline
        time.sleep(0.1)


def test_usage_is_told_by_session_and_lost_sessions_are_deleted_by_prefix(own_cluster, wipe):
    with own_cluster.connect() as client:
        for name in ("job/1", "job/2", "other"):
            client.create(name).append(bytes(100_000))
        usage = client.usage("job/", by="session")
        assert [part.name for part in usage.parts] == ["job/1", "job/2"]
        assert 250_000 < usage.bytes == sum(part.bytes for part in usage.parts)
        assert usage.quota_bytes is None and client.usage().parts == []
        with pytest.raises(shardkeep.Invalid):
            client.usage(by="rack")
    wipe()
    with own_cluster.connect() as client:
        client.create("job/3")
        assert client.delete_lost("job/") == (["job/1", "job/2"], {})
        assert client.sessions("job/") + client.sessions("other") == ["job/3", "other"]
