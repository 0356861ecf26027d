#!/usr/bin/env python3
"""Measures what a small block costs one client and its nodes over loopback.

For each size it writes a session as one pipeline, takes it over, and streams it back. Last, it
resumes a session for each of many appends. The nodes' CPU includes their background work.
"""

import argparse
import json
import os
import subprocess
import tempfile
from pathlib import Path

BLOCKS_BY_SIZE = {100: 40_000, 4096: 40_000, 32_768: 20_000}


def _run(*command):
    words = [str(word) for word in command]
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True).stdout


def _cpu_seconds(nodes):
    fields = [Path(f"/proc/{node['pid']}/stat").read_text().split(")")[1].split() for node in nodes]
    return sum(int(f[11]) + int(f[12]) for f in fields) / os.sysconf("SC_CLK_TCK")


def _measure(build, cluster, command, blocks, size):
    before = _cpu_seconds(cluster["nodes"])
    answer = _run(build / "shardkeep-smallbench", command, blocks, size, cluster["seeds"])
    nodes_s = _cpu_seconds(cluster["nodes"]) - before
    wall_s, client_s, replies = map(float, answer.split())
    print(
        f"{command:7}{size:6} B {blocks / wall_s:8.0f} blocks/s, each with "
        f"{replies / blocks:.1f} replies and CPU: "
        f"client {client_s / blocks * 1e6:.0f} us, nodes {nodes_s / blocks * 1e6:.0f} us",
        flush=True,
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--turns", type=int, default=3000, help="(default: 3000)")
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    arguments = parser.parse_args()
    build = arguments.build.resolve()
    if not (build / "shardkeep-smallbench").exists():
        parser.error(f"{build} has no shardkeep-smallbench: run `make everything`")

    with tempfile.TemporaryDirectory() as folder:
        _run(build / "shardkeep", "up", "--dir", folder, "--memory", "256MiB", "--detach")
        try:
            cluster = json.loads(Path(folder, "cluster.json").read_text())
            for size, blocks in BLOCKS_BY_SIZE.items():
                for command in ("write", "resume", "read"):
                    _measure(build, cluster, command, blocks, size)
            if arguments.turns:
                _measure(build, cluster, "turns", arguments.turns, 100)
        finally:
            _run(build / "shardkeep", "down", "--dir", folder)


if __name__ == "__main__":
    main()
