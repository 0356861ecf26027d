"""Tenants run into their quotas while nodes and etcd fail. On 14 racks, all share every node."""

import asyncio
from signal import SIGCONT, SIGSTOP, SIGTERM

from .cluster import Site
from .limits import fill, ok
from .recording_client import Handle, Witness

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


def tenant(site: Site, name: str, *flags: str) -> Witness:
    return site.witness(token=site.token(f"--tenant={name}", *flags))


async def quota(site: Site) -> None:
    glutton = tenant(site, "glutton", f"--quota={QUOTA_MIB}MiB")
    neighbour = await fill(site, tenant(site, "neighbour", f"--quota={QUOTA_MIB}MiB"), "modest")
    await hoard_sessions(site)
    names = [f"greedy-{n}" for n in range(3)]
    handles = [await glutton.take("create", name, KEPT) for name in names]
    site.declare_damage(2)
    crashed, frozen = site.dice.sample(site.nodes, 2)
    gorging = asyncio.gather(*(gorge(site, handle, MAY_STOP) for handle in handles))
    await asyncio.sleep(0.5)
    site.send([frozen], SIGSTOP)
    site.stop([crashed])
    await asyncio.sleep(1)
    site.start([crashed])
    site.send([frozen], SIGCONT)
    await gorging

    # Neither a restart nor the loss of etcd may make a node forget what a tenant has.
    damage = site.declare_damage(NODES)
    site.stop(site.nodes, SIGTERM)
    site.start(site.nodes)
    await asyncio.sleep(8)
    site.record.end(damage)
    handles = [await glutton.take("resume", name, KEPT) for name in names]
    site.stop(majority := site.dice.sample(site.etcd, 2))
    await asyncio.gather(*(gorge(site, handle, MAY_STALL) for handle in handles if handle))
    most_bytes = (QUOTA_MIB << 20) + SLACK_BYTES
    site.record.note("weigh", sessions=names, between=[QUOTA_MIB << 19, most_bytes])
    await neighbour.put(site.dice, 2_000_000, critical=True, expect=KEPT)
    site.start(majority)
    await asyncio.sleep(5)
    await make_room(site, glutton, names)
    await neighbour.scan(expect=KEPT)
    await outlive_token(site)


async def gorge(site: Site, handle: Handle, expect: list) -> None:
    """Appends until refused, or until this session alone has the whole quota."""
    for _ in range(QUOTA_MIB):
        batch = site.dice.getrandbits(48)
        calls = [
            handle.put(site.dice, 300_000, batch=batch, expect=expect, critical=i == 0)
            for i in range(4)
        ]
        if any(result["outcome"] != "ok" for result in await asyncio.gather(*calls)):
            return
        await asyncio.sleep(0.1)


async def make_room(site: Site, glutton: Witness, names: list[str]) -> None:
    """At its quota a tenant still resumes, reads, truncates and deletes, and so can write again."""
    if handle := await glutton.take("resume", names[0], KEPT):
        await handle.put(site.dice, 16_000_000, expect=STOPPED)
        await handle.scan(expect=KEPT)
        await handle.change("truncate", len(handle) // 2, KEPT)
        await glutton.delete(names[1], KEPT)
        await asyncio.sleep(5)
        await handle.put(site.dice, 2_000_000, critical=True, expect=KEPT)
        await handle.scan(expect=KEPT)


async def hoard_sessions(site: Site) -> None:
    """Empty sessions count too, and those that exist can still be fenced and deleted."""
    hoarder = tenant(site, "hoarder", f"--quota={NODES}MiB")
    first = await hoarder.take("create", "empty-0", KEPT)
    for n in range(1, SLOTS_OF_A_SMALL_SHARE):
        await hoarder.take("create", f"empty-{n}", MAY_STOP if n > 56 else KEPT)
    await hoarder.take("create", "one-too-many", STOPPED)
    if heir := await hoarder.take("resume", "empty-0", KEPT):
        await heir.put(site.dice, 1000, critical=True, expect=KEPT)
    await first.put(site.dice, 1000, expect=["fencing", ["fenced"]])
    await hoarder.delete("empty-0", KEPT)


async def outlive_token(site: Site) -> None:
    handle = await fill(site, tenant(site, "guest", "--expires-in=4"), "visit")
    await asyncio.sleep(6)
    await handle.read(0, ["access", ["denied"]])
    await handle.put(site.dice, 1000, expect=["access", ["denied"]])
    if heir := await tenant(site, "guest").take("resume", "visit", ok("access")):
        await heir.scan(expect=ok("access"))
