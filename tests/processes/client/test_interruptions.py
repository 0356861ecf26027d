"""Ctrl-C and cancellations leave nothing behind, while the program goes on running."""

import asyncio
import io
import os
import signal
import threading
import time

import pytest
import rig
import shardkeep
from langgraph.checkpoint.base import empty_checkpoint
from shardkeep.kvcache._link import Link
from shardkeep.langgraph import ShardkeepSaver


@pytest.fixture
def site():
    with rig.Site(3, memory="256MiB") as site:
        site.connect(timeout=120).create("s").extend(os.urandom(40 << 20))
        yield site


@pytest.mark.parametrize("end", [OSError, asyncio.CancelledError, KeyboardInterrupt])
def test_an_unfinished_import_is_freed(site, end):
    def on_progress(_):
        assert client.usage("copy").bytes
        if end is not asyncio.CancelledError:
            raise end
        asyncio.current_task().cancel()

    client, other = site.connect(timeout=120), shardkeep.aio.connect(site.seeds, timeout=120)
    client.open("s").export(file := io.BytesIO())
    file.seek(0)
    with pytest.raises(end) as kept:  # Its traceback refers to the import.
        if end is asyncio.CancelledError:
            asyncio.run(other.import_session("copy", file, on_progress=on_progress))
        client.import_session("copy", file, on_progress=on_progress)
    rig.until(lambda: kept and not client.usage("copy").bytes)


@pytest.mark.parametrize("call", ["import", "export"])
def test_a_stalled_pipe_does_not_hold_up_a_cancellation(site, tmp_path, call):
    os.mkfifo(pipe := tmp_path / "pipe")

    async def main():
        client = shardkeep.aio.connect(site.seeds, timeout=120)
        if call == "import":
            task = asyncio.create_task(client.import_session("copy", pipe))
            await asyncio.to_thread(peer.write, bytes(1 << 20))
        else:
            task = asyncio.create_task((await client.open("s")).export(pipe))
            for _ in range(40):
                await asyncio.to_thread(peer.read, 4096)
        (rescue := threading.Timer(60, peer.close)).start()
        task.cancel()
        await asyncio.wait([task])
        rescue.cancel()
        was_rescued = peer.closed
        peer.close()
        return task.cancelled() and not was_rescued

    with open(pipe, "r+b", buffering=0) as peer:
        assert asyncio.run(main())


def test_nor_does_one_that_has_no_reader_yet(site, tmp_path):
    os.mkfifo(pipe := tmp_path / "pipe")

    async def main():
        session = await shardkeep.aio.connect(site.seeds, timeout=120).open("s")
        (rescue := threading.Timer(60, lambda: readers.append(os.open(pipe, os.O_RDWR)))).start()
        task = asyncio.create_task(session.export(pipe))
        await asyncio.sleep(0)
        task.cancel()
        await asyncio.wait([task])
        rescue.cancel()
        for reader in readers:
            os.close(reader)
        if not readers:
            os.open(pipe, os.O_RDWR)  # It ends the thread that is opening the pipe.

    readers = []
    asyncio.run(main())
    assert not readers


def test_an_interrupted_copy_of_a_thread_leaves_its_target_empty(site, monkeypatch):
    saver, append = ShardkeepSaver(site.connect(timeout=120)), shardkeep.Session.append

    def interrupted(*arguments, **options):
        append(*arguments, **options)
        raise KeyboardInterrupt

    saver.put({"configurable": {"thread_id": "a", "checkpoint_ns": ""}}, empty_checkpoint(), {}, {})
    monkeypatch.setattr(shardkeep.Session, "append", interrupted)
    with pytest.raises(KeyboardInterrupt):
        saver.copy_thread("a", "b")
    assert saver.get_tuple({"configurable": {"thread_id": "b"}}) is None


def test_one_that_is_interrupted_at_its_last_write_is_whole(site, monkeypatch):
    def interrupted(*arguments, **options):
        monkeypatch.undo()
        raise KeyboardInterrupt

    saver = ShardkeepSaver(site.connect(timeout=120))
    saver.put({"configurable": {"thread_id": "a", "checkpoint_ns": ""}}, empty_checkpoint(), {}, {})
    monkeypatch.setattr(shardkeep.Session, "write", interrupted)
    with pytest.raises(KeyboardInterrupt):
        saver.copy_thread("a", "b")
    assert saver.get_tuple({"configurable": {"thread_id": "b"}})


def test_no_thread_of_a_chunk_store_uses_the_buffers_of_a_call_that_was_interrupted():
    has_begun, is_interrupted, buffer = threading.Event(), threading.Event(), []

    def on_signal(*_):
        is_interrupted.set()
        raise KeyboardInterrupt

    def slow_read():
        has_begun.set()
        time.sleep(0.2)  # The pauses only make a failure likely.
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        is_interrupted.wait(60)
        time.sleep(0.2)
        buffer.append("read")

    signal.signal(signal.SIGUSR1, on_signal)
    with pytest.raises(KeyboardInterrupt):
        Link(None, 1, None, False).run_all([has_begun.wait, slow_read])
    assert buffer == ["read"]
