"""Once a call has ended, however it did, nothing touches its buffers or its file."""

import asyncio
import contextlib
import gzip
import io
import itertools
import os
import sys
import tarfile
import threading
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import pytest
import shardkeep
from shardkeep import aio
from shardkeep.kvcache import ChunkStore, _link
from test_chunk_store import Engine, keys_of

PACKAGE = Path(shardkeep.__file__).parent


class LatePool:
    """It runs its tasks only when told to. `submit` raises after it has queued one, as a real pool's can."""

    def __init__(self, error=None):
        self.error, self.queued = error, []

    def submit(self, work, *arguments):
        self.queued.append(lambda: work(*arguments))
        if self.error:
            raise self.error

    def catch_up(self):
        while self.queued:
            self.queued.pop(0)()

    def shutdown(self):
        pass


@pytest.fixture
def engine(cluster, name):
    def make():
        store = ChunkStore(cluster.connect(), prefix=name, timeout=100)
        stack.callback(store.close)
        return Engine(store, True, (1000,), "m", 2)

    with contextlib.ExitStack() as stack:
        yield make


def save_and_reuse_the_buffers(engine, keys, before=(), around=contextlib.nullcontext):
    """Returns whether the call was interrupted."""
    buffers = [bytearray(*engine.content(key)) for key in keys]
    try:
        with around():
            engine.space.save(keys, list(map(memoryview, buffers)), before)
    except KeyboardInterrupt:
        return True
    finally:
        for buffer in buffers:
            buffer[:] = bytes(len(buffer))
    return False


@pytest.mark.parametrize("error", [KeyboardInterrupt, RuntimeError])
def test_a_task_that_the_pool_has_queued_stores_nothing_after_its_call(engine, error):
    saver, keys = engine(), keys_of("abcdef")
    saver.store._link._pool = pool = LatePool(error)
    was_interrupted = save_and_reuse_the_buffers(saver, keys)
    pool.catch_up()
    assert was_interrupted == (error is KeyboardInterrupt)
    reader = engine()
    came = [key for at, key in enumerate(keys) if reader.load([key], keys[:at])]
    assert came == ([] if was_interrupted else keys)


@contextlib.contextmanager
def interruption_at(step):
    """Ctrl-C in the store's own code. Python takes one as a function begins, or a built-in returns."""

    def watch(frame, event, _):
        path = Path(frame.f_code.co_filename)
        is_own = path.parent == PACKAGE / "kvcache" or path == PACKAGE / "_errands.py"
        if is_own and event in ("call", "c_return") and next(steps) == step:
            raise KeyboardInterrupt

    steps = itertools.count()
    sys.setprofile(watch)
    try:
        yield
    finally:
        sys.setprofile(None)


# A generator that is closed takes the interruption with it.
@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
def test_no_chunk_gets_the_bytes_of_another_wherever_a_save_is_interrupted(engine):
    saver, reader, unbroken = engine(), engine(), 0
    saver.store._link._pool = pool = LatePool()
    for step in itertools.count():
        first, second, other = (f"n{step}{end}" for end in ("a", "b", "c"))
        assert saver.save([first])
        around = partial(interruption_at, step)
        was_interrupted = save_and_reuse_the_buffers(saver, [second], [first], around)
        unbroken = 0 if was_interrupted else unbroken + 1
        pool.catch_up()
        assert saver.save([other], [first])
        for loader, key in itertools.product((saver, reader), (second, other)):
            loader.load([key], [first])  # It checks the bytes.
        if unbroken == 10:
            break
    assert step > 100


def test_a_store_goes_on_if_its_probe_finds_no_thread(engine, monkeypatch):
    def fail(_):
        raise RuntimeError("can't start new thread")

    saver = engine()
    with monkeypatch.context() as patch:
        patch.setattr(_link.threading.Thread, "start", fail)
        saver.store._link.add_failure("load", shardkeep.Unavailable("no answer in time"))
    assert saver.save(["a"])


class HeldFile(io.BytesIO):
    """Its first read or write waits to be released."""

    def __init__(self, *contents):
        super().__init__(*contents)
        self.is_held, self.is_released, self.steps = threading.Event(), threading.Event(), 0

    def hold(self):
        self.is_held.set()
        assert self.is_released.wait(300)
        self.steps += 1

    def write(self, data):
        self.hold()
        return super().write(data)

    def read(self, size):
        self.hold()
        return super().read(size)


@pytest.mark.parametrize("call", ["export", "import"])
def test_a_cancelled_transfer_ends_after_its_last_use_of_the_file(cluster, client, name, call):
    with client.create(name) as session:
        session.extend(os.urandom(4000), block_bytes=1000)
        session.export(whole := io.BytesIO())
    file = HeldFile() if call == "export" else HeldFile(whole.getvalue())

    async def main():
        async with aio.connect(cluster.seeds, timeout=100) as own:
            opened, copy = await own.open(name), f"{name}-copy"
            start = {"export": opened.export, "import": lambda it: own.import_session(copy, it)}
            task = asyncio.ensure_future(start[call](file))
            await asyncio.to_thread(file.is_held.wait)
            for _ in range(10):
                task.cancel()
                await asyncio.sleep(0)
            has_ended_early = task.done()
            file.is_released.set()
            await asyncio.wait([task])
            return task.cancelled(), has_ended_early

    assert asyncio.run(main()) == (True, False)
    assert file.steps == 1


def test_an_export_that_found_no_thread_writes_nothing_later(cluster, client, name):
    class Pool(ThreadPoolExecutor):
        """Like one that could not start a thread, and has one later."""

        def submit(self, work, *arguments):
            return late.submit(work, *arguments)

    async def main():
        asyncio.get_running_loop().set_default_executor(Pool())
        async with aio.connect(cluster.seeds, timeout=100) as own:
            await (await own.open(name)).export(file)

    client.create(name).append(b"data")
    late, file = LatePool(RuntimeError("can't start new thread")), io.BytesIO()
    with pytest.raises(RuntimeError, match="new thread"):
        asyncio.run(main())
    late.catch_up()
    assert file.getvalue() == b""


def test_a_session_is_imported_from_a_streamed_archive(client, name):
    with client.create(name) as session:
        session.append(b"state")
        member = tarfile.TarInfo("s")
        member.size = session.export(exported := io.BytesIO())
    with tarfile.open(fileobj=(archive := io.BytesIO()), mode="w") as tar:
        tar.addfile(member, io.BytesIO(exported.getvalue()))
    with tarfile.open(fileobj=io.BytesIO(archive.getvalue()), mode="r|") as tar:
        assert (
            client.import_session(f"{name}-copy", tar.extractfile(tar.next())).read(0) == b"state"
        )


def test_a_cancellation_does_not_wait_for_a_pipe_behind_gzip(cluster, name):
    class Pipe(io.FileIO):
        def read(self, size):
            is_reading.set()
            return super().read(size)

    async def main():
        async with aio.connect(cluster.seeds, timeout=100) as own:
            task = asyncio.ensure_future(own.import_session(name, gzip.GzipFile(fileobj=pipe)))
            await asyncio.to_thread(is_reading.wait)
            task.cancel()
            ended, _ = await asyncio.wait([task], timeout=60)
            os.close(peer)
            return bool(ended)

    is_reading, (ours, peer) = threading.Event(), os.pipe()
    with Pipe(ours) as pipe:
        assert asyncio.run(main())
