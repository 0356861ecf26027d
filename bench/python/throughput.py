"""Compares the package with the C++ client on 2 MiB blocks, on a local cluster.

    build/venv/bin/python bench/python/throughput.py build/shardkeep-throughput

The two take turns in short bursts, so that whatever else the machine does hits both alike. Each
figure is the median of a round's bursts, and each round has a new cluster and new processes.
"""

import argparse
import sys
import time
from collections import defaultdict
from statistics import median
from subprocess import PIPE, Popen

import shardkeep
from shardkeep import USUAL_BLOCK_BYTES as BLOCK_BYTES

BLOCKS = 64
CALLS = {
    "append": lambda session, data: map(session.append, split(data)),
    "extend": lambda session, data: map(session.extend, [data]),
    "read": lambda session, data: map(session.read, range(BLOCKS)),
    "read_into": lambda session, data: map(session.read_into, range(BLOCKS), split(data)),
    "blocks()": lambda session, data: session.blocks(),
    "blocks(copy=False)": lambda session, data: session.blocks(copy=False),
}


def split(data):
    return (data[at : at + BLOCK_BYTES] for at in range(0, len(data), BLOCK_BYTES))


def python_half(seeds):
    session = shardkeep.connect(seeds).create("python")
    data = memoryview(bytearray(b"\1") * (BLOCKS * BLOCK_BYTES))
    session.extend(data)
    for name in sys.stdin:
        began = time.perf_counter()
        for _ in CALLS[name.strip()](session, data):
            pass
        took = time.perf_counter() - began
        session.truncate(BLOCKS)
        print(len(data) / took / 1e6, flush=True)


def one_round(program, bursts):
    """The median rate for each call, of C++ and of Python."""
    rates = defaultdict(lambda: ([], []))
    pipes = {"stdin": PIPE, "stdout": PIPE, "text": True}
    with (
        shardkeep.LocalCluster(racks=14, memory="128MiB") as cluster,
        Popen([program, cluster.seeds, str(BLOCKS)], **pipes) as cpp,
        Popen([sys.executable, __file__, "--python-half", cluster.seeds], **pipes) as python,
    ):
        for name in reversed(CALLS):  # Reads first, before compaction has anything to do.
            for _ in range(bursts):
                for half, its_rates in zip((cpp, python), rates[name]):
                    print(name, file=half.stdin, flush=True)
                    its_rates.append(float(half.stdout.readline()))
    return {name: [median(half) for half in halves] for name, halves in rates.items()}


def compare(program, bursts):
    rounds = [one_round(program, bursts) for _ in range(3)]
    print("| call | C++, MB/s | Python, MB/s | ratios |\n|---|---|---|---|")
    for name in CALLS:
        pairs = [found[name] for found in rounds]
        cells = zip(*((f"{cpp:.0f}", f"{ours:.0f}", f"{ours / cpp:.2f}") for cpp, ours in pairs))
        print(f"| `{name}` | {' | '.join(map(', '.join, cells))} |")


if __name__ == "__main__":
    if sys.argv[1:2] == ["--python-half"]:
        python_half(sys.argv[2])
    else:
        parser = argparse.ArgumentParser(description=__doc__)
        parser.add_argument("program", help="the C++ half")
        parser.add_argument("--bursts", type=int, default=11)
        compare(**vars(parser.parse_args()))
