"""Compares the package with the C++ client on 2 MiB blocks, alternately, on a local cluster.

build/venv/bin/python python/bench/throughput.py build/shardkeep-throughput
"""

import argparse
import statistics
import subprocess
import sys
import time
from collections import defaultdict

import shardkeep
from shardkeep import USUAL_BLOCK_BYTES as BLOCK_BYTES


def python_half(seeds, blocks):
    client = shardkeep.connect(seeds)
    session = client.create("throughput")
    data = memoryview(bytearray(b"\1") * (blocks * BLOCK_BYTES))

    def block(index):
        return data[index * BLOCK_BYTES : (index + 1) * BLOCK_BYTES]

    def measure(name, calls):
        began = time.perf_counter()
        for _ in calls:
            pass
        print(name, len(data) / (time.perf_counter() - began) / 1e6)

    measure("append", (session.append(block(i)) for i in range(blocks)))
    measure("extend", map(session.extend, [data]))
    measure("read_into", (session.read_into(i, block(i)) for i in range(blocks)))
    measure("view", map(session.view, range(blocks)))
    measure("read", map(session.read, range(blocks)))
    session.truncate(blocks)
    measure("blocks(copy=False)", session.blocks(copy=False))
    measure("blocks()", session.blocks())
    client.delete("throughput")


def compare(program, blocks, rounds):
    rates = defaultdict(lambda: {"C++": [], "Python": []})
    commands = {"C++": [program], "Python": [sys.executable, __file__, "--python-half"]}
    for _ in range(rounds):
        for language, command in commands.items():
            with shardkeep.LocalCluster(racks=14, memory=f"{blocks * 3 // 4 + 16}MiB") as cluster:
                output = subprocess.check_output([*command, cluster.seeds, str(blocks)], text=True)
            for name, rate in map(str.split, output.splitlines()):
                rates[name][language].append(round(float(rate)))
    print("| call | C++, MB/s | Python, MB/s | ratio of medians |\n|---|---|---|---|")
    for name, runs in rates.items():
        ratio = statistics.median(runs["Python"]) / statistics.median(runs["C++"])
        cells = [", ".join(map(str, run)) for run in runs.values()]
        print(f"| `{name}` | {' | '.join(cells)} | {ratio:.2f} |")


if __name__ == "__main__":
    if sys.argv[1:2] == ["--python-half"]:
        python_half(sys.argv[2], int(sys.argv[3]))
    else:
        parser = argparse.ArgumentParser(description=__doc__)
        parser.add_argument("program", help="the C++ half")
        parser.add_argument("--blocks", type=int, default=512)
        parser.add_argument("--rounds", type=int, default=3)
        compare(**vars(parser.parse_args()))
