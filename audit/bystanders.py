"""The scene `bystanders`: sessions work at a steady pace while three racks fail and are repaired.

Their calls are timed, so run it on a machine that has nothing else to do.
"""

import asyncio
import random
import time
from signal import SIGSTOP

from .cluster import Cluster
from .limits import ok
from .recording_client import Handle
from .storm import is_repaired

FLAGS = ["--racks=20", "--memory=160MiB"]
SESSIONS = 8
BLOCKS = 8
BLOCK_BYTES = 256 << 10
CALLS_PER_S = 50  # Of each session. One in four is a write.
BALLAST_BLOCKS = 64  # Of each of as many idle sessions, so that repair has a gigabyte to read.
CALM_S = 10
KEPT = ok("latency")


async def bystanders(cluster: Cluster) -> None:
    client = cluster.connect()
    handles = []
    for n in range(SESSIONS):
        ballast = await client.acquire("create", f"idle-{n}")
        for _ in range(BALLAST_BLOCKS):
            await ballast.put(cluster.rng, 2 << 20, critical=True)
        handles.append(await client.acquire("create", f"working-{n}"))
        for _ in range(BLOCKS):
            await handles[-1].put(cluster.rng, BLOCK_BYTES, critical=True)

    until = asyncio.Event()
    load = asyncio.gather(*(work(h, random.Random(cluster.rng.random()), until) for h in handles))
    await stay_calm(cluster)
    cluster.declare_damage(3)
    failure = cluster.record.begin("failure")
    # Stopped processes neither answer nor close their connections, like machines without power.
    cluster.send(cluster.rng.sample(cluster.nodes, 3), SIGSTOP)
    await is_repaired(cluster, nodes_down=3)
    cluster.record.end(failure)
    await stay_calm(cluster)
    until.set()
    await load


async def stay_calm(cluster: Cluster) -> None:
    calm = cluster.record.begin("calm")
    await asyncio.sleep(CALM_S)
    cluster.record.end(calm)


async def work(handle: Handle, rng: random.Random, until: asyncio.Event) -> None:
    """Notes when each call was due, so that a stall also counts for the calls that it delays."""
    due = time.monotonic()
    while not until.is_set():
        due += rng.expovariate(CALLS_PER_S)
        await asyncio.sleep(due - time.monotonic())
        index = rng.randrange(BLOCKS)
        kind = "write" if rng.random() < 0.25 else "read"
        if kind == "write":
            await handle.put(rng, BLOCK_BYTES, index, KEPT, critical=True)
        else:
            await handle.read(index, KEPT)
        handle.client.record.note("paced", kind=kind, due=due)
