"""The scenes `restored` and `interrupted`: etcd is lost, and then restored from a snapshot."""

import asyncio
import shutil
import subprocess
from signal import SIGCONT, SIGSTOP

from .cluster import Cluster, Process
from .limits import fill, ok
from .recording_client import Handle, RecordingClient

FLAGS = ["--racks=14", "--memory=32MiB", "--etcd-members=1"]
MORE_RECORDS_THAN_AN_EXTENT_HAS = 4400
BUSY_SESSIONS = 16


def etcdctl(member: Process, *words: str) -> None:
    command = ["etcdctl", f"--endpoints={member.address}", *words]
    subprocess.run(command, check=True, capture_output=True, timeout=60)


async def restored(cluster: Cluster) -> None:
    """One session rests after the snapshot, one changes, one rolls, and one rolls and is compacted."""
    client = cluster.connect()
    names = ("idle", "changed", "grown", "moved")
    _, changed, grown, moved = [await fill(cluster, client, name) for name in names]
    snapshot = str(cluster.folder / "snapshot")
    etcdctl(cluster.etcd[0], "snapshot", "save", snapshot)
    await changed.put(cluster.rng, 1000, index=0)
    await changed.change("truncate", 5)
    await changed.put(cluster.rng, 1000)
    await outgrow_extent(cluster, grown, appends=True)
    await outgrow_extent(cluster, moved, appends=False)
    client.close()

    listed = await restore(cluster, snapshot)
    client = cluster.connect()
    for name in ("idle", "changed", "grown"):
        if handle := await client.acquire("resume", name, ok("restore")):
            await handle.put(cluster.rng, 1000, expect=ok("restore"))
            await handle.scan(expect=ok("restore"))
    cluster.declare_damage(len(cluster.racks))
    await open_whole_unless_listed(cluster, client, "moved", listed)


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

    listed = await restore(cluster, snapshot, "--initial-cluster-token=restored")
    client = cluster.connect()
    cluster.declare_damage(len(cluster.racks))
    await client.try_unauthorized("open", "latecomer", ["restore", ["not_found"]])
    await asyncio.gather(*(open_whole_unless_listed(cluster, client, n, listed) for n in names))


async def resume_repeatedly(
    cluster: Cluster, client: RecordingClient, name: str, pause_s: float, stop
) -> None:
    """An owner rolls after 32 takeovers, so the pause sets how often the session does."""
    while not stop.is_set():
        if handle := await client.acquire("resume", name):
            await handle.put(cluster.rng, 1000)
            handle.session.close()
        await asyncio.sleep(pause_s)


async def open_whole_unless_listed(
    cluster: Cluster, client: RecordingClient, name: str, listed: dict[str, str]
) -> None:
    """The command has told the operator of each session that lacks writes."""
    if listed.get(name, "").startswith("lost"):
        for op in ("open", "resume"):
            await client.acquire(op, name, ["restore", ["lost"]])
    if name in listed:
        await client.delete(name, ok("restore"))
        return
    for op in ("open", "resume"):
        if handle := await client.acquire(op, name, ok("restore")):
            assert handle.session.recovered.writes_may_be_missing
            await handle.scan(expect=ok("restore"))
    if handle:
        await handle.put(cluster.rng, 1000, expect=ok("restore"))


async def outgrow_extent(cluster: Cluster, handle: Handle, appends: bool) -> None:
    for _ in range(MORE_RECORDS_THAN_AN_EXTENT_HAS // 4):
        indexes = [None] * 4 if appends else range(4)
        await asyncio.gather(*(handle.put(cluster.rng, 64, index=i) for i in indexes))


async def restore(cluster: Cluster, snapshot: str, *options: str) -> dict[str, str]:
    """Returns what the command has said of the sessions that it lists."""
    (member,) = cluster.etcd
    cluster.stop([member])
    flags = {word.split("=")[0]: word for word in member.command}
    shutil.rmtree(flags["--data-dir"].split("=", 1)[1])
    kept = ("--name", "--data-dir", "--initial-cluster", "--initial-advertise-peer-urls")
    tool = shutil.which("etcdutl") or "etcdctl"
    words = ["snapshot", "restore", snapshot, *(flags[flag] for flag in kept), *options]
    await asyncio.to_thread(subprocess.run, [tool, *words], check=True, capture_output=True)
    cluster.start([member])
    printed = await asyncio.to_thread(cluster.ask, "accept-restore", timeout_s=60)
    if ": lost for now" in printed:  # Every node runs, so these were deleted.
        words = ["accept-restore", "--without-newer-nodes"]
        printed = await asyncio.to_thread(cluster.ask, *words, timeout_s=60)
    return dict(line.split(": ", 1) for line in printed.splitlines() if ": " in line)
