"""The scene `quota`: tenants reach their quotas while nodes and etcd fail.

It runs on 14 racks, where all tenants share every node.
"""

import asyncio
from signal import SIGCONT, SIGSTOP, SIGTERM

from .cluster import Cluster
from .limits import fill, ok
from .recording_client import Handle, RecordingClient

NODES = 14
FLAGS = [f"--racks={NODES}", "--memory=64MiB", "--etcd-members=3"]
QUOTA_MIB = 8 * NODES
SLACK_BYTES = NODES * (256 << 10)
SLOTS_OF_A_SMALL_SHARE = 64
KEPT = ok("quota")
STOPPED = ["quota", ["full"], "quota"]
MAY_STOP = ["quota", ["ok", "full"], "quota"]
# Without etcd nobody knows that no other node has room, but the error must still give the cause.
MAY_STALL = ["quota", ["ok", "full", "unavailable"], "quota", "full"]


def tenant(cluster: Cluster, name: str, *flags: str) -> RecordingClient:
    return cluster.connect(token=cluster.token(f"--tenant={name}", *flags))


async def quota(cluster: Cluster) -> None:
    greedy_tenant = tenant(cluster, "glutton", f"--quota={QUOTA_MIB}MiB")
    neighbour = await fill(
        cluster, tenant(cluster, "neighbour", f"--quota={QUOTA_MIB}MiB"), "modest"
    )
    await create_until_refused(cluster)
    names = [f"greedy-{n}" for n in range(3)]
    handles = [await greedy_tenant.acquire("create", name, KEPT) for name in names]
    cluster.declare_damage(2)
    crashed, frozen = cluster.rng.sample(cluster.nodes, 2)
    appending = asyncio.gather(
        *(append_until_refused(cluster, handle, MAY_STOP) for handle in handles)
    )
    await asyncio.sleep(0.5)
    cluster.send([frozen], SIGSTOP)
    cluster.stop([crashed])
    await asyncio.sleep(1)
    cluster.start([crashed])
    cluster.send([frozen], SIGCONT)
    await appending

    # Neither a restart nor the loss of etcd may make a node forget what a tenant has.
    damage = cluster.declare_damage(NODES)
    cluster.stop(cluster.nodes, SIGTERM)
    cluster.start(cluster.nodes)
    await asyncio.sleep(8)
    cluster.record.end(damage)
    handles = [await greedy_tenant.acquire("resume", name, KEPT) for name in names]
    cluster.stop(majority := cluster.rng.sample(cluster.etcd, 2))
    await asyncio.gather(
        *(append_until_refused(cluster, handle, MAY_STALL) for handle in handles if handle)
    )
    most_bytes = (QUOTA_MIB << 20) + SLACK_BYTES
    cluster.record.note("weigh", sessions=names, between=[QUOTA_MIB << 19, most_bytes])
    await neighbour.put(cluster.rng, 2_000_000, critical=True, expect=KEPT)
    cluster.start(majority)
    await asyncio.sleep(5)
    await make_room(cluster, greedy_tenant, names)
    await neighbour.scan(expect=KEPT)
    await use_expired_token(cluster)


async def append_until_refused(cluster: Cluster, handle: Handle, expect: list) -> None:
    """Appends until refused, or until this session alone has the whole quota."""
    for _ in range(QUOTA_MIB):
        batch = cluster.rng.getrandbits(48)
        calls = [
            handle.put(cluster.rng, 300_000, batch=batch, expect=expect, critical=i == 0)
            for i in range(4)
        ]
        if any(result["outcome"] != "ok" for result in await asyncio.gather(*calls)):
            return
        await asyncio.sleep(0.1)


async def make_room(cluster: Cluster, greedy_tenant: RecordingClient, names: list[str]) -> None:
    """At its quota a tenant still resumes, reads, truncates and deletes, and so can write again."""
    if handle := await greedy_tenant.acquire("resume", names[0], KEPT):
        await handle.put(cluster.rng, 16_000_000, expect=STOPPED)
        await handle.scan(expect=KEPT)
        await handle.change("truncate", len(handle) // 2, KEPT)
        await greedy_tenant.delete(names[1], KEPT)
        await asyncio.sleep(5)
        await handle.put(cluster.rng, 2_000_000, critical=True, expect=KEPT)
        await handle.scan(expect=KEPT)


async def create_until_refused(cluster: Cluster) -> None:
    """Empty sessions count too, and those that exist can still be fenced and deleted."""
    small_tenant = tenant(cluster, "hoarder", f"--quota={NODES}MiB")
    first = await small_tenant.acquire("create", "empty-0", KEPT)
    for n in range(1, SLOTS_OF_A_SMALL_SHARE):
        await small_tenant.acquire("create", f"empty-{n}", MAY_STOP if n > 56 else KEPT)
    await small_tenant.acquire("create", "one-too-many", STOPPED)
    if new_owner := await small_tenant.acquire("resume", "empty-0", KEPT):
        await new_owner.put(cluster.rng, 1000, critical=True, expect=KEPT)
    await first.put(cluster.rng, 1000, expect=["fencing", ["fenced"]])
    await small_tenant.delete("empty-0", KEPT)


async def use_expired_token(cluster: Cluster) -> None:
    handle = await fill(cluster, tenant(cluster, "guest", "--expires-in=4"), "visit")
    await asyncio.sleep(6)
    await handle.read(0, ["access", ["denied"]])
    await handle.put(cluster.rng, 1000, expect=["access", ["denied"]])
    if new_owner := await tenant(cluster, "guest").acquire("resume", "visit", ok("access")):
        await new_owner.scan(expect=ok("access"))
