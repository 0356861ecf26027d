"""A call for which the process has no file descriptor is unavailable, and changes nothing."""

import asyncio
import errno
import gc
import inspect
import os
import resource
import tempfile
from contextlib import contextmanager, suppress

import pytest
import shardkeep
from shardkeep.kvcache import KvStore, fingerprint


@contextmanager
def refused():
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    with pytest.raises(OSError) as raised:
        resource.setrlimit(resource.RLIMIT_NOFILE, (0, limits[1]))
        try:
            yield
        finally:
            resource.setrlimit(resource.RLIMIT_NOFILE, limits)
    assert isinstance(raised.value, shardkeep.Unavailable)
    assert raised.value.errno == errno.EMFILE


async def result(call):
    return await call if inspect.isawaitable(call) else call


@pytest.mark.parametrize("api", [shardkeep, shardkeep.aio], ids=["blocking", "asyncio"])
def test_a_call_without_a_descriptor_is_unavailable_and_its_handle_goes_on(api):
    async def main(client):
        session = await result(client.create("s"))
        await result(session.append_batch([b"a", b"b"]))
        method = "__next__" if api is shardkeep else "__anext__"
        step, last_step = (getattr(session.blocks(), method) for _ in range(2))
        # A block that came with an earlier one needs no descriptor. The first and the end always do.
        assert [await result(last_step()) for _ in range(2)] == [(0, b"a"), (1, b"b")]
        for call in (
            step,
            last_step,
            lambda: session.append(b"refused"),
            lambda: session.write(0, b"refused"),
            lambda: session.truncate(0),
            lambda: session.read(0),
            lambda: client.create("refused"),
            lambda: client.resume("s"),
            lambda: client.delete("s"),
        ):
            with refused():
                await result(call())
        assert [await result(step()) for _ in range(2)] == [(0, b"a"), (1, b"b")]
        assert await result(session.append(b"c")) == 2
        assert await result(session.read(0)) == b"a"
        assert await result(client.sessions()) == ["s"]

    with shardkeep.LocalCluster(racks=9, memory="16MiB") as cluster:
        asyncio.run(main(api.connect(cluster.seeds)))


def test_an_iterator_without_a_descriptor_keeps_the_block_of_a_cancelled_wait():
    async def main(client):
        session = await client.create("s")
        await session.append_batch([b"a", b"b"])
        blocks = session.blocks()
        waiting = asyncio.ensure_future(anext(blocks))
        await asyncio.sleep(0)
        waiting.cancel()
        await asyncio.wait([waiting])
        with refused():
            await anext(blocks)
        assert [item async for item in blocks] == [(0, b"a"), (1, b"b")]

    with shardkeep.LocalCluster(racks=9, memory="16MiB") as cluster:
        asyncio.run(main(shardkeep.aio.connect(cluster.seeds)))


@pytest.mark.filterwarnings("error::pytest.PytestUnraisableExceptionWarning")
def test_local_clusters_and_the_kv_store_are_unavailable_without_a_descriptor(
    tmp_path, monkeypatch
):
    with shardkeep.LocalCluster(racks=9, memory="16MiB") as cluster:
        client, racks = shardkeep.aio.connect(cluster.seeds), cluster.racks
        monkeypatch.setattr(tempfile, "tempdir", str(tmp_path))
        for call in (
            shardkeep.LocalCluster,
            lambda: cluster.kill_racks(racks[:1]),
            lambda: KvStore(client, bytearray(8), 8, model="m"),
            lambda: fingerprint(str(tmp_path), "1", {}),
        ):
            with refused():
                gc.collect()  # What the last call left must go quietly, even without a descriptor.
                call()
        assert cluster.racks == racks
        assert not list(tmp_path.iterdir())


@contextmanager
def one_descriptor_left():
    limits, taken = resource.getrlimit(resource.RLIMIT_NOFILE), []
    resource.setrlimit(resource.RLIMIT_NOFILE, (256, limits[1]))
    try:
        with suppress(OSError):
            while True:
                taken.append(os.dup(2))
        os.close(taken.pop())
        yield
    finally:
        for descriptor in taken:
            os.close(descriptor)
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_a_client_that_cannot_dial_does_not_take_the_nodes_for_dead():
    with shardkeep.LocalCluster(racks=14, memory="16MiB") as cluster:
        owner = cluster.connect()
        owner.create("s").append(b"kept")
        client = shardkeep.connect(cluster.seeds.split(",")[0])
        assert client.sessions() == ["s"]
        with pytest.raises(shardkeep.Unavailable, match="open files"), one_descriptor_left():
            client.resume("s", timeout=15)
        assert client.resume("s").read(0) == b"kept"
