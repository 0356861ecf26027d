"""A bounded `gather` of appends leaves no hole after a failure, whoever makes the writing task.

Write 1 fails with *exists*. In the control, each task behind the semaphore awaits its write itself.
"""

import asyncio

import pytest
import shardkeep.aio
from rig import Site


@pytest.mark.parametrize("case", ["inner_gather", "producer", "control"])
@pytest.mark.known_bug("W4143", r"assert asyncio.run.*\[b'first', b'0', b'2', b'3'\]")
def test_tasks_that_are_made_behind_a_semaphore_leave_no_hole(case):
    async def run():
        session = await shardkeep.aio.connect(site.seeds).create("s")
        await session.append(b"first", name="taken")
        room = asyncio.Semaphore(1)

        def append(i):
            return session.append(b"%d" % i, name="taken" if i == 1 else None)

        async def one(i):
            async with room:
                await (asyncio.gather(append(i)) if case == "inner_gather" else append(i))

        if case == "producer":  # It takes the semaphore first, so that few tasks exist at once.
            tasks = []
            for i in range(4):
                await room.acquire()
                tasks.append(asyncio.create_task(append(i)))
                tasks[-1].add_done_callback(lambda _: room.release())
        else:
            tasks = map(one, range(4))
        await asyncio.gather(*tasks, return_exceptions=True)
        return [await session.read(i) for i in range(len(session))]

    with Site(racks=3) as site:
        assert asyncio.run(run()) == [b"first", b"0"]
