"""Times following with TLS: a follower's delay, idle followers' processor time, and a crowd's cost.

Run it with the Python that has the package, on at least 16 cores. Every report is checked.
"""

import argparse
import asyncio
import json
import multiprocessing
import os
import statistics
import struct
import subprocess
import sys
import tempfile
import time
from multiprocessing.queues import Queue
from pathlib import Path
from typing import Any

import shardkeep
import shardkeep.aio

Settings = dict[str, Any]
PROCESSES_OF_A_CROWD = 10
SPAWN = multiprocessing.get_context("spawn")


def run(*words: object) -> str:
    return subprocess.check_output([sys.executable, "-m", "shardkeep", *map(str, words)], text=True)


def cpu_s(pids: list[int]) -> float:
    tasks = (task for pid in pids for task in Path(f"/proc/{pid}/task").iterdir())
    return sum(int((task / "schedstat").read_text().split()[0]) for task in tasks) / 1e9


def follow(settings: Settings, name: str, count: int, clients: int, out: "Queue[Any]") -> None:
    """Follows until the session is deleted, and gives the times at which each length was seen."""

    async def one(reader: shardkeep.aio.Session) -> list[tuple[int, float]]:
        seen, length = [], len(reader)
        try:
            while True:
                if changes := await reader.await_changes(timeout=10):
                    seen.append((changes.length, time.monotonic()))
                    if (
                        changes.indexes[:1] != [length]
                        or len(changes.indexes) != len(reader) - length
                    ):
                        os._exit(1)
                    length = changes.length
        except shardkeep.NotFound:
            return seen

    async def main() -> None:
        own = [shardkeep.aio.connect(**settings) for _ in range(clients)]
        readers = [await own[number % clients].open(name) for number in range(count)]
        out.put("ready")
        out.put(await asyncio.gather(*map(one, readers)))

    asyncio.run(main())


def append_beside(
    owners: Settings, followers: Settings, count: int, pause_s: float, *, apart: bool = False
) -> str:
    """Appends 4 KiB at a time for 5 s. With `apart`, each follower has a client of its own."""
    name, out = f"followed-{time.monotonic_ns()}", SPAWN.Queue()
    with shardkeep.connect(**owners) as client:
        session, acknowledged = client.create(name), []
        shares = [len(range(i, count, PROCESSES_OF_A_CROWD)) for i in range(PROCESSES_OF_A_CROWD)]
        crowd = [
            SPAWN.Process(target=follow, args=(followers, name, n, n if apart else 1, out))
            for n in shares
            if n
        ]
        for process in crowd:
            process.start()
        for _ in crowd:
            out.get(timeout=120)
        time.sleep(0.5)
        end = time.monotonic() + 5
        while time.monotonic() < end:
            session.append(struct.pack("d", end) * 512)
            acknowledged.append(time.monotonic())
            if pause_s:
                time.sleep(pause_s)
        time.sleep(2)
        client.delete(name)
    delays_ms = []
    for seen in (one for _ in crowd for one in out.get(timeout=120)):
        if seen[-1][0] != len(acknowledged):
            sys.exit("a follower has missed the last append")
        lengths = [0, *(length for length, _ in seen)]
        for first, (length, at) in zip(lengths, seen, strict=False):
            delays_ms += [1000 * (at - began) for began in acknowledged[first:length:7]]
    text = f"{len(acknowledged) / 5:.0f} appends/s"
    if delays_ms:
        cuts = statistics.quantiles(delays_ms, n=100)
        text += f", seen after {cuts[49]:.2f} ms, p99 {cuts[98]:.2f}"
    return text


async def idle(settings: Settings, pids: list[int], sessions: int, timeouts: list[float]) -> None:
    client = shardkeep.aio.connect(**settings)
    readers = []
    for number in range(sessions):
        async with client.create(f"idle-{number}") as session:
            await session.append(bytes(100))
        readers.append(await client.open(f"idle-{number}"))

    async def wait(reader: shardkeep.aio.Session, after_s: float, timeout: float) -> None:
        await asyncio.sleep(after_s)
        while await reader.await_changes(timeout=timeout) is None:
            pass
        sys.exit("an idle session has changed")

    await asyncio.sleep(10)
    for timeout in [0, *timeouts]:
        spread = [(reader, timeout * i / sessions) for i, reader in enumerate(readers) if timeout]
        tasks = [asyncio.create_task(wait(reader, at, timeout)) for reader, at in spread]
        await asyncio.sleep(timeout + 1)
        before = cpu_s(pids), cpu_s([os.getpid()])
        await asyncio.sleep(10)
        nodes, own = (cpu_s(pids) - before[0]) / 10, (cpu_s([os.getpid()]) - before[1]) / 10
        what = f"followed with timeouts of {timeout} s" if timeout else "not followed"
        print(f"{sessions} idle, {what}: nodes {nodes:.3f} cores, client {own:.3f}", flush=True)
        for task in tasks:
            task.cancel()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("parts", nargs="*", help="of delay, idle and crowd (default: all)")
    parts = parser.parse_args().parts or ["delay", "idle", "crowd"]
    with tempfile.TemporaryDirectory() as folder:
        tls, state = Path(folder, "tls"), f"--dir={folder}/state"
        run("certs", tls)
        run("up", "--detach", state, f"--tls={tls}", "--memory=256MiB")
        try:
            cluster = json.loads(Path(folder, "state/cluster.json").read_text())
            owners, readers = (
                {"seeds": cluster["seeds"], "tls": tls / "ca.pem"}
                | {"token": run("token", tls, "--tenant=bench", *flags)}
                for flags in ([], ["--read-only"])
            )
            if "delay" in parts:
                print("one, paced:", append_beside(owners, owners, 1, 0.003))
                print("one read-only, paced:", append_beside(owners, readers, 1, 0.003))
                print("one, flat out:", append_beside(owners, owners, 1, 0))
                print("one read-only, flat out:", append_beside(owners, readers, 1, 0), flush=True)
            if "crowd" in parts:
                print("none:", append_beside(owners, owners, 0, 0))
                print("500:", append_beside(owners, owners, 500, 0))
                print("500 clients:", append_beside(owners, owners, 500, 0, apart=True))
                print("500 read-only:", append_beside(owners, readers, 500, 0))
                print("500, paced:", append_beside(owners, owners, 500, 0.5), flush=True)
            if "idle" in parts:
                asyncio.run(idle(owners, [node["pid"] for node in cluster["nodes"]], 1000, [10, 1]))
        finally:
            run("down", state)


if __name__ == "__main__":
    main()
