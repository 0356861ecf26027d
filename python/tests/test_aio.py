import asyncio
import inspect
import os
import time

import pytest
import shardkeep
from shardkeep import aio


@pytest.mark.parametrize("kind", ["Client", "Session"])
def test_it_has_the_same_documented_calls_as_the_blocking_form(kind):
    def calls(module):
        methods = inspect.getmembers(getattr(module, kind), inspect.isfunction)
        return {
            name: (inspect.signature(method).parameters, method.__doc__)
            for name, method in methods
            if not name.startswith("_")
        }

    assert calls(aio) == calls(shardkeep)
    assert all(doc for _, doc in calls(aio).values())


def test_a_session_is_filled_and_resumed(cluster, name):
    async def main():
        async with aio.connect(cluster.seeds) as client:
            async with client.create(name, critical_last=1) as session:
                await session.append(b"a", critical=True)
                await session.extend(bytearray(b"bcd"), block_bytes=1)
                await session.write(1, b"B")
                await session.demote(0)
                await session.truncate(3)
            session = await asyncio.create_task(client.resume(name))
            assert [item async for item in session.critical_blocks()] == [(2, b"c")]
            assert [block async for _, block in session.blocks()] == [b"a", b"B", b"c"]
            buffer = bytearray(1)
            assert await (await client.open(name)).read_into(1, buffer) == 1
            assert buffer == await session.read(1) == b"B"
            assert await client.sessions(name) == [name]
            await client.delete(name)
            with pytest.raises(shardkeep.Fenced):
                await session.refresh()

    asyncio.run(main())


def test_gathered_appends_keep_their_order_and_need_no_descriptor_each(cluster, name):
    async def main():
        session = await (await aio.connect(cluster.seeds)).create(name)
        descriptors = len(os.listdir("/proc/self/fd"))
        appends = asyncio.gather(*(session.append(b"%d" % i) for i in range(2000)))
        await asyncio.sleep(0)
        assert len(os.listdir("/proc/self/fd")) < descriptors + 200
        assert await appends == list(range(2000))
        assert [int(block) async for _, block in session.blocks()] == list(range(2000))

    asyncio.run(main())


def test_no_gathered_append_takes_the_place_of_one_that_failed_at_once(cluster, name):
    async def after_a_stall(session):
        time.sleep(0.3)  # The event loop is busy while the client's thread refuses the first.
        return await session.append(b"third")

    async def main():
        session = await aio.connect(cluster.seeds).create(name)
        await session.append(b"first", name="taken")
        calls = session.append(b"second", name="taken"), after_a_stall(session)
        results = await asyncio.gather(*calls, return_exceptions=True)
        assert [type(result) for result in results] == [shardkeep.Exists, shardkeep.Unavailable]
        assert await session.append(b"second") == 1

    asyncio.run(main())


WRITES = {
    "append": lambda session: session.append(b"new"),
    "extend": lambda session: session.extend(b"new", block_bytes=1),
    "write": lambda session: session.write(1, b"new"),
    "truncate": lambda session: session.truncate(1),
    "demote": lambda session: session.demote(0),
}
WRONG_WRITES = {
    "append, name taken": lambda session: session.append(b"new", name="a"),
    "append, wrong type": lambda session: session.append("text"),
    "extend, name taken": lambda session: session.extend(b"new", name="a", block_bytes=1),
    "extend, empty blocks": lambda session: session.extend(b"new", block_bytes=0),
    "write, name taken": lambda session: session.write(1, b"new", name="a"),
    "write, no such block": lambda session: session.write(9, b"new"),
    "write, negative index": lambda session: session.write(-1, b"new"),
    "truncate, too long": lambda session: session.truncate(9),
    "truncate, wrong type": lambda session: session.truncate(None),
    "demote, no such block": lambda session: session.demote(9),
}


@pytest.mark.parametrize("wrong", WRONG_WRITES)
def test_a_failed_write_of_any_kind_takes_the_rest_of_its_gather_with_it(cluster, name, wrong):
    async def late(write):
        time.sleep(0.05)  # The client's thread may have refused the wrong one by now.
        return await write

    async def main():
        session = await aio.connect(cluster.seeds).create(name)
        await session.append(b"old", name="a", critical=True)
        await session.append(b"old")
        before = await session.list()
        for write in WRITES.values():
            for start in (lambda call: call, late, lambda call: asyncio.wait_for(call, 60)):
                calls = (
                    session.write(1, b"old"),
                    WRONG_WRITES[wrong](session),
                    start(write(session)),
                )
                ahead, failed, behind = await asyncio.gather(*calls, return_exceptions=True)
                assert ahead is None and isinstance(failed, shardkeep.Error | TypeError)
                assert isinstance(behind, shardkeep.Error) and "an earlier write" in str(behind)
        assert (await session.list(), await session.read(1)) == (before, b"old")
        assert await session.append(b"afresh") == 2

    asyncio.run(main())


def test_a_cancelled_write_does_not_end_its_pipeline(cluster, name):
    async def main():
        session = await aio.connect(cluster.seeds).create(name)
        cancelled = asyncio.create_task(session.append(b"first"))
        wrong = asyncio.create_task(session.demote(9))
        await asyncio.sleep(0)
        cancelled.cancel()
        behind = asyncio.create_task(session.append(b"hole"))
        time.sleep(0.3)  # The client's thread refuses the wrong one meanwhile.
        results = await asyncio.gather(wrong, behind, return_exceptions=True)
        assert [type(result) for result in results] == [shardkeep.NotFound, shardkeep.Unavailable]

    asyncio.run(main())


def test_a_client_serves_one_event_loop_after_another(cluster, name):
    client = aio.connect(cluster.seeds)
    session = asyncio.run(client.create(name))
    assert asyncio.run(session.append(b"x")) == 0


def test_a_cancelled_read_skips_no_block_and_fills_no_buffer_later(own_cluster, paused):
    async def cancel(call):
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(call, 0.2)

    async def main():
        client = aio.connect(own_cluster.seeds, timeout=120)
        session = await client.create("s")
        await session.append(b"data")
        reader, blocks, buffer = await client.open("s"), session.blocks(), bytearray(4)
        with paused():
            await cancel(anext(blocks))
            await cancel(reader.read_into(0, buffer))
            buffer[:] = b"mine"
        assert [item async for item in blocks] == [(0, b"data")]
        assert buffer == b"mine"

    asyncio.run(main())


@pytest.mark.parametrize("how", ["cancel", "close"])
@pytest.mark.parametrize("call", ["delete", "resume", "truncate"])
def test_a_call_that_was_given_up_starts_nothing_new(own_cluster, paused, call, how):
    async def main():
        client, other = (aio.connect(own_cluster.seeds, timeout=120) for _ in range(2))
        session = await (client if call == "truncate" else other).create("s")
        await session.append(b"kept")
        with paused():
            task = asyncio.create_task(
                session.truncate(0) if call == "truncate" else getattr(client, call)("s")
            )
            await asyncio.sleep(0.1)
            task.cancel() if how == "cancel" else client.close()
            (outcome,) = await asyncio.gather(task, return_exceptions=True)
            assert isinstance(outcome, asyncio.CancelledError | shardkeep.Error)
            assert "in time" not in str(outcome)
        await asyncio.sleep(1)  # A call that had gone on would be done by now.
        owner = await other.resume("s") if call == "truncate" else session
        assert await owner.read(0) == b"kept"

    asyncio.run(main())


def test_two_tasks_cannot_wait_for_one_iterator(cluster, name):
    async def main():
        session = await aio.connect(cluster.seeds).create(name)
        await session.extend(b"ab", block_bytes=1)
        blocks = session.blocks()
        first, second = await asyncio.gather(anext(blocks), anext(blocks), return_exceptions=True)
        assert first == (0, b"a") and isinstance(second, shardkeep.Invalid)
        assert await anext(blocks) == (1, b"b")

    asyncio.run(main())


def test_a_long_session_is_described_whole_straight_after_a_resume(cluster, session):
    session.extend(bytes(9000), block_bytes=1)
    session.write(5000, b"named", name="middle")

    async def main():
        async with aio.connect(cluster.seeds) as client, client.resume(session.name) as resumed:
            found, info, blocks = await asyncio.gather(
                resumed.find("middle"), resumed.info(5000), resumed.list()
            )
            assert (found, info.size, len(blocks)) == (5000, 5, 9000)

    asyncio.run(main())
