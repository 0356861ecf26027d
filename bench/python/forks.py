"""Times snapshots and forks on real processes with TLS, and counts the room that they take.

Run it with the Python that has the package. It needs about 5 GB of memory. It checks what it reads.
"""

import argparse
import asyncio
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Awaitable, Callable, Iterable
from pathlib import Path
from typing import Any, TypeVar

import shardkeep
from shardkeep.aio import Client

T = TypeVar("T")
Connect = Callable[[], Client]

MIB = 1 << 20
BASE_BYTES = 500 * MIB
ROUNDS = 30
AT_ONCE = 128


def run(*words: object) -> str:
    return subprocess.check_output([sys.executable, "-m", "shardkeep", *map(str, words)], text=True)


async def in_turn(steps: dict[str, Callable[[int], Awaitable[Any]]], rounds: int = ROUNDS) -> None:
    """Alternates between the steps, and compares each with the first."""
    took: dict[str, list[float]] = {what: [] for what in steps}
    for number in range(rounds):
        for what, step in steps.items():
            began = time.monotonic()
            await step(number)
            took[what].append(1000 * (time.monotonic() - began))
    first = statistics.median(next(iter(took.values())))
    for what, times in took.items():
        median = statistics.median(times)
        print(
            f"{what}: {median:.1f} ms ({median / first:.2f}x), worst {max(times):.1f}", flush=True
        )


async def side_by_side(step: Callable[[int], Awaitable[T]], count: int) -> list[T]:
    numbers, results = iter(range(count)), {}

    async def work() -> None:
        for number in numbers:
            results[number] = await step(number)

    await asyncio.gather(*(work() for _ in range(AT_ONCE)))
    return [results[number] for number in range(count)]


async def delete(client: Client, names: Iterable[str]) -> None:
    doomed = list(names)
    await side_by_side(lambda number: client.delete(doomed[number]), len(doomed))


async def single(connect: Connect) -> None:
    client = connect()
    small, large = [await client.create(name, forkable=True) for name in ("small", "large")]
    await small.append(b"prompt")
    await large.extend(os.urandom(BASE_BYTES))
    little, much = await small.snapshot(), await large.snapshot()
    await in_turn(
        {
            "create": lambda number: client.create(f"plain-{number}"),
            "create, forkable": lambda number: client.create(f"other-{number}", forkable=True),
            "snapshot of 1 block": lambda _: small.snapshot(),
            "snapshot of 500 MiB": lambda _: large.snapshot(),
            "fork of 1 block": lambda number: client.fork(little, f"little-{number}"),
            "fork of 500 MiB": lambda number: client.fork(much, f"much-{number}"),
        }
    )


async def many(connect: Connect, client_count: int = 1) -> None:
    """Each child reads what it has inherited, and appends."""
    clients = [connect() for _ in range(client_count)]

    async def prompt(number: int) -> shardkeep.aio.Session:
        session = await clients[number % client_count].create(f"prompt-{number}", forkable=True)
        await session.append(b"%d" % number)
        return session

    async def work(number: int) -> None:
        base = number // 16
        async with clients[base % client_count].fork(snapshots[base], f"rollout-{number}") as child:
            if await child.read(0) != b"%d" % base:
                sys.exit(f"{child.name} has wrong bytes")
            await child.append(b"step")

    prompts = await side_by_side(prompt, 512)
    began = time.monotonic()
    snapshots = await side_by_side(lambda number: prompts[number].snapshot(), len(prompts))
    await side_by_side(work, 16 * len(prompts))
    took = time.monotonic() - began
    print(f"512 snapshots, and 8,192 forks at work in {client_count}: {took:.1f} s", flush=True)
    began = time.monotonic()
    await side_by_side(lambda number: prompts[number % 512].snapshot(keep_last=2), 8192)
    print(f"snapshots of many sessions: {8192 / (time.monotonic() - began):.0f} a second")


async def many_clients(connect: Connect) -> None:
    """Each client has one thread, which limits `many`."""
    await many(connect, client_count=4)


async def room(connect: Connect) -> None:
    client = connect()
    empty = (await client.usage()).bytes
    parent = await client.create("base", forkable=True)
    await parent.extend(data := os.urandom(BASE_BYTES))
    snapshot = await parent.snapshot()
    children = await side_by_side(lambda number: client.fork(snapshot, f"child-{number}"), 1000)
    await client.delete("base")
    print(f"1,000 children of 500 MiB: {((await client.usage()).bytes - empty) / MIB:.0f} MiB")
    await delete(client, (child.name for child in children[1:]))
    await children[0].restore(copy := bytearray(BASE_BYTES))
    if copy != data:
        sys.exit("the last child has wrong bytes")
    await client.delete(children[0].name)
    began = time.monotonic()
    while (left := (await client.usage()).bytes - empty) > 0 and time.monotonic() < began + 300:
        await asyncio.sleep(1)
    print(f"{time.monotonic() - began:.0f} s after the last has gone: {left} bytes", flush=True)


async def depth(connect: Connect) -> None:
    """Each ancestor has written a part. Every resume is a new client's, and reads all blocks."""
    client = connect()
    for part_bytes in (8 * MIB, 64 << 10):
        data = memoryview(os.urandom(31 * part_bytes))
        plain = await client.create(f"plain-{part_bytes}")
        await plain.extend(data, block_bytes=min(part_bytes, 2 * MIB), critical=True)
        deep = await client.create(f"deep-{part_bytes}-0", forkable=True)
        for level in range(31):
            if level > 0:
                name = f"deep-{part_bytes}-{level}"
                deep = await client.fork(await deep.snapshot(), name, forkable=True)
            await deep.extend(data[level * part_bytes :][:part_bytes])
        await compare_resumes(connect, plain.name, deep.name, bytes(data))


async def compare_resumes(connect: Connect, plain: str, deep: str, data: bytes) -> None:
    copies = {name: bytearray(len(data)) for name in (plain, deep)}

    async def resume(name: str) -> None:
        async with connect() as cold, cold.resume(name) as session:
            await session.restore(copies[name])

    size = f"{len(data) / MIB:.0f} MiB"
    steps: dict[str, Callable[[int], Awaitable[Any]]] = {
        f"resume of {size}, plain": lambda _: resume(plain),
        f"resume of {size}, at depth 30": lambda _: resume(deep),
    }
    await in_turn(steps, rounds=15)
    if any(copy != data for copy in copies.values()):
        sys.exit("a resume has given wrong bytes")


PARTS = {part.__name__: part for part in (single, many, many_clients, room, depth)}


def measure(part: str) -> None:
    with tempfile.TemporaryDirectory() as folder:
        tls, state = Path(folder, "tls"), f"--dir={folder}/state"
        run("certs", tls)
        run("up", "--detach", state, f"--tls={tls}", "--memory=192MiB")
        try:
            seeds = json.loads(Path(folder, "state/cluster.json").read_text())["seeds"]
            token = run("token", tls, "--tenant=bench")
            asyncio.run(
                PARTS[part](lambda: shardkeep.aio.connect(seeds, token=token, tls=tls / "ca.pem"))
            )
        finally:
            run("down", state)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--only", choices=PARTS, nargs="+", default=list(PARTS))
    for part in parser.parse_args().only:
        measure(part)


if __name__ == "__main__":
    main()
