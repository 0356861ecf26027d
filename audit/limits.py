"""The scenes `beyond`, `full` and `catalog`, which take a cluster past its limits.

They run on 14 racks, where every session has a slot on every node.
"""

import asyncio
import time
from signal import SIGCONT, SIGSTOP

from .cluster import Cluster, Process
from .recording_client import Handle, RecordingClient

FLAGS = ["--racks=14", "--memory=16MiB", "--etcd-members=3"]
BLOCKS = 8
TTL_S = 6
EXPIRY_TIMEOUT_S = 60


def ok(promise: str) -> list:
    return [promise, ["ok"]]


async def fill(cluster: Cluster, client: RecordingClient, name: str) -> Handle:
    handle = await client.acquire("create", name, critical_last=2)
    for index in range(BLOCKS):
        await handle.put(cluster.rng, cluster.rng.randint(1, 300_000), critical=index % 3 == 0)
    return handle


async def beyond(cluster: Cluster) -> None:
    """Too many racks fall silent and return; then all crash; then all get old memory, or none."""
    client = cluster.connect()
    handle = await fill(cluster, client, "doomed")
    reader = await client.acquire("open", "doomed")
    half = cluster.rng.sample(cluster.nodes, 7)  # That leaves fewer than k.
    for_now, lost = ["lost", ["lost_for_now"]], ["lost", ["lost"]]

    damage = cluster.declare_damage(7)
    cluster.send(half, SIGSTOP)
    reads = [who.read(i, for_now, into=True) for who in (handle, reader) for i in range(BLOCKS)]
    await asyncio.gather(*reads, client.acquire("open", "doomed", for_now))
    await handle.put(
        cluster.rng, 1000, expect=["racks", ["unavailable", "lost_for_now"]], timeout=5
    )
    cluster.send(half, SIGCONT)
    await asyncio.sleep(8)
    cluster.record.end(damage)
    await (await client.acquire("resume", "doomed", ok("lost"))).scan(expect=ok("lost"))

    cluster.declare_damage(14)
    cluster.stop(cluster.nodes)
    cluster.start(cluster.nodes)
    await asyncio.sleep(6)
    handle = await client.acquire("resume", "doomed", ok("crash"))
    await handle.scan(expect=ok("crash"))

    # The resume changes every vote and no block, so salvage must still find each block.
    for node in cluster.nodes:
        cluster.copy_arena(node)
    await client.acquire("resume", "doomed", ok("crash"))
    cluster.stop(cluster.nodes)
    for node in cluster.nodes:
        cluster.restore_arena(node)
    cluster.start(cluster.nodes)
    await asyncio.sleep(6)
    await client.acquire("resume", "doomed", ["salvage", ["lost"]])
    if salvaged := await client.acquire("open", "doomed", ok("salvage"), salvage=True):
        await asyncio.gather(*(salvaged.read(i, ok("salvage")) for i in range(BLOCKS)))
        await salvaged.put(cluster.rng, 10, expect=["salvage", ["invalid"]])

    handle = await fill(cluster, client, "wiped")
    cluster.cut_power(half)
    cluster.start(half)
    await asyncio.gather(*(handle.read(i, lost, into=True) for i in range(BLOCKS)))
    await client.acquire("resume", "wiped", lost)
    if salvaged := await client.acquire("open", "wiped", ok("salvage"), salvage=True):
        for _ in range(2):
            await asyncio.gather(*(salvaged.read(i, lost, into=True) for i in range(BLOCKS)))
    await client.delete("wiped", ok("lost"))


async def full(cluster: Cluster) -> None:
    """Pipelines run into a full cluster, which then loses two racks, and is emptied."""
    client = cluster.connect()
    handles = [await client.acquire("create", f"glutton-{i}", critical_last=i) for i in range(4)]
    expect = ["full", ["ok", "full"]]

    async def append_until_refused(handle: Handle) -> None:
        for _ in range(200):
            batch = cluster.rng.getrandbits(48)
            sizes = [cluster.rng.choice([100, 100_000, 2_000_000]) for _ in range(6)]
            calls = [handle.put(cluster.rng, size, batch=batch, expect=expect) for size in sizes]
            if any(result["outcome"] != "ok" for result in await asyncio.gather(*calls)):
                return

    for _ in range(3):
        await asyncio.gather(*map(append_until_refused, handles))
    cluster.declare_damage(2)
    victims = cluster.rng.sample(cluster.nodes, 2)
    cluster.cut_power(victims)
    for handle in handles:
        if handle := await client.acquire("resume", handle.session.name, ok("full")):
            await handle.scan(expect=ok("full"))
            await handle.change("truncate", len(handle) // 4, ok("full"))
            await handle.scan(expect=ok("full"))
    cluster.start(victims)
    await asyncio.sleep(5)
    if handle := await client.acquire("resume", "glutton-3", ok("full")):
        await handle.put(cluster.rng, 2_000_000, expect=ok("full"))
        await refuse_in_mid_pipeline(cluster, handle)


async def refuse_in_mid_pipeline(cluster: Cluster, handle: Handle) -> None:
    """The second append of each fails at once, for its name, while the rest are being made."""
    await handle.put(cluster.rng, 10, name="taken")
    for batch in range(1000, 1030):
        names = [None, "taken"] + [None] * 20
        await asyncio.gather(*(handle.put(cluster.rng, 10, batch=batch, name=n) for n in names))


async def catalog(cluster: Cluster) -> None:
    """etcd loses its majority, every node crashes before it is back, and then sessions expire."""
    client = cluster.connect()
    handle = await fill(cluster, client, "orphan")
    await fill(cluster, client, "spared")
    majority = cluster.rng.sample(cluster.etcd, 2)
    cluster.stop(majority)
    cluster.declare_damage(2)
    cluster.stop(cluster.rng.sample(cluster.nodes, 2))
    await asyncio.sleep(5)
    await handle.put(cluster.rng, 1000, expect=ok("no-etcd"))
    if new_owner := await cluster.connect().acquire("resume", "orphan", ok("no-etcd")):
        await new_owner.put(cluster.rng, 1000, index=0, expect=ok("no-etcd"))
        await new_owner.scan(expect=ok("no-etcd"))
    refused = ["no-etcd", ["unavailable", "in_doubt"]]
    await asyncio.gather(
        handle.read(0, ["fencing", ["fenced"]]),
        client.acquire("create", "newcomer", refused, timeout=4),
        client.delete("spared", refused, timeout=4),
    )
    await crash_all_before_etcd_returns(cluster, client, majority)
    ways = ("append", "resume", "demote", "touch")
    await asyncio.gather(*(expire(cluster, client, way) for way in ways))


async def crash_all_before_etcd_returns(
    cluster: Cluster, client: RecordingClient, majority: list[Process]
) -> None:
    """No node can know that it was not forgotten, so a session waits, and goes on by itself."""
    reader = await client.acquire("open", "orphan", ok("no-etcd"))
    damage = cluster.declare_damage(len(cluster.nodes))
    cluster.stop(cluster.nodes)
    cluster.start(cluster.nodes)
    if reader:
        await reader.read(0, ["crash", ["unavailable"]])
    cluster.start(majority)
    if reader:
        await reader.read(0, ok("crash"))
    await asyncio.sleep(8)
    cluster.record.end(damage)
    if owner := await client.acquire("resume", "orphan", ok("crash")):
        await owner.scan(expect=ok("crash"))


async def expire(cluster: Cluster, client: RecordingClient, kept_alive_by: str) -> None:
    name = f"mortal-{kept_alive_by}"
    handle = await client.acquire("create", name, ok("ttl"), ttl=TTL_S)
    for _ in range(4):
        await handle.put(cluster.rng, 100, critical=True)
    for index in range(4):
        await asyncio.sleep(TTL_S * 0.7)
        if kept_alive_by == "resume":
            await client.acquire("resume", name)
        elif kept_alive_by == "touch":
            await client.acquire("open", name, touch=True)
        elif kept_alive_by == "demote":
            await handle.change("demote", index)
        else:
            await handle.put(cluster.rng, 100)
    deadline = time.monotonic() + EXPIRY_TIMEOUT_S
    while time.monotonic() < deadline and (await client.check_listed(name)).get("found", True):
        await asyncio.sleep(0.25)
