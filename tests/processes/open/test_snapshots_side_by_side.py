"""Without a fault, many readers can take a snapshot of one idle session at once."""

import asyncio
import collections
import time

import pytest
import shardkeep
from rig import Site


@pytest.mark.parametrize("at_once", [500, 1], ids=["together", "control_in_turn"])
@pytest.mark.known_bug("H4005", "assert outcomes.*'(Unavailable|InDoubt)'")
@pytest.mark.takes(50)
def test_many_readers_take_a_snapshot(at_once):
    async def main(site):
        client, gate = shardkeep.aio.connect(site.seeds), asyncio.Semaphore(at_once)
        await (await client.create("agent", forkable=True)).append(b"x")
        readers = [await client.open("agent") for _ in range(500)]

        async def take(reader):
            async with gate:
                await reader.snapshot()

        began = time.monotonic()
        results = await asyncio.gather(*map(take, readers), return_exceptions=True)
        outcomes = collections.Counter(type(one).__name__ if one else "ok" for one in results)
        print(f"{dict(outcomes)} in {time.monotonic() - began:.0f} s")
        assert outcomes == {"ok": 500}

    with Site(14) as site:
        asyncio.run(main(site))
