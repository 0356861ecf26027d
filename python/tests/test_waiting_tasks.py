"""A task that waits before it writes does not take the place of a write that has failed meanwhile."""

import asyncio
from contextlib import suppress

import pytest
import shardkeep
from shardkeep import aio

FAILING = {
    "name taken": lambda session: session.append(b"wrong", name="taken"),
    "wrong type": lambda session: session.append("text"),
    "batch": lambda session: session.append_batch([b"wrong"], names=["taken"], return_errors=True),
}


def run_with_a_session(cluster, name, story):
    """Gives the blocks that the story has added."""

    async def main():
        async with aio.connect(cluster.seeds) as client, client.create(name) as session:
            await session.append(b"first", name="taken")
            await story(session)
            return [bytes(block) async for _, block in session.blocks()][1:]

    return asyncio.run(main())


@pytest.mark.parametrize("limited", [False, True], ids=["plain", "wait_for"])
@pytest.mark.parametrize("failing", FAILING)
def test_a_gather_behind_a_semaphore_leaves_no_hole(cluster, name, failing, limited):
    async def story(session):
        gate = asyncio.Semaphore(2)

        async def save(n):
            async with gate:
                write = FAILING[failing](session) if n == 3 else session.append(b"%d" % n)
                return await (asyncio.wait_for(write, 600) if limited else write)

        outcomes = await asyncio.gather(*map(save, range(12)), return_exceptions=True)
        assert {type(it) for it in outcomes[4:]} == {shardkeep.Unavailable}
        await session.append(b"3")
        await asyncio.gather(save(4), save(5))

    assert run_with_a_session(cluster, name, story) == [b"%d" % n for n in range(6)]


def test_no_waiting_task_passes_a_cancelled_write(own_cluster, paused):
    async def story(session):
        gate = asyncio.Lock()

        async def save(block, limit_s):
            async with gate, asyncio.timeout(limit_s):
                await session.append(block)

        with paused():
            first, second = map(asyncio.create_task, [save(b"a", 0.01), save(b"b", None)])
            await asyncio.wait([first])
        outcomes = await asyncio.gather(first, second, return_exceptions=True)
        assert [type(it) for it in outcomes] == [TimeoutError, shardkeep.Unavailable]

    assert b"b" not in run_with_a_session(own_cluster, "s", story)


def test_tasks_whose_writes_were_cancelled_together_may_all_repeat_them(own_cluster, paused):
    async def story(session):
        cancelled, is_well = asyncio.Barrier(4), asyncio.Event()

        async def save(block):
            with pytest.raises(TimeoutError):
                await asyncio.wait_for(session.write(0, block), 0.01)
            await cancelled.wait()
            await is_well.wait()
            await session.write(0, block)

        with paused():
            saves = asyncio.gather(*map(save, (b"a", b"b", b"c")), return_exceptions=True)
            await cancelled.wait()
        is_well.set()
        assert await saves == [None] * 3

    run_with_a_session(own_cluster, "s", story)


@pytest.mark.parametrize("in_a_group", [False, True])
def test_a_task_that_was_never_told_is_refused_once(cluster, name, in_a_group):
    async def story(session):
        has_failed = asyncio.Event()

        async def fail_quietly():
            with suppress(shardkeep.Exists):
                await FAILING["name taken"](session)
            has_failed.set()

        async with asyncio.TaskGroup() as group:
            child = (group if in_a_group else asyncio).create_task(fail_quietly())
            await has_failed.wait()
            with pytest.raises(shardkeep.Unavailable, match="an earlier write"):
                await session.append(b"hole")
            await session.append(b"again")
            await child

    assert run_with_a_session(cluster, name, story) == [b"again"]


async def in_a_group(write, *, is_busy=False):
    async with asyncio.TaskGroup() as group:
        group.create_task(write)
        if is_busy:
            await asyncio.Event().wait()


async def in_a_gather(write):
    await asyncio.gather(write, return_exceptions=True)


WAYS_TO_HEAR = {
    "itself": lambda write: write,
    "task": asyncio.create_task,
    "gather": asyncio.gather,
    "gather that returns it": in_a_gather,
    "nested gathers": lambda write: in_a_gather(in_a_gather(write)),
    "wait": lambda write: asyncio.wait([asyncio.create_task(write)]),
    "wait_for": lambda write: asyncio.wait_for(write, 600),
    "shield": asyncio.shield,
    "group": in_a_group,
    "busy group": lambda write: in_a_group(write, is_busy=True),
}


@pytest.mark.parametrize("failing", ["name taken", "wrong type"])
@pytest.mark.parametrize("way", WAYS_TO_HEAR)
def test_a_caller_that_has_the_error_may_repeat_at_once(cluster, name, way, failing):
    async def story(session):
        with suppress(shardkeep.Exists, TypeError, ExceptionGroup):
            await WAYS_TO_HEAR[way](FAILING[failing](session))
        await session.append(b"again")

    assert run_with_a_session(cluster, name, story) == [b"again"]


def test_so_may_one_that_asks_for_the_error_later(cluster, name):
    async def story(session):
        write = asyncio.create_task(FAILING["name taken"](session))
        while not write.done():
            await asyncio.sleep(0.001)
        with suppress(shardkeep.Exists):
            await write
        await session.append(b"again")

    assert run_with_a_session(cluster, name, story) == [b"again"]
