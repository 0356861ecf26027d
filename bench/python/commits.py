"""Compares a commit with the same batch of appends, in turns, with TLS, through each interface.

Run it with the Python that has the package, after `make everything`. Each figure is the median of
the rounds' ratios. It exits with 1 if a commit takes over 1.2 times the batch's processor time.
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
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import shardkeep
import shardkeep.aio

MOST_OVER_A_BATCH = 1.2
# Blocks in a call, bytes in a block, and calls in a round.
INPUTS = [(1, 4096, 200), (16, 4096, 100), (16_384, 4096, 1), (256, 65_536, 4), (512, 2 << 20, 1)]


async def serve_in_python(interface: str, count: int, size: int) -> None:
    """As commits.cc does."""

    async def outcome(call: Any) -> Any:
        return await call if asyncio.iscoroutine(call) else call

    client = (shardkeep.aio if interface == "asyncio" else shardkeep).connect(timeout=300)
    session, blocks = await outcome(client.resume("bench")), [b"\1" * size] * count
    calls: dict[str, Callable[[], Any]] = {
        "truncate": lambda: session.truncate(0),
        "batch": lambda: session.append_batch(blocks),
        "commit": lambda: session.commit(appends=blocks),
    }
    for kind, times in map(str.split, sys.stdin):
        for _ in range(int(times)):
            await outcome(calls[kind]())
        print(flush=True)


@contextlib.contextmanager
def secure_cluster(program: Path) -> Iterator[list[int]]:
    """Gives the nodes' process ids."""

    def run(*words: str | Path) -> str:
        return subprocess.check_output([program, *words], text=True).strip()

    with tempfile.TemporaryDirectory() as folder:
        tls, where = Path(folder, "tls"), f"--dir={folder}/cluster"
        run("certs", tls)
        os.environ["SHARDKEEP_TLS"] = str(tls / "ca.pem")
        os.environ["SHARDKEEP_TOKEN"] = run("token", tls, "--admin")
        run("up", "--detach", where, f"--tls={tls}", "--racks=14", "--memory=400MiB")
        try:
            cluster = json.loads(Path(folder, "cluster/cluster.json").read_text())
            os.environ["SHARDKEEP_SEEDS"] = cluster["seeds"]
            yield [node["pid"] for node in cluster["nodes"]]
        finally:
            run("down", where)


def processor_s(pids: list[int]) -> float:
    """The number is that of a process's clock, as clock_getcpuclockid(3) makes it."""
    return sum(time.clock_gettime(~pid << 3 | 2) for pid in pids)


def compare(command: list[str], calls: int, nodes: list[int], rounds: int) -> list[float]:
    """The ratios of the client's processor time, of that with the nodes', and of the wait."""
    with subprocess.Popen(
        command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as client:

        def ask(kind: str, times: int) -> None:
            print(kind, times, file=client.stdin, flush=True)
            if not (client.stdout and client.stdout.readline()):
                sys.exit(f"{kind} has failed")

        def clocks() -> list[float]:
            return [processor_s([client.pid]), processor_s([client.pid, *nodes]), time.monotonic()]

        def cost(kind: str) -> list[float]:
            before = clocks()
            ask(kind, calls)
            spent = [now - then for now, then in zip(clocks(), before)]
            ask("truncate", 1)
            time.sleep(0.2)  # The nodes free the blocks.
            return spent

        ratios = []
        for number in range(rounds + 1):  # The first round warms up.
            costs = {
                kind: cost(kind) for kind in sorted(["batch", "commit"], reverse=number % 2 == 1)
            }
            ratios.append(
                [commit / batch for commit, batch in zip(costs["commit"], costs["batch"])]
            )
    return [statistics.median(column) for column in zip(*ratios[1:])]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[2] / "build")
    parser.add_argument("--rounds", type=int, default=6)
    parser.add_argument("--serve", nargs=3, help=argparse.SUPPRESS)
    args = parser.parse_args()
    if args.serve:
        asyncio.run(serve_in_python(args.serve[0], *map(int, args.serve[1:])))
        return 0
    native, python = [str(args.build / "shardkeep-commits")], [sys.executable, __file__, "--serve"]
    worst = 0.0
    print(
        "| Blocks | Interface | Client's processor | With the nodes' | Wait |\n|---|---|--:|--:|--:|"
    )
    with secure_cluster(args.build / "shardkeep") as nodes, shardkeep.connect() as client:
        client.create("bench").close()
        for count, size, calls in INPUTS:
            for interface in ("c++", "c", "python", "asyncio"):
                server = native if interface.startswith("c") else python
                command = [*server, interface, str(count), str(size)]
                ratios = compare(command, calls, nodes, args.rounds)
                worst = max(worst, ratios[1])
                figures = " | ".join(f"{ratio:.2f}" for ratio in ratios)
                print(
                    f"| {count:,} of {size // 1024:,} KiB | {interface} | {figures} |", flush=True
                )
    return int(worst > MOST_OVER_A_BATCH)


if __name__ == "__main__":
    sys.exit(main())
