"""The scenes `forks` and `cold_forks`: trees of forks grow while racks, etcd and the power fail."""

import asyncio
import random
import subprocess
import time
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

import shardkeep

from .cluster import Cluster
from .gardener import Gardener
from .storm import fail_etcd_repeatedly, fail_rack_repeatedly, is_repaired

FLAGS = ["--racks=20", "--memory=96MiB", "--etcd-members=3"]
FLAGS_OF = {"cold_forks": ["--racks=16", "--memory=8MiB", "--disk=256MiB", "--etcd-members=3"]}
GARDENERS = 6
FREEING_S = 180


async def forks(cluster: Cluster, round_s: float = 70) -> None:
    """A round outlasts the minute after which stewards free what was overwritten."""
    async with gardeners_of(cluster) as gardeners:
        racks = cluster.rng.sample(cluster.racks, 6)
        async with tending(gardeners):
            until = time.monotonic() + round_s
            await asyncio.gather(
                *(fail_rack_repeatedly(cluster, rack, until) for rack in racks[:2]),
                fail_etcd_repeatedly(cluster, until),
            )
        for dead, wave in ((3, racks[:3]), (6, racks[3:])):
            async with tending(gardeners):
                cluster.cut_power(cluster.in_racks(wave))
                await asyncio.sleep(round_s / 3)
            await inspect(gardeners)
            if not await is_repaired(cluster, nodes_down=dead):
                return


async def cold_forks(cluster: Cluster, round_s: float = 35) -> None:
    """Every second cut comes while the sessions are coming back. Then three disks are gone."""
    async with gardeners_of(cluster) as gardeners:
        for _ in range(2):
            async with tending(gardeners):
                await asyncio.sleep(round_s)
                for pause_s in (cluster.rng.uniform(1, 5), 5):
                    cluster.stop(cluster.etcd)
                    cluster.cut_power(cluster.nodes)
                    machines = cluster.nodes + cluster.etcd
                    cluster.start(cluster.rng.sample(machines, len(machines)))
                    await asyncio.sleep(pause_s)
            await inspect(gardeners)
        if await is_repaired(cluster):
            cluster.cut_power(dead := cluster.rng.sample(cluster.nodes, 3))
            await inspect(gardeners)
            cluster.start(dead)


@asynccontextmanager
async def gardeners_of(cluster: Cluster) -> AsyncIterator[list[Gardener]]:
    """In the end they read everything and delete it. All memory and all keys must come back."""
    gardeners = []
    for number in range(GARDENERS):
        prefix, rng = f"tree-{number}/", random.Random(cluster.rng.random())
        token = cluster.token("--tenant=trees", f"--prefix={prefix}") if cluster.tls else None
        client = shardkeep.aio.connect(cluster.seeds, token=token, timeout=8)
        gardeners.append(Gardener(client, cluster.record, rng, prefix))
    yield gardeners
    await inspect(gardeners)
    await asyncio.gather(*(gardener.clear() for gardener in gardeners))
    for gardener in gardeners:
        gardener.client.close()
    if not any(gardener.is_stumped for gardener in gardeners):
        await await_emptiness(cluster)


@asynccontextmanager
async def tending(gardeners: list[Gardener]) -> AsyncIterator[None]:
    stop = asyncio.Event()
    work = asyncio.gather(*(gardener.tend(stop.is_set) for gardener in gardeners))
    yield
    stop.set()
    await work


async def inspect(gardeners: list[Gardener]) -> None:
    await asyncio.gather(*(gardener.inspect() for gardener in gardeners))


async def await_emptiness(cluster: Cluster) -> None:
    call = cluster.record.begin("await_emptiness", expect=["fork-freed", ["ok"]])
    deadline = time.monotonic() + FREEING_S
    while (left := leftovers(cluster)) and time.monotonic() < deadline:
        await asyncio.sleep(2)
    cluster.record.end(call, "never" if left else "ok", message=f"{len(left)} left: {left[:5]}")


def leftovers(cluster: Cluster) -> list[str]:
    scheme = "https" if cluster.tls else "http"
    endpoints = ",".join(f"{scheme}://{member.address}" for member in cluster.etcd)
    listing = ["etcdctl", f"--endpoints={endpoints}", "get", "--prefix", "--keys-only", ""]
    if cluster.tls:
        files = {"cacert": "ca.pem", "cert": "node.pem", "key": "node.key"}
        listing += [f"--{flag}={cluster.tls / file}" for flag, file in files.items()]
    keys = subprocess.check_output(listing, text=True, errors="replace").split()
    left = [key for key in keys if "tree-" in key or "/forks/" in key]
    status = cluster.status()
    fragments = status["memory"]["fragments"] if status else "unknown"
    return [*left, f"{fragments} fragments"] if fragments else left
