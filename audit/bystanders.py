"""The scene `bystanders`: sessions work at a steady pace while the cluster has its troubles.

Their calls are timed, so run it on a machine that has nothing else to do.
"""

import asyncio
import random
import time
from signal import SIGCONT, SIGSTOP, SIGTERM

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
RESTARTS = 6
ETCD_OUTAGE_S = 8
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
    for trouble in (restart_nodes_in_turn, freeze_etcds_majority, lose_three_racks):
        failure = cluster.record.begin("failure", what=trouble.__name__.replace("_", " "))
        await trouble(cluster)
        cluster.record.end(failure)
    await stay_calm(cluster)
    until.set()
    await load


async def restart_nodes_in_turn(cluster: Cluster) -> None:
    damage = cluster.declare_damage(1)
    for node in cluster.rng.sample(cluster.nodes, RESTARTS):
        # On another thread, or the timed calls would wait for the process to end.
        await asyncio.to_thread(cluster.stop, [node], SIGTERM)
        await asyncio.sleep(0.5)
        await asyncio.to_thread(cluster.start, [node])
        await asyncio.sleep(1.5)
    await is_repaired(cluster)
    cluster.record.end(damage)


async def freeze_etcds_majority(cluster: Cluster) -> None:
    majority = cluster.rng.sample(cluster.etcd, len(cluster.etcd) // 2 + 1)
    cluster.send(majority, SIGSTOP)
    await asyncio.sleep(ETCD_OUTAGE_S)
    cluster.send(majority, SIGCONT)
    await is_repaired(cluster)


async def lose_three_racks(cluster: Cluster) -> None:
    cluster.declare_damage(3)
    # Stopped processes neither answer nor close their connections, like machines without power.
    cluster.send(cluster.rng.sample(cluster.nodes, 3), SIGSTOP)
    await is_repaired(cluster, nodes_down=3)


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
