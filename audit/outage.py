"""The scenes `outage`, `stranded` and `overtaken`: sessions go on while etcd has no majority.

They run on 19 racks, where an extent has a slot to spare.
"""

import asyncio
from signal import SIGCONT, SIGSTOP

from .cluster import Cluster
from .limits import fill, ok
from .recording_client import Handle
from .restore import MORE_RECORDS_THAN_AN_EXTENT_HAS

FLAGS = ["--racks=19", "--memory=128MiB", "--etcd-members=3"]
# A session has 15 of the racks, so one in three is on all four victims.
SESSIONS = 24
TAKEOVERS = 200
KEPT = ok("spare-slot")


async def outage(cluster: Cluster) -> None:
    """Three racks die, a node freezes and etcd fails, all at once and under critical writes."""
    client = cluster.connect()
    handles = [await client.acquire("create", f"busy-{n}") for n in range(SESSIONS)]
    await asyncio.sleep(1)
    nodes = cluster.rng.sample(cluster.nodes, 7)
    dead, frozen, later = nodes[:3], nodes[3:4], nodes[4:]
    writers = asyncio.gather(*(keep_appending(cluster, handle, 40) for handle in handles))
    await asyncio.sleep(2)
    cluster.stop(cluster.rng.sample(cluster.etcd, 2))
    damage = cluster.declare_damage(3)  # The frozen node excuses no loss.
    cluster.send(frozen, SIGSTOP)
    cluster.cut_power(dead)
    await writers

    client = cluster.connect()
    new_owners = [client.acquire("resume", handle.session.name, KEPT) for handle in handles]
    new_owners = [new_owner for new_owner in await asyncio.gather(*new_owners) if new_owner]
    await asyncio.gather(*(keep_appending(cluster, new_owner, 4) for new_owner in new_owners))
    await asyncio.gather(*(handle.read(0, ["fencing", ["fenced"]]) for handle in handles))
    cluster.send(frozen, SIGCONT)
    await asyncio.gather(*(new_owner.scan(expect=KEPT) for new_owner in new_owners))

    # What was acknowledged on the last eleven slots must itself survive three racks.
    cluster.record.end(damage)
    cluster.declare_damage(6)
    cluster.cut_power(later)
    await asyncio.gather(*(new_owner.read(len(new_owner) - 1, KEPT) for new_owner in new_owners))


async def keep_appending(cluster: Cluster, handle: Handle, blocks: int) -> None:
    for _ in range(blocks):
        size = cluster.rng.choices([100, 100_000, 2_000_000], [10, 10, 1])[0]
        if (await handle.put(cluster.rng, size, critical=True, expect=KEPT))["outcome"] != "ok":
            return
        await asyncio.sleep(0.2)


async def stranded(cluster: Cluster) -> None:
    """With no etcd to roll in, one session outgrows its extent, and one changes hands often."""
    client = cluster.connect()
    handle = await client.acquire("create", "long")
    await client.acquire("create", "restless")
    cluster.stop(cluster.rng.sample(cluster.etcd, 2))
    kept = ok("no-etcd")

    async def grow() -> None:
        for _ in range(MORE_RECORDS_THAN_AN_EXTENT_HAS // 8):
            calls = [handle.put(cluster.rng, 64, index=i, expect=kept) for i in range(8)]
            if any(result["outcome"] != "ok" for result in await asyncio.gather(*calls)):
                return

    async def resume_repeatedly() -> None:
        for _ in range(TAKEOVERS):
            new_owner = await client.acquire("resume", "restless", kept)
            if (
                not new_owner
                or (await new_owner.put(cluster.rng, 64, expect=kept))["outcome"] != "ok"
            ):
                return
            new_owner.session.close()

    for _ in range(8):
        await handle.put(cluster.rng, 64, critical=True, expect=kept)
    await asyncio.gather(grow(), resume_repeatedly())
    for name in ("long", "restless"):
        if new_owner := await cluster.connect().acquire("resume", name, kept):
            await new_owner.scan(expect=kept)


async def overtaken(cluster: Cluster) -> None:
    """A crash has repair roll the extents of idle handles, and only then does etcd fail."""
    client = cluster.connect()
    writer, reader, deposed = [await fill(cluster, client, f"idle-{n}") for n in range(3)]
    watcher = await cluster.connect().acquire("open", reader.session.name)
    cluster.declare_damage(2)
    cluster.stop(crashed := cluster.rng.sample(cluster.nodes, 2))
    cluster.start(crashed)
    await asyncio.sleep(10)
    cluster.stop(cluster.rng.sample(cluster.etcd, 2))
    kept = ok("no-etcd")
    await cluster.connect().acquire("resume", deposed.session.name, kept)
    await asyncio.gather(
        writer.put(cluster.rng, 1000, critical=True, expect=kept),
        reader.read(0, kept),
        watcher.read(0, kept),
        deposed.read(0, ["fencing", ["fenced", "unavailable"]]),
    )
    if successor := await cluster.connect().acquire("resume", writer.session.name, kept):
        await successor.scan(expect=kept)
