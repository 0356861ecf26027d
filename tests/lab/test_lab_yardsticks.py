"""The replay with bare TCP moves what it says, and the sampler counts what a process used."""

import json
import os
import subprocess
import threading
import time

import pytest
from drafts import BUILD
from fabrics import fabric_test

from lab.backends.local.core_sampler import Threads
from lab.backends.processes import run_tool

MB = 1_000_000


def received_bytes(fabric, host):
    with fabric.inside(host):
        (device,) = json.loads(run_tool("ip", "-json", "-statistics", "link", "show", "eth0"))
    return device["stats64"]["rx"]["bytes"]


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
@fabric_test(racks=2, link="800Mbit")
def test_the_bare_program_moves_each_flows_bytes_over_its_hosts_links(fabric, a, b, c, d):
    flows = [(a, c, 40 * MB), (b, c, 1), (b, d, 5 * MB), (a, d, 0)]
    path = fabric.namespace_path
    lines = [f"{fabric.ip(s)} {path(s)} {path(r)} 1000 {size}\n" for s, r, size in flows]
    output = run_tool(BUILD / "shardkeep-bare", "cubic", script="".join(lines))
    taken_s = [int(word) / 1e9 for word in output.split()]
    assert len(taken_s) == 4 and taken_s[0] > 0.39 and taken_s[2] > 0.045
    assert received_bytes(fabric, c) > 40 * MB > received_bytes(fabric, d) > 5 * MB


def test_the_bare_program_names_a_line_that_it_cannot_read():
    lines = "127.0.0.1 - - 0 1\n127.0.0.1 - - soon 1\n"
    command = [BUILD / "shardkeep-bare", "cubic"]
    ended = subprocess.run(command, input=lines, capture_output=True, text=True, timeout=60)
    assert ended.returncode == 2 and "line 2" in ended.stderr


def test_a_threads_time_still_counts_after_it_has_ended():
    threads = Threads(os.getpid())
    before_ns, _ = threads.times_ns()

    def spin():
        while time.thread_time() < 0.2:
            pass
        threads.times_ns()

    spinner = threading.Thread(target=spin)
    spinner.start()
    spinner.join()
    assert threads.times_ns()[0] - before_ns >= 0.19e9
