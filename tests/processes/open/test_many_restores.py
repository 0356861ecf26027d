"""A `restore` gives one version of its session, whatever the owner writes meanwhile.

This is the planned drain of docs/guides/moving.md: a new server copies 300 sessions while the old
one goes on writing them. The nodes are healthy and have memory to spare. In the control, the same
client makes the same restores 30 at a time.
"""

import asyncio
import subprocess
import sys
from collections import Counter

import pytest
import rig
import shardkeep

SESSIONS, BLOCKS, BLOCK = 300, 4, 100_000
OLD_SERVER = f"""
import asyncio, shardkeep, sys

async def work(session):
    while True:
        await session.write({BLOCKS - 1}, b"the latest step")
        await asyncio.sleep(0.5)

async def main():
    client = shardkeep.aio.connect(sys.argv[1])
    sessions = await asyncio.gather(*(client.resume(f"s{{i}}") for i in range({SESSIONS})))
    print(flush=True)
    await asyncio.gather(*map(work, sessions))

asyncio.run(main())
"""


async def outcomes(site, at_once):
    async def restore(session, buffer):
        try:
            await session.restore(buffer)
            return "ok"
        except shardkeep.Error as error:
            return repr(error)

    async with shardkeep.aio.connect(site.seeds) as client:
        sessions = await asyncio.gather(*(client.open(f"s{i}") for i in range(SESSIONS)))
        buffers, seen = [bytearray(BLOCKS * BLOCK) for _ in sessions], Counter()
        for at in list(range(0, SESSIONS, at_once)) * 5:
            seen.update(await asyncio.gather(*map(restore, sessions[at : at + at_once], buffers)))
        return seen


@pytest.mark.parametrize("at_once", [pytest.param(30, id="control"), SESSIONS])
@pytest.mark.known_bug("H3054", r"assert set\(seen\).*was changed")
def test_one_client_restores_many_sessions_beside_their_owners(at_once):
    with rig.Site(14, memory="64MiB") as site:
        client = site.connect(30)
        for i in range(SESSIONS):
            with client.create(f"s{i}") as session:
                session.append_batch([bytes(BLOCK)] * BLOCKS)
        with subprocess.Popen(
            [sys.executable, "-c", OLD_SERVER, site.seeds], stdout=subprocess.PIPE
        ) as owner:
            try:
                owner.stdout.readline()
                seen = asyncio.run(outcomes(site, at_once))
            finally:
                owner.kill()
        assert set(seen) == {"ok"}, seen
