import asyncio
import ctypes
import mmap
import os
import re
from pathlib import Path

import faults
import pytest
import shardkeep
from shardkeep import aio


def blocking(cluster, name, buffer, **options):
    with cluster.connect() as client:
        return client.resume(name).restore(buffer, **options)


def asynchronous(cluster, name, buffer, **options):
    async def main():
        async with aio.connect(cluster.seeds) as client, client.resume(name) as session:
            return await session.restore(buffer, **options)

    return asyncio.run(main())


@pytest.mark.parametrize("restore", [blocking, asynchronous])
def test_each_block_is_in_its_place_when_it_is_reported(cluster, session, restore):
    data = os.urandom(3_000_005)
    session.append(b"before")
    session.extend(data, block_bytes=1000)
    session.append(b"")
    end = session.append(b"after")
    buffer, arrived = bytearray(b"?" * (len(data) + 1)), {}

    def on_block(index, start, stop):
        arrived[index] = buffer[start:stop]

    assert restore(cluster, session.name, buffer, first=1, end=end, on_block=on_block) == len(data)
    assert list(arrived) == list(range(1, end))
    assert b"".join(arrived.values()) + b"?" == buffer == data + b"?"


def test_a_lost_block_ends_it_and_leaves_nothing_behind_the_blocks_before(own_cluster):
    blocks = [os.urandom(1 << 20) for _ in range(4)]
    session = own_cluster.connect(timeout=120).create("s")
    session.append_batch(blocks)
    faults.lose(own_cluster, blocks[2])
    buffer, arrived = bytearray(4 << 20), []
    with pytest.raises(shardkeep.Lost) as raised:
        session.restore(buffer, on_block=lambda index, *_: arrived.append(index))
    assert (arrived, raised.value.blocks) == ([0, 1], [2])
    assert buffer == blocks[0] + blocks[1] + bytes(2 << 20)


@pytest.mark.parametrize("restore", [blocking, asynchronous])
def test_an_exception_from_on_block_ends_it_and_gives_the_buffer_back(cluster, session, restore):
    session.extend(b"x" * 2_000_000, block_bytes=1000)
    buffer = bytearray(2_000_000)
    with pytest.raises(ZeroDivisionError):
        restore(cluster, session.name, buffer, on_block=lambda *_: 1 / 0)
    buffer.clear()


def test_a_cancelled_restore_fills_no_buffer_later(own_cluster, paused):
    async def main():
        session = await aio.connect(own_cluster.seeds, timeout=120).create("s")
        await session.append(b"data")
        buffer = bytearray(4)
        with paused(), pytest.raises(TimeoutError):
            await asyncio.wait_for(session.restore(buffer), 0.2)
        buffer[:] = b"mine"
        assert await session.read(0) == b"data" and buffer == b"mine"

    asyncio.run(main())


CHANGES = {
    "grown": lambda session: session.write(1, b"long"),
    "shrunk": lambda session: session.write(1, b"s"),
    "truncated": lambda session: session.truncate(1),
}


@pytest.mark.parametrize("change", CHANGES)
def test_blocks_are_never_laid_out_by_sizes_that_have_changed(client, session, change):
    session.extend(b"aabbcc", block_bytes=2)
    reader, buffer = client.open(session.name), bytearray(10)
    CHANGES[change](session)
    assert buffer[: reader.restore(buffer)] == b"".join(block for _, block in session.blocks())


def test_a_wrong_range_or_a_small_buffer_is_refused(session):
    assert session.restore(bytearray()) == 0
    session.extend(b"abc", block_bytes=1)
    with pytest.raises(shardkeep.Invalid, match="have 3 bytes"):
        session.restore(bytearray(2))
    with pytest.raises(shardkeep.NotFound):
        session.restore(bytearray(9), end=4)
    with pytest.raises(shardkeep.Invalid, match="beyond the end"):
        session.restore(bytearray(9), first=4)


def asks_for_huge_pages(buffer, offset):
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer, offset))
    mappings = re.findall(
        r"^(\w+)-(\w+) .*?^VmFlags:(.*?)$",
        Path("/proc/self/smaps").read_text(),
        re.MULTILINE | re.DOTALL,
    )
    return any(int(a, 16) <= address < int(b, 16) and " hg" in flags for a, b, flags in mappings)


@pytest.mark.skipif(
    not Path("/sys/kernel/mm/transparent_hugepage").exists(), reason="the kernel has no huge pages"
)
@pytest.mark.parametrize("is_batch", [False, True])
@pytest.mark.parametrize("is_fresh", [False, True])
def test_a_read_leaves_the_flags_of_the_callers_mapping_alone(session, is_batch, is_fresh):
    mib = 1 << 20
    data = os.urandom(6 * mib)
    session.extend(data, block_bytes=mib)
    buffer = mmap.mmap(-1, 12 * mib, mmap.MAP_PRIVATE)
    if not is_fresh:
        buffer.write(bytes(len(buffer)))
    if is_batch:
        session.read_batch(range(6), [memoryview(buffer)[i * mib :][:mib] for i in range(6)])
    else:
        session.restore(buffer)
    assert buffer[: len(data)] == data
    assert not asks_for_huge_pages(buffer, 3 * mib)
    assert not asks_for_huge_pages(buffer, len(data))
