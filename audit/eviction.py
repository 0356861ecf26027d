"""The scene `eviction`, which offers a cluster three times its memory in evictable sessions."""

import asyncio
from signal import SIGCONT, SIGSTOP

from .cluster import Cluster
from .limits import fill, ok
from .recording_client import Handle, RecordingClient

FLAGS = ["--racks=14", "--memory=16MiB"]
MIN_IDLE_S = 2
BLOCKS = 4
BLOCK_BYTES = 500_000
SESSIONS = 3 * 14 * (16 << 20) // (BLOCKS * BLOCK_BYTES)
# About 70 sessions fit. Those that are too young to go must be far fewer.
PAUSE_S = 0.15


async def eviction(cluster: Cluster) -> None:
    cluster.ask("eviction", f"--min-idle={MIN_IDLE_S}")
    cluster.record.note("setting", min_idle_s=MIN_IDLE_S)
    cluster.declare_damage(1)
    client = cluster.connect()
    await fill(cluster, client, "kept")
    handles: list[Handle] = []
    others = [use_the_oldest(cluster, cluster.connect(), handles) for _ in range(3)]
    tasks = [asyncio.create_task(each) for each in others]
    offering = asyncio.create_task(offer(cluster, client, handles))
    while not offering.done():
        await fail_a_node(cluster)
    await offering
    for task in tasks:
        task.cancel()

    if kept := await client.acquire("resume", "kept", ok("evict")):
        await kept.scan(expect=ok("evict"))
    await client.acquire("open", "cached-0", ["evict", ["not_found"]])
    for number in range(SESSIONS):
        if reader := await client.acquire("open", f"cached-{number}"):
            await reader.scan()


async def offer(cluster: Cluster, client: RecordingClient, handles: list[Handle]) -> None:
    for number in range(SESSIONS):
        name = f"cached-{number}"
        if handle := await client.acquire("create", name, ok("evict"), evictable=True):
            for _ in range(BLOCKS):
                await handle.put(cluster.rng, BLOCK_BYTES, expect=ok("evict"))
            if number > 0:  # The first is left alone, and so must go.
                handles.append(handle)
        await asyncio.sleep(PAUSE_S)


async def use_the_oldest(cluster: Cluster, client: RecordingClient, handles: list[Handle]) -> None:
    """Reads the sessions that are next to go until they have gone, and rescues some just before."""
    while True:
        await asyncio.sleep(0.05)
        if len(handles) < 50:
            continue
        handle = handles.pop(0)
        name = handle.session.name
        reader = await client.acquire("open", name)
        for _ in range(cluster.rng.choice([1, 10, 100])):
            if not reader or (await reader.read(cluster.rng.randrange(BLOCKS)))["outcome"] != "ok":
                break
            await asyncio.sleep(0.02)
        if cluster.rng.random() < 0.1:
            await client.acquire("resume", name)
        elif cluster.rng.random() < 0.2:
            await client.acquire("open", name, touch=True)
            await asyncio.sleep(MIN_IDLE_S / 2)
            await client.check_listed(name)
        elif cluster.rng.random() < 0.2:
            await handle.put(cluster.rng, 100)


async def fail_a_node(cluster: Cluster) -> None:
    node = [cluster.rng.choice(cluster.nodes)]
    pause = cluster.rng.random() < 0.5
    cluster.send(node, SIGSTOP) if pause else cluster.stop(node)
    await asyncio.sleep(cluster.rng.choice([0, 0.3, 1]))
    cluster.send(node, SIGCONT) if pause else cluster.start(node)
    await asyncio.sleep(5)
