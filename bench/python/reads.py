"""Times Python's ways to read a session, and `shardkeep get`, in turn with C++, and with TLS.

Run it with the Python that has the package, after `make everything`. The readers get four cores,
and the nodes the others. It exits with 1 if one takes over 15% longer than C++.
"""

import argparse
import asyncio
import contextlib
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

import shardkeep
import shardkeep.aio

READERS_CORES = 4
MOST_OVER_CPP = 1.15
Work = Callable[[], object]


def run(*command: str | Path) -> str:
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True).stdout


def run_silently(*command: str | Path) -> None:
    subprocess.run(command, check=True, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)


def start_cluster(stack: contextlib.ExitStack, program: Path, mib: int) -> None:
    folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
    tls, where = folder / "tls", f"--dir={folder}/cluster"
    cores = sorted(os.sched_getaffinity(0))
    run(program, "certs", tls)
    os.environ["SHARDKEEP_TLS"] = str(tls / "ca.pem")
    os.environ["SHARDKEEP_TOKEN"] = run(program, "token", tls, "--admin").strip()
    os.sched_setaffinity(0, cores[READERS_CORES:] or cores)
    memory = f"--memory={mib // 6 + 32}MiB"
    run(program, "up", "--detach", where, f"--tls={tls}", "--racks=16", memory)
    stack.callback(run, program, "down", where)
    os.sched_setaffinity(0, cores[:READERS_CORES])
    cluster = json.loads((folder / "cluster/cluster.json").read_text())
    os.environ["SHARDKEEP_SEEDS"] = cluster["seeds"]


def compare(name: str, ours: Work, cpp: Work, rounds: int) -> bool:
    """Prints a row, and returns whether its target is met. The first round warms up."""

    def time_ms(work: Work) -> float:
        began = time.perf_counter()
        work()
        return (time.perf_counter() - began) * 1e3

    _, *pairs = ((time_ms(cpp), time_ms(ours)) for _ in range(rounds + 1))
    cells = [f"{statistics.median(ms):.0f} ({max(ms):.0f})" for ms in zip(*pairs, strict=True)]
    ratio = statistics.median(ours_ms / cpp_ms for cpp_ms, ours_ms in pairs)
    print(f"| {name} | {' | '.join(cells)} | {ratio:.2f} |", flush=True)
    return ratio <= MOST_OVER_CPP


def measure(build: Path, mib: int, block_kib: int, rounds: int) -> bool:
    name, content, size = str(block_kib), os.urandom(mib << 20), block_kib << 10
    memory = memoryview(bytearray(len(content)))
    parts = [memory[at : at + size] for at in range(0, len(memory), size)]
    client, pipe = shardkeep.connect(), subprocess.PIPE
    client.create(name).extend(content, block_bytes=size, critical=True)
    session, program = client.open(name), build / "shardkeep-reads"

    def stream(copy: bool) -> None:
        for _ in session.blocks(copy=copy):
            pass

    async def stream_with_asyncio() -> None:
        async for _ in awaited.blocks(copy=False):
            pass

    def in_cpp(way: str) -> None:
        print(way, file=cpp.stdin, flush=True)
        if not (cpp.stdout and cpp.stdout.readline()):
            raise RuntimeError("the C++ half has failed")

    with (
        subprocess.Popen([program, name], stdin=pipe, stdout=pipe, text=True) as cpp,
        asyncio.Runner() as loop,
    ):
        awaited = loop.run(shardkeep.aio.connect().open(name))
        ways: list[tuple[str, str, Work]] = [
            ("restore", "", lambda: session.restore(memory)),
            ("read_batch", "", lambda: session.read_batch(range(len(parts)), parts)),
            ("blocks", "", partial(stream, copy=True)),
            ("blocks", ", copy=False", partial(stream, copy=False)),
            ("blocks", ", copy=False, asyncio", lambda: loop.run(stream_with_asyncio())),
        ]
        met = [
            compare(f"{block_kib} KiB: {way}{how}", work, partial(in_cpp, way), rounds)
            for way, how, work in ways
        ]
    get = partial(run_silently, build / "shardkeep", "get", name)
    met.append(compare(f"{block_kib} KiB: get", get, partial(run_silently, program, name), rounds))
    if memory.tobytes() != content:
        raise RuntimeError("the bytes are wrong")
    return all(met)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--mib", type=int, default=256)
    parser.add_argument("--block-kib", type=int, nargs="+", default=[2048, 64, 16])
    parser.add_argument("--rounds", type=int, default=7)
    parser.add_argument("--build", type=Path, default=Path(__file__).resolve().parents[2] / "build")
    given = parser.parse_args()
    with contextlib.ExitStack() as stack:
        start_cluster(stack, given.build / "shardkeep", given.mib * len(given.block_kib))
        print("| median (worst), ms | C++ | this | ratio |\n|---|--:|--:|--:|")
        met = [measure(given.build, given.mib, kib, given.rounds) for kib in given.block_kib]
    return not all(met)


if __name__ == "__main__":
    sys.exit(main())
