"""Every call ends by its timeout, and `shardkeep.aio` waits without blocking the event loop.

`await session.read()` first waits for a turn of the library's thread, in the event loop and with
the GIL. With many tasks, those waits add up. The control makes the same reads with `view`.
"""

import asyncio
import os
import time

import pytest
import rig
import shardkeep

TASKS, SESSIONS, TIMEOUT = 1000, 20, 1


async def longest_stall_and_call(site, method):
    async with shardkeep.aio.connect(site.seeds) as client:
        sessions = await asyncio.gather(*(client.open(f"s{i % SESSIONS}") for i in range(TASKS)))
        stalls, calls, end = [], [], time.monotonic() + 8

        async def timed(times, step):
            while (began := time.monotonic()) < end:
                try:
                    await step()
                except shardkeep.Unavailable:
                    pass
                times.append(time.monotonic() - began)

        await asyncio.gather(
            timed(stalls, lambda: asyncio.sleep(0.01)),
            *(timed(calls, lambda s=s: getattr(s, method)(0, timeout=TIMEOUT)) for s in sessions),
        )
        print(
            f"{method}: {len(calls)} calls, the longest {max(calls):.2f} s, the longest stall {max(stalls):.2f} s"
        )
        return max(stalls), max(calls)


@pytest.mark.parametrize("method", [pytest.param("view", id="control"), "read"])
@pytest.mark.known_bug("H3036", "assert stall < 1 and call")
def test_many_reading_tasks_leave_the_event_loop_running(method):
    # So that machines of any size behave alike.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-2:])
    with rig.Site(14, memory="32MiB") as site:
        for i in range(SESSIONS):
            site.connect(30).create(f"s{i}").append(bytes(200_000))
        stall, call = asyncio.run(longest_stall_and_call(site, method))
        assert stall < 1 and call < TIMEOUT + 1
