"""Without a fault, no drop of a snapshot ends in doubt, however many run side by side."""

import asyncio
import collections
import time

import pytest
import shardkeep
from rig import Site


@pytest.mark.parametrize("at_once", [1000, 1], ids=["gather", "control_in_turn"])
@pytest.mark.known_bug("H4004", "assert outcomes.*'InDoubt'")
@pytest.mark.takes(60)
def test_a_sessions_snapshots_can_be_dropped(at_once):
    async def main(site):
        client, other = shardkeep.aio.connect(site.seeds), shardkeep.aio.connect(site.seeds)
        agent = await client.create("agent", forkable=True)
        await agent.append(b"x")
        turns = [await agent.snapshot(f"turn {i}") for i in range(1000)]
        gate, waits, failures = asyncio.Semaphore(at_once), [], []

        async def drop(turn):
            async with gate:
                await client.drop(turn)

        async def bystander():
            while True:
                began = time.monotonic()
                try:
                    await other.create(f"other-{len(waits)}")
                except shardkeep.Error as error:
                    failures.append(type(error).__name__)
                finally:
                    waits.append(time.monotonic() - began)
                await asyncio.sleep(0.2)

        task, began = asyncio.create_task(bystander()), time.monotonic()
        results = await asyncio.gather(*map(drop, turns), return_exceptions=True)
        task.cancel()
        await asyncio.sleep(0)
        outcomes = collections.Counter(type(one).__name__ if one else "ok" for one in results)
        print(
            f"{dict(outcomes)} in {time.monotonic() - began:.0f} s; another's create took {max(waits):.2f} s {failures}"
        )
        assert outcomes == {"ok": 1000} and not failures

    with Site(14) as site:
        asyncio.run(main(site))
