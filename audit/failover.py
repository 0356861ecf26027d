"""The scene `failover`: rivals claim sessions from each other and are killed, while others follow."""

import asyncio
import contextlib
import time

import shardkeep

from .cluster import Cluster
from .rivals import JOBS, JobClient
from .storm import fail_etcd_repeatedly, fail_rack_repeatedly

FLAGS = ["--racks=16", "--memory=64MiB", "--etcd-members=3"]
ROLES = ["rival"] * 3 + ["follower"] * 2
FAULT_ROUND_S = 15


async def failover(cluster: Cluster, rounds: int = 6) -> None:
    """The same two racks suffer throughout, so no block may be lost however slow repair is."""
    director = JobClient(cluster.seeds, cluster.folder, cluster.record, cluster.rng)
    with director.client:
        for job in JOBS:
            director.client.create(job, critical_first=1).append(b"1")
        victims = cluster.rng.sample(cluster.racks, 2)
        cluster.declare_damage(len(victims))
        for _ in range(rounds):
            for role in ROLES:
                cluster.start_worker(role)
            until = time.monotonic() + FAULT_ROUND_S
            await asyncio.gather(
                *(fail_rack_repeatedly(cluster, rack, until) for rack in victims),
                fail_etcd_repeatedly(cluster, until),
            )
            cluster.stop(cluster.workers)
            cluster.workers.clear()
        for job in JOBS:
            with contextlib.suppress(shardkeep.Error):  # It is in the record.
                director.read_back(job)
