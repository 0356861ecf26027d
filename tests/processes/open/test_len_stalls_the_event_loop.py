"""`shardkeep.aio` waits without blocking the event loop or holding the GIL.

Not only `read` waits for a turn of the library's thread: so do `len` and every cancellation.
All cases read with `view`, which does not. The control does nothing else.
"""

import asyncio
import contextlib
import os
import time

import pytest
import rig
import shardkeep

TASKS, SESSIONS = 1000, 20


async def view(session):
    await session.view(0, timeout=1)


async def view_the_last(session):
    await session.view(len(session) - 1, timeout=1)


async def view_and_cancel(session):
    await asyncio.wait_for(session.view(0), 0.1)


async def longest_stall(site, step):
    async with shardkeep.aio.connect(site.seeds) as client:
        sessions = await asyncio.gather(*(client.open(f"s{i % SESSIONS}") for i in range(TASKS)))
        stalls, end = [], time.monotonic() + 8

        async def repeat(work, times):
            while (began := time.monotonic()) < end:
                with contextlib.suppress(shardkeep.Unavailable, TimeoutError):
                    await work()
                times.append(time.monotonic() - began)

        await asyncio.gather(
            repeat(lambda: asyncio.sleep(0.01), stalls),
            *(repeat(lambda s=s: step(s), []) for s in sessions),
        )
        return max(stalls)


@pytest.mark.parametrize(
    "step", [view, view_the_last, view_and_cancel], ids=["control", "len", "cancellation"]
)
@pytest.mark.known_bug("H3036", "assert stall < 1")
def test_the_event_loop_goes_on(step):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    with rig.Site(14, memory="32MiB") as site:
        for i in range(SESSIONS):
            site.connect(30).create(f"s{i}").append(bytes(200_000))
        stall = asyncio.run(longest_stall(site, step))
        print(f"{step.__name__}: the longest stall is {stall:.2f} s")
        assert stall < 1
