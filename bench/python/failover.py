"""Times the failing over of a dead host's 15 sessions among many, with TLS and three racks down.

Run it with the Python that has the package. It needs about 60 kB of memory for each session.
It also times a race of 50 claims, and a claim beside a plain resume.
"""

import argparse
import asyncio
import json
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable
from functools import partial
from pathlib import Path
from typing import Any

import shardkeep
import shardkeep.aio

Connect = Callable[[], shardkeep.aio.Client]

SESSIONS_OF_A_HOST = 15
FILLING_CLIENTS = 6  # Each has one thread, which creates under a thousand sessions a second.
CREATED_AT_ONCE = 32  # By each.
ROUNDS = 20


def run(*words: object) -> str:
    return subprocess.check_output([sys.executable, "-m", "shardkeep", *map(str, words)], text=True)


async def report(what: str, step: Callable[[int], Awaitable[Any]], first: int = 0) -> None:
    took = []
    for number in range(first, first + ROUNDS):
        began = time.monotonic()
        await step(number)
        took.append(1000 * (time.monotonic() - began))
    print(f"{what}: median {statistics.median(took):.1f} ms, worst {max(took):.1f} ms", flush=True)


async def fill(connect: Connect, sessions: int) -> None:
    numbers, began = iter(range(sessions)), time.monotonic()

    async def create_some(client: shardkeep.aio.Client) -> None:
        for number in numbers:
            if (number + 1) % (sessions // 4) == 0:
                print(f"{number + 1} sessions after {time.monotonic() - began:.0f} s", flush=True)
            owner = f"host-{number // SESSIONS_OF_A_HOST}"
            async with client.create(f"s{number}", owner=owner) as session:
                await session.append(bytes(100), critical=True)

    clients = [connect() for _ in range(FILLING_CLIENTS)]
    await asyncio.gather(*map(create_some, clients * CREATED_AT_ONCE))


async def measure(connect: Connect, sessions: int, kill: Callable[[], Any]) -> None:
    await fill(connect, sessions)
    client = connect()
    last = await client.create("one")

    async def take(claim: shardkeep.Claim) -> None:
        async with client.resume(claim.name, owner="new", if_generation=claim.generation) as mine:
            await mine.append(await mine.read(0), critical=True)

    async def fail_over(host: int) -> None:
        claims = await client.owned_by(f"host-{host}")
        if len(claims) != SESSIONS_OF_A_HOST:
            sys.exit(f"host-{host} has {len(claims)} sessions")
        await asyncio.gather(*map(take, claims))

    async def resume(_: int, *, conditionally: bool = True) -> None:
        nonlocal last
        last = await client.resume("one", if_generation=last.generation if conditionally else None)

    async def race(_: int) -> None:
        nonlocal last
        rivals = [client.resume("one", if_generation=last.generation) for _ in range(50)]
        outcomes = await asyncio.gather(*rivals, return_exceptions=True)
        [last] = [one for one in outcomes if isinstance(one, shardkeep.aio.Session)]
        await last.append(b"step")

    await report("a resume", lambda number: resume(number, conditionally=False))
    await report("a claim", resume)
    await report("50 rivals, and the winner's append", race)
    await report("finding a host's sessions", lambda host: client.owned_by(f"host-{host}"))
    await report("failing over", fail_over)
    kill()
    await report("failing over, three racks down", fail_over, first=ROUNDS)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--sessions", type=int, default=200_000)
    sessions = max(parser.parse_args().sessions, 2 * ROUNDS * SESSIONS_OF_A_HOST)
    with tempfile.TemporaryDirectory() as folder:
        tls, state = Path(folder, "tls"), f"--dir={folder}/state"
        run("certs", tls)
        run("up", "--detach", state, f"--tls={tls}", f"--memory={64 + sessions // 400}MiB")
        try:
            cluster = json.loads(Path(folder, "state/cluster.json").read_text())
            token = run("token", tls, "--tenant=bench", f"--etcd-quota={16 * sessions}KiB")
            connect = partial(
                shardkeep.aio.connect, cluster["seeds"], token=token, tls=tls / "ca.pem"
            )
            racks = [node["rack"] for node in cluster["nodes"][:3]]
            asyncio.run(measure(connect, sessions, lambda: run("kill", state, *racks)))
        finally:
            run("down", state)


if __name__ == "__main__":
    main()
