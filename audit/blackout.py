"""The scene `blackout`, in which a cluster with disks loses its power under load."""

import asyncio

from .cluster import Cluster
from .commits import read_ledgers
from .storm import fail_clients_repeatedly, is_repaired, read_back

FLAGS = ["--racks=16", "--memory=8MiB", "--disk=256MiB", "--etcd-members=3"]


async def blackout(cluster: Cluster) -> None:
    """Every second cut comes while the sessions are coming back."""
    for role in ["worker", "worker", "worker", "quitter", "churner", "replacer", "committer"]:
        cluster.start_worker(role)
    client_faults = asyncio.create_task(fail_clients_repeatedly(cluster))
    for _ in range(2):
        await asyncio.sleep(10)
        damage = cluster.declare_damage(len(cluster.racks), is_passing=True)
        for pause_s in (cluster.rng.uniform(1, 5), 0):
            cut = cluster.record.begin("blackout")
            cluster.stop(cluster.etcd)
            cluster.cut_power(cluster.nodes)
            cluster.record.end(cut, "ok")
            machines = cluster.nodes + cluster.etcd
            cluster.start(cluster.rng.sample(machines, len(machines)))
            await asyncio.sleep(pause_s)
        await is_repaired(cluster)
        cluster.record.end(damage)
    client_faults.cancel()
    cluster.stop(cluster.workers)
    await read_back(cluster, "power-cut")
    read_ledgers(cluster)
