"""Sessions go on while etcd has no majority, on 19 racks, where an extent has a slot to spare."""

import asyncio
from signal import SIGCONT, SIGSTOP

from .cluster import Site
from .limits import fill, ok
from .recording_client import Handle
from .restore import MORE_RECORDS_THAN_AN_EXTENT_HAS

FLAGS = ["--racks=19", "--memory=128MiB", "--etcd-members=3"]
# A session has 15 of the racks, so one in three is on all four victims.
SESSIONS = 24
TAKEOVERS = 200  # The promise ends at about 250.
KEPT = ok("spare-slot")


async def outage(site: Site) -> None:
    """Three racks die, a node freezes and etcd fails, all at once and under critical writes."""
    witness = site.witness()
    handles = [await witness.take("create", f"busy-{n}") for n in range(SESSIONS)]
    await asyncio.sleep(1)
    nodes = site.dice.sample(site.nodes, 7)
    dead, frozen, later = nodes[:3], nodes[3:4], nodes[4:]
    writers = asyncio.gather(*(write_on(site, handle, 40) for handle in handles))
    await asyncio.sleep(2)
    site.stop(site.dice.sample(site.etcd, 2))
    damage = site.declare_damage(3)  # The frozen node excuses no loss.
    site.send(frozen, SIGSTOP)
    site.cut_power(dead)
    await writers

    witness = site.witness()
    heirs = [witness.take("resume", handle.session.name, KEPT) for handle in handles]
    heirs = [heir for heir in await asyncio.gather(*heirs) if heir]
    await asyncio.gather(*(write_on(site, heir, 4) for heir in heirs))
    await asyncio.gather(*(handle.read(0, ["fencing", ["fenced"]]) for handle in handles))
    site.send(frozen, SIGCONT)
    await asyncio.gather(*(heir.scan(expect=KEPT) for heir in heirs))

    # What was acknowledged on the last eleven slots must itself survive three racks.
    site.record.end(damage)
    site.declare_damage(6)
    site.cut_power(later)
    await asyncio.gather(*(heir.read(len(heir) - 1, KEPT) for heir in heirs))


async def write_on(site: Site, handle: Handle, blocks: int) -> None:
    for _ in range(blocks):
        size = site.dice.choices([100, 100_000, 2_000_000], [10, 10, 1])[0]
        if (await handle.put(site.dice, size, critical=True, expect=KEPT))["outcome"] != "ok":
            return
        await asyncio.sleep(0.2)


async def stranded(site: Site) -> None:
    """With no etcd to roll in, one session outgrows its extent, and one changes hands often."""
    witness = site.witness()
    handle = await witness.take("create", "long")
    await witness.take("create", "restless")
    site.stop(site.dice.sample(site.etcd, 2))
    kept = ok("no-etcd")

    async def grow() -> None:
        for _ in range(MORE_RECORDS_THAN_AN_EXTENT_HAS // 8):
            calls = [handle.put(site.dice, 64, index=i, expect=kept) for i in range(8)]
            if any(result["outcome"] != "ok" for result in await asyncio.gather(*calls)):
                return

    async def change_hands() -> None:
        for _ in range(TAKEOVERS):
            heir = await witness.take("resume", "restless", kept)
            if not heir or (await heir.put(site.dice, 64, expect=kept))["outcome"] != "ok":
                return
            heir.session.close()

    for _ in range(8):
        await handle.put(site.dice, 64, critical=True, expect=kept)
    await asyncio.gather(grow(), change_hands())
    for name in ("long", "restless"):
        if heir := await site.witness().take("resume", name, kept):
            await heir.scan(expect=kept)


async def overtaken(site: Site) -> None:
    """A crash has repair roll the extents of idle handles, and only then does etcd fail."""
    witness = site.witness()
    writer, reader, deposed = [await fill(site, witness, f"idle-{n}") for n in range(3)]
    watcher = await site.witness().take("open", reader.session.name)
    site.declare_damage(2)
    site.stop(crashed := site.dice.sample(site.nodes, 2))
    site.start(crashed)
    await asyncio.sleep(10)
    site.stop(site.dice.sample(site.etcd, 2))
    kept = ok("no-etcd")
    await site.witness().take("resume", deposed.session.name, kept)
    await asyncio.gather(
        writer.put(site.dice, 1000, critical=True, expect=kept),
        reader.read(0, kept),
        watcher.read(0, kept),
        deposed.read(0, ["fencing", ["fenced", "unavailable"]]),
    )
    if successor := await site.witness().take("resume", writer.session.name, kept):
        await successor.scan(expect=kept)
