"""The scene `havoc`: random faults of every kind in a secure cluster with disks, under uneven load."""

import asyncio
import time
from signal import SIGCONT, SIGSTOP

from .cluster import Cluster, Process
from .drives import Drives
from .network import NodeLinks, flap
from .storm import fail_clients_repeatedly, fail_etcd_repeatedly, is_repaired, read_back

FLAGS = ["--racks=16", "--memory=8MiB", "--disk=192MiB", "--etcd-members=3"]
ROLES = ["regular", "regular", "regular", "quitter", "churner", "replacer", "replacer"]
FAULT_ROUNDS = 3
FAULT_ROUND_S = 20


async def havoc(cluster: Cluster) -> None:
    with Drives(cluster) as drives:
        victims = [NodeLinks(cluster, node) for node in cluster.rng.sample(cluster.nodes, 2)]
        for links in victims:
            await links.install()
        drives.power_on(drives.machines)
        if await is_repaired(cluster):
            await run_rounds(cluster, drives, victims)
        for links in victims:
            links.to_node.close()
            links.to_etcd.close()


async def run_rounds(cluster: Cluster, drives: Drives, victims: list[NodeLinks]) -> None:
    """In each, two racks and etcd suffer. The site's power fails before repair has caught up."""
    for role in ROLES:
        cluster.start_worker(role)
    client_faults = asyncio.create_task(fail_clients_repeatedly(cluster))
    cluster.declare_damage(2)
    nodes = [links.node for links in victims]
    for _ in range(FAULT_ROUNDS):
        await asyncio.sleep(3)
        for node in nodes:
            drives.back_up(node)
        until = time.monotonic() + FAULT_ROUND_S
        await asyncio.gather(
            *(flap(cluster, links, until) for links in victims),
            *(fail_node_repeatedly(cluster, drives, node, until) for node in nodes),
            fail_etcd_repeatedly(cluster, until),
        )
        damage = cluster.declare_damage(len(cluster.racks), is_passing=True)
        for _ in range(cluster.rng.randint(1, 2)):
            await cut_site(cluster, drives, spoiled=nodes[: cluster.rng.randint(0, 2)])
        if not await is_repaired(cluster):
            break
        cluster.record.end(damage)
    client_faults.cancel()
    cluster.stop(cluster.workers)
    await read_back(cluster, "power-cut")


async def fail_node_repeatedly(
    cluster: Cluster, drives: Drives, node: Process, until: float
) -> None:
    while time.monotonic() < until:
        fault = cluster.rng.choice(["pause", "crash", "power", "disk"])
        if fault == "pause":
            cluster.send([node], SIGSTOP)
        elif fault == "crash":
            cluster.stop([node])
        else:
            drives.cut_power([node])
        if fault == "disk":
            drives.spoil(node)
        await asyncio.sleep(cluster.rng.choice([0, 0.3, 1, 5]))
        cluster.send([node], SIGCONT) if fault == "pause" else drives.power_on([node])
        await asyncio.sleep(cluster.rng.uniform(0.5, 4))


async def cut_site(cluster: Cluster, drives: Drives, spoiled: list[Process]) -> None:
    machines = cluster.rng.sample(drives.machines, len(drives.machines))
    cut = cluster.record.begin("blackout")
    drives.cut_power(machines)
    cluster.record.end(cut)
    for node in spoiled:
        drives.spoil(node)
    drives.power_on(machines)
    await asyncio.sleep(cluster.rng.uniform(1, 6))
