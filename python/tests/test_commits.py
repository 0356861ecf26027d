import asyncio
import mmap
import subprocess
import sys
import threading
import time
import warnings

import numpy
import pytest
import shardkeep
import shardkeep.aio

BEFORE = [b"zero", b"one", b"two"]


def blocks_of(session):
    return [block for _, block in session.blocks()]


@pytest.fixture
def filled(session):
    assert session.commit(appends=BEFORE, names=[None, "one", "two"]) == [0, 1, 2]
    return session


def test_a_commit_truncates_then_overwrites_then_appends(filled, client, name):
    rows = numpy.arange(4, dtype="u1").reshape(2, 2)
    indexes = filled.commit(
        truncate=2,
        writes={numpy.int64(1): b"new"},
        appends=rows,
        names=["two", None],
        critical=True,
    )
    assert indexes == [2, 3]
    with client.resume(name) as session:
        assert blocks_of(session) == [b"zero", b"new", b"\0\1", b"\2\3"]
        assert [(block.name, block.critical) for block in session.list()] == [
            ("", False),
            ("one", True),
            ("two", True),
            ("", True),
        ]


def test_an_empty_commit_changes_nothing_but_needs_the_owner(filled, client, name):
    assert filled.commit() == filled.commit(writes={}, appends=[], names=[]) == []
    with client.open(name) as reader, pytest.raises(shardkeep.Invalid, match="read-only"):
        reader.commit()
    with client.resume(name) as successor:
        assert blocks_of(successor) == BEFORE
    with pytest.raises(shardkeep.Fenced):
        filled.commit()


@pytest.mark.parametrize(
    ("changes", "error", "words"),
    [
        ({"truncate": 1, "writes": {1: b""}}, shardkeep.NotFound, "after the truncation"),
        ({"writes": {3: b""}}, shardkeep.NotFound, "no block 3"),
        ({"truncate": 4}, shardkeep.Invalid, "cannot truncate"),
        ({"truncate": -1}, shardkeep.Invalid, "truncate"),
        ({"truncate": 1.0}, TypeError, "truncate"),
        ({"writes": {-1: b""}}, shardkeep.Invalid, "index"),
        ({"writes": {"one": b""}}, TypeError, "index"),
        ({"writes": {0: "text"}}, TypeError, "data"),
        ({"writes": [b"a"]}, TypeError, "writes"),
        ({"appends": b"ab"}, TypeError, "appends"),
        ({"appends": 5}, TypeError, "appends"),
        ({"appends": {b"a": b"b"}}, TypeError, "appends"),
        ({"appends": [b"a", None]}, TypeError, "data"),
        ({"appends": [bytes(shardkeep.MAX_BLOCK_BYTES + 1)]}, shardkeep.Invalid, "at most"),
        ({"names": ["one"]}, shardkeep.Exists, "one"),
        ({"appends": [b"", b""], "names": ["x", "x"]}, shardkeep.Exists, "'x'"),
        ({"names": ["x", "y"]}, shardkeep.Invalid, "one name for each"),
        ({"names": "x"}, TypeError, "names"),
        ({"names": [1]}, TypeError, "name"),
        ({"names": ["x" * 256]}, shardkeep.Invalid, "at most 255"),
        ({"critical": 1}, TypeError, "critical"),
        ({"appends": [b""] * 16_384}, shardkeep.Invalid, "16384 changes"),
    ],
)
def test_bad_input_is_named_and_changes_nothing(filled, changes, error, words):
    with pytest.raises(error, match=words):
        filled.commit(**{"writes": {0: b"new"}, "appends": [b"more"]} | changes)
    assert blocks_of(filled) == BEFORE


def test_more_than_a_gibibyte_is_refused_without_the_cluster(own_cluster, paused):
    with own_cluster.connect() as client, client.create("s") as session, paused():
        largest = mmap.mmap(-1, shardkeep.MAX_BLOCK_BYTES)
        with pytest.raises(shardkeep.Invalid, match="1 GiB"):
            session.commit(appends=[largest] * 64 + [b"x"])


def test_a_commit_takes_as_many_changes_as_its_limit(filled):
    texts = [str(number) for number in range(16_383)]
    indexes = filled.commit(truncate=0, appends=map(str.encode, texts), names=texts)
    assert indexes == list(range(16_383))
    assert filled.read(filled.find("16382")) == b"16382"


def test_one_that_does_not_fit_is_full_and_leaves_room_for_the_next(own_cluster):
    with own_cluster.connect(timeout=120) as client, client.create("s") as session:
        session.commit(appends=BEFORE)
        with pytest.raises(shardkeep.Full):
            session.commit(truncate=0, appends=[bytes(2 << 20)] * 100)
        assert blocks_of(session) == BEFORE
        assert session.commit(appends=[bytes(2 << 20)]) == [3]


def test_one_that_brings_bulk_blocks_back_warns_if_repair_adds_no_parity(own_cluster):
    pause = [sys.executable, "-m", "shardkeep", "repair", "--pause", "--seeds", own_cluster.seeds]
    subprocess.run(pause, check=True, capture_output=True)
    deadline = time.monotonic() + 120
    with (
        own_cluster.connect() as client,
        client.create("s", critical_last=2) as session,
        warnings.catch_warnings(record=True) as said,
    ):
        warnings.simplefilter("always")
        while not said:  # The session's steward hears of the pause a little later.
            assert time.monotonic() < deadline
            session.commit(appends=[b"old"] * 8)
            session.commit(writes=dict.fromkeys(range(4), b"bulk"))
            assert not said
            assert session.commit(truncate=3, appends=[b"new"]) == [3]
    assert [each.category for each in said] == [shardkeep.UnprotectedWindow]


def test_a_reader_beside_a_busy_owner_sees_only_whole_commits(session, client, name):
    session.commit(appends=[bytes(50_000)] * 20)
    seen, stop = set(), threading.Event()

    def commit_on():
        number = 0
        while not stop.is_set():
            number += 1
            block = number.to_bytes(4) * 12_500
            session.commit(
                truncate=10, writes=dict.fromkeys(range(10), block), appends=[block] * 10
            )

    owner = threading.Thread(target=commit_on)
    owner.start()
    try:
        with client.open(name) as reader:
            while len(seen) < 10 and owner.is_alive():
                blocks = blocks_of(reader)
                assert blocks == blocks[:1] * 20
                seen.add(blocks[0])
    finally:
        stop.set()
        owner.join()
    assert len(seen) == 10


def test_a_commit_is_one_write_of_a_gather(cluster, name):
    async def run():
        async with shardkeep.aio.connect(cluster.seeds) as client, client.create(name) as session:
            outcomes = await asyncio.gather(
                session.append(b"a"),
                session.commit(writes={0: b"b"}, appends=[b"c"]),
                session.commit(appends=[b"d"], writes={2: b"e"}),
                session.commit(appends=[b"f"]),
                return_exceptions=True,
            )
            return outcomes, [block async for _, block in session.blocks()]

    outcomes, blocks = asyncio.run(run())
    assert outcomes[:2] == [0, [1]] and blocks == [b"b", b"c"]
    assert list(map(type, outcomes[2:])) == [shardkeep.NotFound, shardkeep.Unavailable]


def test_one_that_is_cancelled_before_it_is_stored_never_shows(own_cluster, paused):
    async def run():
        async with shardkeep.aio.connect(own_cluster.seeds) as client:
            session = await client.create("s")
            await session.commit(appends=BEFORE)
            with paused(), pytest.raises(TimeoutError):
                await asyncio.wait_for(session.commit(truncate=0, appends=[b"new"]), 0.2)
            return [block async for _, block in (await client.resume("s")).blocks()]

    assert asyncio.run(run()) == BEFORE
