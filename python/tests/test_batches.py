import asyncio
import mmap

import numpy
import pytest
import shardkeep
from shardkeep import aio


def kinds(results):
    return [type(result) for result in results]


def test_the_rows_of_an_array_are_appended_and_read_in_place(client, session):
    rows = numpy.random.default_rng(1).random((5, 1000))
    names = ["a", None, "c", "d", "e"]
    assert session.append_batch(rows, names=names, critical=True) == [0, 1, 2, 3, 4]
    copy = numpy.zeros((2, 1000))
    read = client.resume(session.name).read_batch([4, 1], copy)
    assert read == [(4, 8000, True, "e"), (1, 8000, True, "")]
    assert (copy == rows[[4, 1]]).all()


def test_a_batch_raises_its_first_error_which_has_the_other_results(session):
    with pytest.raises(shardkeep.Exists) as raised:
        session.append_batch([b"1", b"2", b"3"], names=["a", "a", "b"])
    assert kinds(raised.value.results) == [int, shardkeep.Exists, shardkeep.Unavailable]
    with pytest.raises(shardkeep.NotFound) as raised:
        session.read_batch([0, 1], [bytearray(1), bytearray(1)])
    assert kinds(raised.value.results) == [shardkeep.BlockInfo, shardkeep.NotFound]


def test_errors_are_returned_block_by_block_on_request(session):
    appended = session.append_batch([b"1", b"2", b"3"], names=["a", "a", "b"], return_errors=True)
    assert kinds(appended) == [int, shardkeep.Exists, shardkeep.Unavailable]
    buffers = [bytearray(b"?"), bytearray(b"?")]
    read = session.read_batch([1, 0], buffers, return_errors=True)
    assert kinds(read) == [shardkeep.NotFound, shardkeep.BlockInfo]
    assert buffers == [b"\0", b"1"]
    buffers[1] += b"it can be resized, so it was given back"


@pytest.mark.parametrize(
    ("call", "error"),
    [
        (lambda session: session.append_batch([b"1", b"2"], names=["a"]), shardkeep.Invalid),
        (lambda session: session.append_batch([b"1", b"2"], names="ab"), TypeError),
        (lambda session: session.append_batch([b"1", "text"]), TypeError),
        (lambda session: session.append_batch(b"one block"), TypeError),
        (lambda session: session.read_batch([0, 1], [bytearray(1)]), shardkeep.Invalid),
        (lambda session: session.read_batch([0], [b"read-only"]), shardkeep.Invalid),
        (lambda session: session.read_batch([-1], [bytearray(1)]), shardkeep.Invalid),
    ],
)
def test_a_malformed_batch_raises_and_does_nothing(session, call, error):
    with pytest.raises(error):
        call(session)
    assert session.append(b"first") == 0


def test_a_failed_batch_takes_the_rest_of_its_gather_with_it(cluster, name):
    async def main():
        async with aio.connect(cluster.seeds) as client, client.create(name) as session:
            batch, behind = await asyncio.gather(
                session.append_batch([b"1", b"2"], names=["a", "a"]),
                session.append(b"3"),
                return_exceptions=True,
            )
            assert kinds([*batch.results, behind]) == [int, shardkeep.Exists, shardkeep.Unavailable]
            assert await session.append_batch([b"4"]) == [1]
            buffer = bytearray(1)
            assert await session.read_batch([1], [buffer]) == [(1, 1, False, "")]
            assert buffer == b"4"

    asyncio.run(main())


def test_one_value_is_never_taken_for_a_list_of_its_parts(session, cluster):
    session.append_batch([b"a", b"b"])
    for one in ("ab", "", b"", bytearray(2), mmap.mmap(-1, 2), numpy.zeros(3)):
        with pytest.raises(TypeError, match="buffers must be a list"):
            session.append_batch(one)
    with pytest.raises(TypeError, match="indexes must be a list"):
        session.read_batch(b"\0\1", [bytearray(1), bytearray(1)])
    with pytest.raises(TypeError, match="racks must be a list"):
        cluster.kill_racks(cluster.racks[0])
    assert len(session) == 2
    assert session.append_batch(numpy.array([b"cd", b"ef"])) == [2, 3]
    assert len(session.read_batch(numpy.arange(2), numpy.zeros((2, 1)))) == 2
