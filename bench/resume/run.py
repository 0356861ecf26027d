#!/usr/bin/env python3
"""Measures how fast one cold client on four cores resumes one large session over loopback.

It does so on a healthy cluster and with two racks dead, by turns with bare TCP on the same cores.
The nodes and bare TCP's senders get the other cores. It needs about four times the session's size
in memory, and exits with 1 if a target is missed.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CLIENT_CORES = 4
ROUNDS = 3
DEAD_RACKS = 2  # The most that bulk blocks survive.
BLOCKS_PER_GIB = 512
NODE_MIB_PER_GIB = 260  # A node holds up to an eighth of each block; this is twice that.
LEAST_SHARE_OF_BARE_TCP, MOST_TAKEOVER_MS, LEAST_WRITE_GBIT = 0.8, 10, 30
IDLE_S, MOST_IDLE_PERCENT = 10, 1


class Bench:
    def __init__(self, build, gib, stack):
        cores = sorted(os.sched_getaffinity(0))
        self._client = _on(cores[:CLIENT_CORES])
        servers = _on(cores[CLIENT_CORES:] or cores)
        self._shardkeep, self._program = build / "shardkeep", build / "shardkeep-resumebench"
        self._blocks = str(round(gib * BLOCKS_PER_GIB))
        folder = stack.enter_context(tempfile.TemporaryDirectory())
        memory = f"{round(gib * NODE_MIB_PER_GIB) + 64}MiB"
        _run(*servers, self._shardkeep, "up", "--dir", folder, "--memory", memory, "--detach")
        stack.callback(_run, self._shardkeep, "down", "--dir", folder)
        self._cluster = json.loads(Path(folder, "cluster.json").read_text())
        serve = [*servers, self._program, "serve", self._blocks]
        senders = subprocess.Popen(serve, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self._port = stack.enter_context(senders).stdout.readline().strip()

    def measure(self, command) -> dict:
        peer = self._port if command == "pull" else self._cluster["seeds"]
        line = _run(*self._client, self._program, command, self._blocks, peer)
        print(f"{command:7}{line}", end="", flush=True)
        return json.loads(line)

    def busiest_idle_percent(self) -> float:
        """Of a core, among the nodes, which hold the session."""
        before_s = list(map(_cpu_s, self._cluster["nodes"]))
        time.sleep(IDLE_S)
        used_s = (_cpu_s(node) - was_s for node, was_s in zip(self._cluster["nodes"], before_s))
        return max(used_s) / IDLE_S * 100

    def degrade(self):
        """Repair is paused, so that every later read has to decode."""
        _run(self._shardkeep, "repair", "--pause", "--seeds", self._cluster["seeds"])
        for node in random.sample(self._cluster["nodes"], DEAD_RACKS):  # One node a rack.
            os.kill(node["pid"], signal.SIGKILL)


def _cpu_s(node):
    fields = Path(f"/proc/{node['pid']}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def _on(cores):
    return ["taskset", "--cpu-list", ",".join(map(str, cores))]


def _run(*command):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def _median(rows, key):
    return statistics.median(row[key] for row in rows)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--gib", type=float, default=8, help="the session's size (default: 8)")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    arguments = parser.parse_args()
    if not (arguments.build / "shardkeep-resumebench").exists():
        parser.error(f"{arguments.build} has no shardkeep-resumebench: run `make everything`")

    bare, resumes = [], {"healthy": [], "degraded": []}
    with contextlib.ExitStack() as stack:
        bench = Bench(arguments.build.resolve(), arguments.gib, stack)
        write_gbit = bench.measure("write")["gbit"]
        for state, rows in resumes.items():
            if state == "degraded":
                idle_percent = bench.busiest_idle_percent()
                bench.degrade()
            for _ in range(ROUNDS):
                bare.append(bench.measure("pull"))
                rows.append(bench.measure("resume"))

    bare_gbit = _median(bare, "gbit")
    shares = {state: _median(rows, "gbit") / bare_gbit for state, rows in resumes.items()}
    takeover_ms = _median(resumes["healthy"] + resumes["degraded"], "takeover_ms")
    for state, share in shares.items():
        print(f"{state}: {share:.2f} of {bare_gbit:.1f} Gbit/s (target {LEAST_SHARE_OF_BARE_TCP})")
    print(f"takeover: {takeover_ms:.1f} ms (target {MOST_TAKEOVER_MS})")
    print(f"writing: {write_gbit:.1f} Gbit/s (target {LEAST_WRITE_GBIT})")
    print(f"an idle node: {idle_percent:.1f}% of a core (target {MOST_IDLE_PERCENT})")
    rates_met = min(shares.values()) >= LEAST_SHARE_OF_BARE_TCP and write_gbit >= LEAST_WRITE_GBIT
    return not (rates_met and takeover_ms <= MOST_TAKEOVER_MS and idle_percent <= MOST_IDLE_PERCENT)


if __name__ == "__main__":
    sys.exit(main())
