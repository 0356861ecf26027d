"""etcd is lost, and restored from a snapshot as docs/operations.md says."""

import asyncio
import shutil
import subprocess
from signal import SIGTERM

from .limits import fill, ok
from .site import Process, Site
from .witness import Handle

FLAGS = ["--racks=14", "--memory=32MiB", "--etcd-members=1"]
MORE_RECORDS_THAN_AN_EXTENT_HAS = 4400


def etcdctl(member: Process, *words: str) -> None:
    command = ["etcdctl", f"--endpoints={member.address}", *words]
    subprocess.run(command, check=True, capture_output=True, timeout=60)


async def restored(site: Site) -> None:
    """One session rests after the snapshot, one changes, and one goes on to a new extent."""
    witness = site.witness()
    _, changed, moved = [await fill(site, witness, name) for name in ("idle", "changed", "moved")]
    snapshot = str(site.folder / "snapshot")
    etcdctl(site.etcd[0], "snapshot", "save", snapshot)
    await changed.put(site.dice, 1000, index=0)
    await changed.change("truncate", 5)
    await changed.put(site.dice, 1000)
    await outgrow_extent(site, moved)
    witness.client.close()

    await restore(site, snapshot)
    witness = site.witness()
    for name in ("idle", "changed"):
        if handle := await witness.take("resume", name, ok("restore")):
            await handle.put(site.dice, 1000, expect=ok("restore"))
            await handle.scan(expect=ok("restore"))
    site.declare_damage(len(site.racks))
    for op in ("open", "resume"):
        await witness.take(op, "moved", ["restore", ["lost"]])
    await witness.delete("moved", ok("restore"), force=True)


async def outgrow_extent(site: Site, handle: Handle) -> None:
    for _ in range(MORE_RECORDS_THAN_AN_EXTENT_HAS // 4):
        await asyncio.gather(*(handle.put(site.dice, 64, index=i) for i in range(4)))


async def restore(site: Site, snapshot: str) -> None:
    (member,) = site.etcd
    site.stop([member])
    flags = {word.split("=")[0]: word for word in member.command}
    shutil.rmtree(flags["--data-dir"].split("=", 1)[1])
    kept = ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
    etcdctl(member, "snapshot", "restore", snapshot, *(flags[flag] for flag in kept))
    site.start([member])
    await asyncio.sleep(8)
    site.stop(site.nodes, SIGTERM)
    for node in site.nodes:
        node.command.append("--trust-catalog")
    site.start(site.nodes)
    await asyncio.sleep(8)
