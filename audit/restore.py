"""The scenes `restored` and `interrupted`: etcd is lost, and then restored from a snapshot."""

import asyncio
import shutil
import subprocess
from signal import SIGCONT, SIGSTOP, SIGTERM

from .cluster import Cluster, Process
from .limits import fill, ok
from .recording_client import Handle, RecordingClient

FLAGS = ["--racks=14", "--memory=32MiB", "--etcd-members=1"]
MORE_RECORDS_THAN_AN_EXTENT_HAS = 4400
BUSY_SESSIONS = 16
WAIT_FOR_STRAGGLERS_S = 60


def etcdctl(member: Process, *words: str) -> None:
    command = ["etcdctl", f"--endpoints={member.address}", *words]
    subprocess.run(command, check=True, capture_output=True, timeout=60)


async def restored(cluster: Cluster) -> None:
    """One session rests after the snapshot, one changes, and one goes on to a new extent."""
    client = cluster.connect()
    _, changed, moved = [await fill(cluster, client, name) for name in ("idle", "changed", "moved")]
    snapshot = str(cluster.folder / "snapshot")
    etcdctl(cluster.etcd[0], "snapshot", "save", snapshot)
    await changed.put(cluster.rng, 1000, index=0)
    await changed.change("truncate", 5)
    await changed.put(cluster.rng, 1000)
    await outgrow_extent(cluster, moved)
    client.close()

    await restore(cluster, snapshot)
    client = cluster.connect()
    for name in ("idle", "changed"):
        if handle := await client.acquire("resume", name, ok("restore")):
            await handle.put(cluster.rng, 1000, expect=ok("restore"))
            await handle.scan(expect=ok("restore"))
    cluster.declare_damage(len(cluster.racks))
    for op in ("open", "resume"):
        await client.acquire(op, "moved", ["restore", ["lost"]])
    await client.delete("moved", ok("restore"), force=True)


async def interrupted(cluster: Cluster) -> None:
    """etcd dies while sessions are rolling and a node is frozen, so the whole procedure is due."""
    client = cluster.connect(timeout_s=5)
    names = [f"busy-{n}" for n in range(BUSY_SESSIONS)]
    for name in names:
        await fill(cluster, client, name)
    stop = asyncio.Event()
    load = asyncio.gather(
        *(
            resume_repeatedly(cluster, client, name, 0.01 * 1.4**n, stop)
            for n, name in enumerate(names)
        )
    )
    await asyncio.sleep(1)
    snapshot = str(cluster.folder / "snapshot")
    await asyncio.to_thread(etcdctl, cluster.etcd[0], "snapshot", "save", snapshot)
    await client.try_unauthorized("create", "latecomer", ok("restore"))
    await asyncio.sleep(2)
    cluster.send(frozen := [cluster.rng.choice(cluster.nodes)], SIGSTOP)
    await asyncio.sleep(2)
    cluster.stop(cluster.etcd)
    await asyncio.sleep(2)
    stop.set()
    await load
    client.close()
    cluster.send(frozen, SIGCONT)
    await asyncio.sleep(WAIT_FOR_STRAGGLERS_S)

    await restore(cluster, snapshot, "--initial-cluster-token=restored")
    client = cluster.connect()
    cluster.declare_damage(len(cluster.racks))
    await client.try_unauthorized("open", "latecomer", ["restore", ["not_found"]])
    await asyncio.gather(*(open_whole_or_not_at_all(cluster, client, name) for name in names))


async def resume_repeatedly(
    cluster: Cluster, client: RecordingClient, name: str, pause_s: float, stop
) -> None:
    """An owner rolls after 32 takeovers, so the pause sets how often the session does."""
    while not stop.is_set():
        if handle := await client.acquire("resume", name):
            await handle.put(cluster.rng, 1000)
            handle.session.close()
        await asyncio.sleep(pause_s)


async def open_whole_or_not_at_all(cluster: Cluster, client: RecordingClient, name: str) -> None:
    for op in ("open", "resume"):
        if handle := await client.acquire(op, name, ["restore", ["ok", "lost"]]):
            await handle.scan(expect=ok("restore"))
    if handle:
        await handle.put(cluster.rng, 1000, expect=ok("restore"))


async def outgrow_extent(cluster: Cluster, handle: Handle) -> None:
    for _ in range(MORE_RECORDS_THAN_AN_EXTENT_HAS // 4):
        await asyncio.gather(*(handle.put(cluster.rng, 64, index=i) for i in range(4)))


async def restore(cluster: Cluster, snapshot: str, *options: str) -> None:
    (member,) = cluster.etcd
    cluster.stop([member])
    flags = {word.split("=")[0]: word for word in member.command}
    shutil.rmtree(flags["--data-dir"].split("=", 1)[1])
    kept = ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
    etcdctl(member, "snapshot", "restore", snapshot, *(flags[flag] for flag in kept), *options)
    cluster.start([member])
    await asyncio.sleep(8)
    cluster.stop(cluster.nodes, SIGTERM)
    for node in cluster.nodes:
        node.command.append("--trust-catalog")
    cluster.start(cluster.nodes)
    await asyncio.sleep(8)
