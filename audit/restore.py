"""etcd is lost, and restored from a snapshot as docs/operations.md says."""

import asyncio
import shutil
import subprocess
from signal import SIGCONT, SIGSTOP, SIGTERM

from .cluster import Process, Site
from .limits import fill, ok
from .recording_client import Handle, Witness

FLAGS = ["--racks=14", "--memory=32MiB", "--etcd-members=1"]
MORE_RECORDS_THAN_AN_EXTENT_HAS = 4400
BUSY_SESSIONS = 16
WAIT_FOR_STRAGGLERS_S = 60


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


async def interrupted(site: Site) -> None:
    """etcd dies while sessions are rolling and a node is frozen, so the whole procedure is due."""
    witness = site.witness(timeout_s=5)
    names = [f"busy-{n}" for n in range(BUSY_SESSIONS)]
    for name in names:
        await fill(site, witness, name)
    stop = asyncio.Event()
    load = asyncio.gather(
        *(change_hands(site, witness, name, 0.01 * 1.4**n, stop) for n, name in enumerate(names))
    )
    await asyncio.sleep(1)
    snapshot = str(site.folder / "snapshot")
    await asyncio.to_thread(etcdctl, site.etcd[0], "snapshot", "save", snapshot)
    await witness.intrude("create", "latecomer", ok("restore"))
    await asyncio.sleep(2)
    site.send(frozen := [site.dice.choice(site.nodes)], SIGSTOP)
    await asyncio.sleep(2)
    site.stop(site.etcd)
    await asyncio.sleep(2)
    stop.set()
    await load
    witness.client.close()
    site.send(frozen, SIGCONT)
    await asyncio.sleep(WAIT_FOR_STRAGGLERS_S)

    await restore(site, snapshot, "--initial-cluster-token=restored")
    witness = site.witness()
    site.declare_damage(len(site.racks))
    await witness.intrude("open", "latecomer", ["restore", ["not_found"]])
    await asyncio.gather(*(open_whole_or_not_at_all(site, witness, name) for name in names))


async def change_hands(site: Site, witness: Witness, name: str, pause_s: float, stop) -> None:
    """An owner rolls after 32 takeovers, so the pause sets how often the session does."""
    while not stop.is_set():
        if handle := await witness.take("resume", name):
            await handle.put(site.dice, 1000)
            handle.session.close()
        await asyncio.sleep(pause_s)


async def open_whole_or_not_at_all(site: Site, witness: Witness, name: str) -> None:
    for op in ("open", "resume"):
        if handle := await witness.take(op, name, ["restore", ["ok", "lost"]]):
            await handle.scan(expect=ok("restore"))
    if handle:
        await handle.put(site.dice, 1000, expect=ok("restore"))


async def outgrow_extent(site: Site, handle: Handle) -> None:
    for _ in range(MORE_RECORDS_THAN_AN_EXTENT_HAS // 4):
        await asyncio.gather(*(handle.put(site.dice, 64, index=i) for i in range(4)))


async def restore(site: Site, snapshot: str, *options: str) -> None:
    (member,) = site.etcd
    site.stop([member])
    flags = {word.split("=")[0]: word for word in member.command}
    shutil.rmtree(flags["--data-dir"].split("=", 1)[1])
    kept = ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
    etcdctl(member, "snapshot", "restore", snapshot, *(flags[flag] for flag in kept), *options)
    site.start([member])
    await asyncio.sleep(8)
    site.stop(site.nodes, SIGTERM)
    for node in site.nodes:
        node.command.append("--trust-catalog")
    site.start(site.nodes)
    await asyncio.sleep(8)
