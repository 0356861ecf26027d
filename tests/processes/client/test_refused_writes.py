"""A write is told *exists* or *not found* although the name is free, or the block is there."""

import os
import signal
import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep


@pytest.fixture(scope="module")
def cluster():
    with shardkeep.LocalCluster(racks=14, memory="32MiB") as cluster:
        yield cluster


def outcome(call, *arguments, **options):
    try:
        call(*arguments, **options)
        return "ok"
    except shardkeep.Error as error:
        return type(error).__name__


@pytest.mark.parametrize("shared", [True, False], ids=["shared", "control"])
@pytest.mark.parametrize("code", ["Exists", "NotFound"])
def test_a_thread_is_not_told_another_threads_refusal(cluster, code, shared):
    client, ended = cluster.connect(), threading.Event()
    session, another = (client.create(uuid.uuid4().hex) for _ in range(2))
    for each in (session, another):
        each.append(b"", name="taken")

    def refused(target):
        while not ended.is_set():
            outcome(target.append, b"", name="taken") if code == "Exists" else outcome(
                target.write, 10**6, b""
            )

    with ThreadPoolExecutor() as pool:
        pool.submit(refused, session if shared else another)
        told = [
            outcome(session.append, b"", name=f"new {n}")
            if code == "Exists"
            else outcome(session.write, 0, b"")
            for n in range(1000)
        ]
        ended.set()
    assert told.count(code) == 0


@pytest.mark.parametrize("cut_off", [True, False], ids=["nodes silent", "control"])
@pytest.mark.parametrize("code", ["Exists", "NotFound"])
def test_a_write_is_not_refused_on_the_word_of_one_that_never_happens(cluster, code, cut_off):
    session = cluster.connect(timeout=1).create(name := uuid.uuid4().hex)
    session.append(b"block 0")
    named = lambda: outcome(session.append, b"", name="result")
    first, second = (
        (named, named)
        if code == "Exists"
        else (lambda: outcome(session.truncate, 0), lambda: outcome(session.write, 0, b""))
    )
    try:
        for node in cluster.nodes * cut_off:
            os.kill(node["pid"], signal.SIGSTOP)
        with ThreadPoolExecutor() as pool:
            earlier = pool.submit(first)
            time.sleep(0.2)
            told = second()
    finally:
        for node in cluster.nodes:
            os.kill(node["pid"], signal.SIGCONT)
    has_happened = len(cluster.connect().resume(name)) != 1
    assert has_happened or told != code, f"the first write: {earlier.result()}"
