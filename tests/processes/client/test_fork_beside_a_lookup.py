"""A forked child's client connects again by itself, whatever the parent's was doing at the fork.

One thread of the application makes its first call, and another forks within three milliseconds.
"""

import collections
import os
import random
import signal
import socket
import threading
import time

import pytest
import rig
import shardkeep
from native_programs import build, run

OUTCOMES = ["ok", "unavailable", "the call hangs, or the child's own lookups do"]


def in_a_child(work):
    if child := os.fork():
        return os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
    status = 99
    try:
        status = work()
    finally:
        os._exit(status)


def worker(client):
    signal.signal(signal.SIGALRM, signal.SIG_DFL)
    signal.alarm(60)
    try:
        client.open("s").read(0)
        return 0
    except shardkeep.Unavailable:
        signal.alarm(2)
        socket.getaddrinfo("localhost", 80)
        return 1


def application(seeds):
    client = shardkeep.connect(seeds, timeout=10)
    caller = threading.Thread(target=lambda: client.open("s").read(0))
    caller.start()
    time.sleep(random.Random().uniform(0, 0.003))
    status = in_a_child(lambda: worker(client))
    caller.join()
    return 2 if status == -signal.SIGALRM else status


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"], ids=["control-numbers", "names"])
@pytest.mark.takes(60)
def test_a_forked_child_reaches_the_cluster(host):
    with rig.Site(3) as site:
        in_a_child(lambda: site.connect().create("s").append(b"x", critical=True))
        seeds = site.seeds.replace("127.0.0.1", host)
        seen, end = collections.Counter(), time.monotonic() + 60
        while time.monotonic() < end and seen.total() - seen["ok"] < 3:
            seen[OUTCOMES[in_a_child(lambda: application(seeds))]] += 1
        print(dict(seen))
        assert set(seen) == {"ok"}, seen


def test_a_fork_waits_for_the_end_of_a_lookups_thread(tmp_path):
    program = build("fork_as_a_lookup_ends.c", tmp_path)
    assert run(program, SHARDKEEP_SEEDS="0123456789abcdef@localhost:1") == "free"
