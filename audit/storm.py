"""The scene `storm`: every kind of fault, within the tolerance, while clients compete for
sessions."""

import asyncio
import time
from signal import SIGCONT, SIGSTOP, SIGTERM

from .cluster import Cluster
from .worker import SESSIONS

FLAGS = ["--racks=18", "--nodes-per-rack=2", "--memory=64MiB", "--etcd-members=3"]
WORKERS = 5
FAULT_ROUNDS = 3
FAULT_ROUND_S = 18
REPAIR_TIMEOUT_S = 90


async def storm(cluster: Cluster) -> None:
    for role in ["worker"] * WORKERS + ["churner"]:
        cluster.start_worker(role)
    client_faults = asyncio.create_task(fail_clients_repeatedly(cluster))
    cluster.declare_damage(2)
    await asyncio.sleep(3)
    for _ in range(FAULT_ROUNDS):
        await run_fault_round(cluster, cluster.rng.sample(cluster.racks, 3))
        if not await is_repaired(cluster):
            break  # Any further fault could be beyond the tolerance.
    else:
        await restart_everything(cluster)
        await read_back(cluster, "clean-restart")
        if await is_repaired(cluster):
            await lose_three_racks(cluster)
    client_faults.cancel()
    cluster.stop(cluster.workers)
    await read_back(cluster, "resume")


async def run_fault_round(cluster: Cluster, racks: list[str]) -> None:
    """Two racks suffer, while a third is drained and a member of etcd comes and goes."""
    *victims, drained = racks
    until = time.monotonic() + FAULT_ROUND_S
    cluster.ask("drain", drained)
    await asyncio.gather(
        *(fail_rack_repeatedly(cluster, rack, until) for rack in victims),
        fail_etcd_repeatedly(cluster, until),
    )
    # Nobody can tell when scrubbing has found the last flipped byte, but a wipe is seen at once.
    cluster.cut_power(cluster.in_racks(victims))
    cluster.start(cluster.in_racks(victims))
    cluster.ask("undrain", drained)


async def fail_rack_repeatedly(cluster: Cluster, rack: str, until: float) -> None:
    nodes = cluster.in_racks([rack])
    while time.monotonic() < until:
        fault = cluster.rng.choice(["crash", "power", "pause", "clean", "rollback", "corrupt"])
        if fault == "pause":
            cluster.send(nodes, SIGSTOP)
        elif fault == "power":
            cluster.cut_power(nodes)
        elif fault == "corrupt":
            for node in nodes:
                cluster.corrupt(node)
        else:
            cluster.stop(nodes) if fault == "crash" else cluster.stop(nodes, SIGTERM)
            for node in nodes:
                cluster.restore_arena(node) if fault == "rollback" else cluster.copy_arena(node)
        await asyncio.sleep(cluster.rng.choice([0, 0.3, 1, 5]))
        cluster.send(nodes, SIGCONT) if fault == "pause" else cluster.start(nodes)
        await asyncio.sleep(cluster.rng.uniform(1.5, 3))


async def fail_etcd_repeatedly(cluster: Cluster, until: float) -> None:
    while time.monotonic() < until:
        member = [cluster.rng.choice(cluster.etcd)]
        pause = cluster.rng.random() < 0.5
        cluster.send(member, SIGSTOP) if pause else cluster.stop(member)
        await asyncio.sleep(cluster.rng.uniform(1, 4))
        cluster.send(member, SIGCONT) if pause else cluster.start(member)
        await asyncio.sleep(3)


async def fail_clients_repeatedly(cluster: Cluster) -> None:
    while True:
        await asyncio.sleep(cluster.rng.uniform(0.5, 2))
        worker = cluster.rng.choice(cluster.workers)
        if cluster.rng.random() < 0.4:
            cluster.stop([worker])
            cluster.workers.remove(worker)
            cluster.start_worker(worker.name.split("-")[0])
        else:
            cluster.send([worker], SIGSTOP)
            await asyncio.sleep(cluster.rng.choice([0.1, 1, 4]))
            cluster.send([worker], SIGCONT)


async def is_repaired(cluster: Cluster, nodes_down: int = 0) -> bool:
    """Takes `shardkeep status` at its word: if that is wrong, the next faults lose blocks."""
    call = cluster.record.begin("await_repair", expect=["repair", ["ok"]])
    deadline = time.monotonic() + REPAIR_TIMEOUT_S
    await asyncio.sleep(5)
    idle_polls, status = 0, None
    while idle_polls < 3 and time.monotonic() < deadline:
        await asyncio.sleep(1)
        status = await asyncio.to_thread(cluster.status)
        nodes_up = len(cluster.nodes) - nodes_down
        is_whole = status and status["nodes_up"] == nodes_up and status["repair"]["idle"]
        idle_polls = idle_polls + 1 if is_whole else 0
    cluster.record.end(
        call, "ok" if idle_polls == 3 else "never", repair=status and status["repair"]
    )
    return idle_polls == 3


async def restart_everything(cluster: Cluster) -> None:
    damage = cluster.declare_damage(len(cluster.racks))
    cluster.stop(cluster.nodes, SIGTERM)
    cluster.start(cluster.nodes)
    await asyncio.sleep(8)
    cluster.record.end(damage)


async def lose_three_racks(cluster: Cluster) -> None:
    cluster.ask("repair", "--pause")
    cluster.declare_damage(3)
    cluster.cut_power(cluster.in_racks(cluster.rng.sample(cluster.racks, 3)))
    await asyncio.sleep(2)
    await read_back(cluster, "no-wait-for-repair")
    cluster.ask("repair", "--resume")
    await asyncio.sleep(8)


async def read_back(cluster: Cluster, promise: str) -> None:
    """Every session opens and streams, unless a worker deletes it or takes it back meanwhile."""
    client = cluster.connect()

    async def one(name: str) -> None:
        if handle := await client.acquire("resume", name, [promise, ["ok", "not_found"]]):
            await handle.scan("critical_blocks", [promise, ["ok", "fenced"]])
            await handle.scan("blocks", [promise, ["ok", "fenced"]])

    await asyncio.gather(*(one(name) for name in [*SESSIONS, "churned"]))
    client.close()
