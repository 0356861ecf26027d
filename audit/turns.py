"""The scenes `turns` and `buffers`, for the paths that a client takes only under certain loads.

Both have the storm's faults, and so few file descriptors that connections keep being replaced.
"""

import asyncio
from signal import SIGTERM

from .cluster import Cluster
from .storm import fail_clients_repeatedly, is_repaired, read_back, run_fault_round

FLAGS = ["--racks=18", "--memory=192MiB", "--etcd-members=3"]
FAULT_ROUNDS = 2
FEW_FILES = ["prlimit", "--nofile=96"]


async def turns(cluster: Cluster) -> None:
    """Clients resume a session for every turn, so they start from the log that they have cached."""
    await run(cluster, ["taker"] * 4, "cached-log", "table.taken_from_cache")


async def buffers(cluster: Cluster) -> None:
    """Clients move large blocks on several threads, and reuse each buffer as soon as they may."""
    await run(cluster, ["hauler"] * 3, "buffers", "threads.shared_jobs")


async def run(cluster: Cluster, roles: list[str], promise: str, counter: str) -> None:
    cluster.stop(cluster.nodes, SIGTERM)
    for node in cluster.nodes:
        node.command = FEW_FILES + node.command
    cluster.start(cluster.nodes)
    cluster.worker_prefix = FEW_FILES
    if not await is_repaired(cluster):
        return
    for role in roles:
        cluster.start_worker(role)
    client_faults = asyncio.create_task(fail_clients_repeatedly(cluster))
    cluster.declare_damage(2)
    for _ in range(FAULT_ROUNDS):
        await run_fault_round(cluster, cluster.rng.sample(cluster.racks, 3))
        if not await is_repaired(cluster):
            break
    client_faults.cancel()
    cluster.stop(cluster.workers)
    await read_back(cluster, "resume")
    cluster.record.note("require", promise=promise, counter=counter)
    cluster.record.note("require", promise="connections", counter="net.evictions")
