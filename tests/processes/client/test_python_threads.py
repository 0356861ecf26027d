"""The Python client beside other threads."""

import asyncio
import subprocess
import sys
import threading
import uuid
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest
import shardkeep


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=14, memory="32MiB") as cluster:
        yield cluster


@pytest.mark.parametrize("shared", [True, False], ids=["shared", "control"])
def test_a_gather_leaves_no_hole_while_another_thread_writes(cluster, shared):
    """A handle has one `_pipeline`. The other thread's write fails with it, and then clears it."""
    client, ended = shardkeep.aio.connect(cluster.seeds), threading.Event()
    session, another = (asyncio.run(client.create(uuid.uuid4().hex)) for _ in range(2))
    for each in (session, another):
        asyncio.run(each.append(b"heartbeat", name="taken"))

    async def beat():
        while not ended.is_set():
            with suppress(shardkeep.Error):
                await (session if shared else another).write(0, b"heartbeat")

    async def pipeline():
        writes = [
            session.append(b"fails", name="taken"),
            *(session.append(b"behind") for _ in range(3000)),
        ]
        await asyncio.gather(*writes, return_exceptions=True)

    with ThreadPoolExecutor() as elsewhere:
        elsewhere.submit(asyncio.run, beat())
        for _ in range(5):
            asyncio.run(pipeline())
        ended.set()
    assert len(session) == 1


@pytest.mark.parametrize("name", ["missing", "present"], ids=["failing", "control"])
def test_the_interpreter_exits_cleanly_while_a_daemon_threads_calls_fail(cluster, name):
    """Errors are made by Python code, inside a C++ handler. A thread that is ended there aborts."""
    script = f"""
import contextlib, threading, time, uuid, shardkeep
session = shardkeep.connect({cluster.seeds!r}).create(uuid.uuid4().hex)
session.append(b"", name="present")

def watch():
    while True:
        with contextlib.suppress(shardkeep.NotFound):
            session.find({name!r})

threading.Thread(target=watch, daemon=True).start()
time.sleep(0.2)
"""
    assert [subprocess.run([sys.executable, "-c", script]).returncode for _ in range(5)] == [0] * 5
