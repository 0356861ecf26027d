"""A stream has been left if it is closed, whichever threads or tasks have read its chunks."""

import asyncio
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import shardkeep
from graph_parts import chain, new_thread
from langgraph.config import get_stream_writer
from shardkeep.langgraph import ShardkeepSaver


@pytest.fixture(scope="module")
def client():
    with shardkeep.LocalCluster(racks=9, memory="64MiB") as cluster:
        yield cluster.connect(timeout=60)


def busy_if_told(_, config):
    if config["metadata"].get("is_busy"):
        raise BlockingIOError
    return {"log": ["done"]}


BUSY = {"metadata": {"is_busy": True}}


@pytest.mark.parametrize("when", ["in a node", "between two chunks"])
def test_a_stream_with_a_task_for_each_chunk_outlasts_a_run_that_changes_nothing(client, when):
    thread, is_working, may_end = new_thread(), asyncio.Event(), asyncio.Event()

    async def work(state, config):
        result = busy_if_told(state, config)
        get_stream_writer()("working")
        is_working.set()
        await may_end.wait()
        return result

    async def read():
        stream = graph.astream({"log": []}, thread, stream_mode="custom", durability="sync")
        while await asyncio.ensure_future(anext(stream, None)):
            if when == "between two chunks":
                await may_end.wait()

    async def main():
        reading = asyncio.create_task(read())
        await is_working.wait()
        with pytest.raises(BlockingIOError):
            await graph.ainvoke(None, thread | BUSY)
        may_end.set()
        await reading

    graph = chain(work=work).compile(ShardkeepSaver(client))
    asyncio.run(main())
    assert graph.get_state(thread).values == {"log": ["done"]}


def test_so_does_one_whose_pool_serves_the_other_request_on_the_same_thread(client):
    graph, thread = chain(work=busy_if_told).compile(ShardkeepSaver(client)), new_thread()
    stream = graph.stream({"log": []}, thread, stream_mode="values", durability="sync")
    with ThreadPoolExecutor(1) as pool:
        pool.submit(next, stream).result()
        with pytest.raises(BlockingIOError):
            pool.submit(graph.invoke, None, thread | BUSY).result()
        pool.submit(list, stream).result()
    assert graph.get_state(thread).values == {"log": ["done"]}


def test_a_stream_that_is_neither_read_nor_closed_does_not_fence_the_next_run(client):
    thread, has_begun, is_saving = new_thread(), asyncio.Event(), asyncio.Event()

    class Telling(ShardkeepSaver):
        async def aput_writes(self, config, writes, task_id, task_path=""):
            if ("log", ["re left"]) in writes:
                is_saving.set()
            await super().aput_writes(config, writes, task_id, task_path)

    async def work(state):
        get_stream_writer()("working")
        if (word := state["log"][-1]) == "next":
            has_begun.set()
        await (is_saving if word == "next" else has_begun).wait()
        await graph.checkpointer.aget_tuple(thread)  # Time for a save that does not wait to land.
        return {"log": [f"re {word}"]}

    async def main():
        left = graph.astream({"log": ["left"]}, thread, stream_mode="custom", durability="sync")
        await asyncio.ensure_future(anext(left))
        await graph.ainvoke({"log": ["next"]}, thread, durability="exit")
        await left.aclose()

    graph = chain(work=work).compile(Telling(client))
    asyncio.run(main())
    assert graph.get_state(thread).values == {"log": ["left", "next", "re next"]}


@pytest.mark.parametrize("case", ["kept", "read again", "control closed"])
@pytest.mark.parametrize("method", ["astream", "astream_events"])
def test_a_stream_that_was_left_does_not_fence_the_next_run(client, method, case):
    thread, has_begun, has_saved = new_thread(), asyncio.Event(), asyncio.Event()

    class Telling(ShardkeepSaver):
        async def aput_writes(self, config, writes, task_id, task_path=""):
            await super().aput_writes(config, writes, task_id, task_path)
            if ("log", ["re left"]) in writes:
                has_saved.set()

    async def work(state):
        get_stream_writer()("working")
        if (word := state["log"][-1]) == "next":
            has_begun.set()
            with suppress(TimeoutError):  # That save must never come.
                await asyncio.wait_for(has_saved.wait(), 2)
        await has_begun.wait()
        return {"log": [f"re {word}"]}

    async def main():
        options = {"stream_mode": "custom", "durability": "sync"}
        async for chunk in (left := getattr(graph, method)({"log": ["left"]}, thread, **options)):
            if "'working'" in repr(chunk):
                break
        if case == "control closed":
            await left.aclose()
        reading = [asyncio.create_task(read_on(left))] if case == "read again" else []
        await graph.ainvoke({"log": ["next"]}, thread, durability="exit")
        await asyncio.gather(*reading)

    async def read_on(stream):
        await has_begun.wait()
        with suppress(shardkeep.Fenced):
            async for _ in stream:
                pass

    graph = chain(work=work).compile(Telling(client))
    asyncio.run(main())
    assert graph.get_state(thread).values == {"log": ["left", "next", "re next"]}
