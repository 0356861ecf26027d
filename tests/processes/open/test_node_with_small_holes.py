"""A node serves nobody for seconds, because it walks its whole index for each fragment of a batch.

The cluster has two million small blocks. Some sessions have filled the rest side by side, and half
of them are deleted, which leaves small holes. A client then appends blocks of 1,000 bytes. Each
finds no hole that fits, so `Store::pack` calls `records_within`, which visits every record of the
node. A batch has up to 256 fragments and is served in one event. No node has failed, and the
cluster has room. In the control the new blocks fit the holes.
"""

import asyncio
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
import shardkeep.aio
from rig import Site

HOLE_BYTES = 250


async def fill_side_by_side(site, names):
    async def fill(client, name):
        session = await client.create(name)
        with contextlib.suppress(shardkeep.Full):
            while True:
                await session.extend(bytes(2 * HOLE_BYTES), block_bytes=HOLE_BYTES, critical=True)

    async with shardkeep.aio.connect(site.seeds) as client:
        await asyncio.gather(*(fill(client, name) for name in names))


@pytest.mark.parametrize("size", [1000, HOLE_BYTES], ids=["larger_than_the_holes", "control"])
@pytest.mark.known_bug("H3035", "assert slowest < 1")
@pytest.mark.takes(120)
def test_other_sessions_are_served_beside_appends(size):
    with Site(3, memory="440MiB") as site:
        client = site.connect(30)
        with client.create("bystander") as session:
            session.append(b"state", critical=True)
        with client.create("long") as session:
            for _ in range(20):
                session.extend(bytes(800_000), block_bytes=8, critical=True)
        names = [f"s{i}" for i in range(32)]
        asyncio.run(fill_side_by_side(site, names))
        for name in names[::2]:
            client.delete(name)
        time.sleep(8)

        bystander, stop = site.connect(30).resume("bystander"), threading.Event()

        def watch():
            slowest = 0
            while not stop.wait(0.01):
                began = time.time()
                assert bystander.read(0) == b"state"
                slowest = max(slowest, time.time() - began)
            return slowest

        with ThreadPoolExecutor(1) as pool, client.create("new") as session:
            watcher, began = pool.submit(watch), time.time()
            try:
                while len(session) < 14_000 and time.time() - began < 30:
                    session.extend(bytes(1024 * size), block_bytes=size, critical=True)
            finally:
                stop.set()
            slowest = watcher.result()
        print(f"The slowest read took {slowest:.2f} s.")
        assert slowest < 1
