"""Scripts that take a cluster to its limits. On 14 racks, every session is on every node."""

import asyncio
import time
from signal import SIGCONT, SIGSTOP

from .cluster import Site
from .recording_client import Handle, Witness

FLAGS = ["--racks=14", "--memory=16MiB", "--etcd-members=3"]
BLOCKS = 8
TTL_S = 6
PATIENCE_WITH_EXPIRY_S = 60


def ok(promise: str) -> list:
    return [promise, ["ok"]]


async def fill(site: Site, witness: Witness, name: str) -> Handle:
    handle = await witness.take("create", name, critical_last=2)
    for index in range(BLOCKS):
        await handle.put(site.dice, site.dice.randint(1, 300_000), critical=index % 3 == 0)
    return handle


async def beyond(site: Site) -> None:
    """Too many racks fall silent and return; then all crash; then all get old memory, or none."""
    witness = site.witness()
    handle = await fill(site, witness, "doomed")
    reader = await witness.take("open", "doomed")
    half = site.dice.sample(site.nodes, 7)  # That leaves fewer than k.
    lost = ["lost", ["lost"]]

    damage = site.declare_damage(7)
    site.send(half, SIGSTOP)
    reads = [who.read(i, lost, into=True) for who in (handle, reader) for i in range(BLOCKS)]
    await asyncio.gather(*reads, witness.take("open", "doomed", lost))
    await handle.put(site.dice, 1000, expect=["racks", ["unavailable", "lost"]], timeout=5)
    site.send(half, SIGCONT)
    await asyncio.sleep(8)
    site.record.end(damage)
    await (await witness.take("resume", "doomed", ok("lost"))).scan(expect=ok("lost"))

    site.declare_damage(14)
    site.stop(site.nodes)
    site.start(site.nodes)
    await asyncio.sleep(6)
    handle = await witness.take("resume", "doomed", ok("crash"))
    await handle.scan(expect=ok("crash"))

    # The resume changes every vote and no block, so salvage must still find each block.
    for node in site.nodes:
        site.copy_arena(node)
    await witness.take("resume", "doomed", ok("crash"))
    site.stop(site.nodes)
    for node in site.nodes:
        site.restore_arena(node)
    site.start(site.nodes)
    await asyncio.sleep(6)
    await witness.take("resume", "doomed", ["salvage", ["lost"]])
    if salvaged := await witness.take("open", "doomed", ok("salvage"), salvage=True):
        await asyncio.gather(*(salvaged.read(i, ok("salvage")) for i in range(BLOCKS)))
        await salvaged.put(site.dice, 10, expect=["salvage", ["invalid"]])

    handle = await fill(site, witness, "wiped")
    site.cut_power(half)
    site.start(half)
    await asyncio.gather(*(handle.read(i, lost, into=True) for i in range(BLOCKS)))
    await witness.take("resume", "wiped", lost)
    await witness.delete("wiped", ok("lost"), force=True)


async def full(site: Site) -> None:
    """Pipelines run into a full cluster, which then loses two racks, and is emptied."""
    witness = site.witness()
    handles = [await witness.take("create", f"glutton-{i}", critical_last=i) for i in range(4)]
    expect = ["full", ["ok", "full"]]

    async def gorge(handle: Handle) -> None:
        for _ in range(200):
            batch = site.dice.getrandbits(48)
            sizes = [site.dice.choice([100, 100_000, 2_000_000]) for _ in range(6)]
            calls = [handle.put(site.dice, size, batch=batch, expect=expect) for size in sizes]
            if any(result["outcome"] != "ok" for result in await asyncio.gather(*calls)):
                return

    for _ in range(3):
        await asyncio.gather(*map(gorge, handles))
    site.declare_damage(2)
    victims = site.dice.sample(site.nodes, 2)
    site.cut_power(victims)
    for handle in handles:
        if handle := await witness.take("resume", handle.session.name, ok("full")):
            await handle.scan(expect=ok("full"))
            await handle.change("truncate", len(handle) // 4, ok("full"))
            await handle.scan(expect=ok("full"))
    site.start(victims)
    await asyncio.sleep(5)
    if handle := await witness.take("resume", "glutton-3", ok("full")):
        await handle.put(site.dice, 2_000_000, expect=ok("full"))
        await refuse_in_mid_pipeline(site, handle)


async def refuse_in_mid_pipeline(site: Site, handle: Handle) -> None:
    """The second append of each fails at once, for its name, while the rest are being made."""
    await handle.put(site.dice, 10, name="taken")
    for batch in range(1000, 1030):
        names = [None, "taken"] + [None] * 20
        await asyncio.gather(*(handle.put(site.dice, 10, batch=batch, name=n) for n in names))


async def catalog(site: Site) -> None:
    """etcd loses its majority, and then sessions expire."""
    witness = site.witness()
    handle = await fill(site, witness, "orphan")
    await fill(site, witness, "spared")
    majority = site.dice.sample(site.etcd, 2)
    site.stop(majority)
    site.declare_damage(2)
    site.stop(victims := site.dice.sample(site.nodes, 2))
    await asyncio.sleep(5)
    await handle.put(site.dice, 1000, expect=ok("no-etcd"))
    if heir := await site.witness().take("resume", "orphan", ok("no-etcd")):
        await heir.put(site.dice, 1000, index=0, expect=ok("no-etcd"))
        await heir.scan(expect=ok("no-etcd"))
    refused = ["no-etcd", ["unavailable", "in_doubt"]]
    await asyncio.gather(
        handle.read(0, ["fencing", ["fenced"]]),
        witness.take("create", "newcomer", refused, timeout=4),
        witness.delete("spared", refused, timeout=4),
    )
    site.start(majority + victims)
    await asyncio.sleep(8)
    await asyncio.gather(*(expire(site, witness, way) for way in ("append", "resume", "demote")))


async def expire(site: Site, witness: Witness, kept_alive_by: str) -> None:
    name = f"mortal-{kept_alive_by}"
    handle = await witness.take("create", name, ok("ttl"), ttl=TTL_S)
    for _ in range(4):
        await handle.put(site.dice, 100, critical=True)
    for index in range(4):
        await asyncio.sleep(TTL_S * 0.7)
        if kept_alive_by == "resume":
            await witness.take("resume", name)
        elif kept_alive_by == "demote":
            await handle.change("demote", index)
        else:
            await handle.put(site.dice, 100)
    deadline = time.monotonic() + PATIENCE_WITH_EXPIRY_S
    while time.monotonic() < deadline and (await witness.look_for(name)).get("found", True):
        await asyncio.sleep(0.25)
