"""The scene `commits`: a thousand clients are killed in mid-commit, while racks and etcd fail."""

import asyncio
import contextlib
import time

import shardkeep

from .cluster import Cluster
from .committer import LEDGERS, LedgerClient
from .ledgers import kills_in_mid_commit
from .record import load
from .storm import fail_etcd_repeatedly, fail_rack_repeatedly

FLAGS = ["--racks=16", "--memory=96MiB", "--etcd-members=3"]
ROLES = ["committer"] * 3 + ["onlooker"]
FAULT_ROUND_S = 10
LONGEST_S = 1500


async def commits(cluster: Cluster, kills: int = 1000) -> None:
    """The same two racks suffer throughout, so no block may be lost however slow repair is."""
    victims = cluster.rng.sample(cluster.racks, 2)
    cluster.declare_damage(len(victims))
    call = cluster.record.begin("kill_committers", expect=["commit", ["ok"]])
    killed, deadline = 0, time.monotonic() + LONGEST_S
    while killed < kills and time.monotonic() < deadline:
        for role in ROLES:
            cluster.start_worker(role)
        until = time.monotonic() + FAULT_ROUND_S
        await asyncio.gather(
            *(fail_rack_repeatedly(cluster, rack, until) for rack in victims),
            fail_etcd_repeatedly(cluster, until),
        )
        cluster.stop(cluster.workers)
        cluster.workers.clear()
        killed = kills_in_mid_commit(load(cluster.folder))
    cluster.record.end(call, "ok" if killed >= kills else "too few", kills=killed)
    read_ledgers(cluster)


def read_ledgers(cluster: Cluster) -> None:
    """Each of them that was ever created can be resumed and read."""
    last = LedgerClient(cluster.seeds, cluster.record, cluster.rng)
    with last.client:
        for ledger in LEDGERS:
            with contextlib.suppress(shardkeep.Error):  # It is in the record.
                last.read_back(ledger)
