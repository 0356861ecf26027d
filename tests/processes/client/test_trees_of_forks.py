"""A short form of the audit's scene `forks`, and proof that its model notices a wrong block."""

import asyncio
import random
import sys
import time
from pathlib import Path

import pytest
import shardkeep

sys.path.insert(0, str(Path(__file__).resolve().parents[3]))

from audit import forks
from audit.cluster import Cluster
from audit.gardener import Gardener
from audit.promises import Findings, judge
from audit.record import Recorder, load
from audit.storm import fail_rack_repeatedly


def verdict_on(folder):
    findings = Findings()
    judge(load(folder), findings)
    broken = {promise: found for promise, found in findings.violations.items() if found}
    return broken, findings.checks


@pytest.mark.takes(60)
def test_trees_of_forks_stay_whole_while_racks_fail(tmp_path):
    async def play(cluster):
        async with forks.gardeners_of(cluster) as gardeners, forks.tending(gardeners):
            until, victims = time.monotonic() + 40, cluster.rng.sample(cluster.racks, 2)
            await asyncio.gather(*(fail_rack_repeatedly(cluster, rack, until) for rack in victims))

    flags = ["--racks=14", "--memory=96MiB"]
    with Cluster(tmp_path / "scene", "1", flags, is_secure=True) as cluster:
        asyncio.run(play(cluster))
    broken, checks = verdict_on(cluster.folder)
    assert broken == {}
    assert checks["fork"] > forks.GARDENERS and checks["fork-freed"] == 1


@pytest.mark.parametrize("harm", ["overwritten", "dropped", "deleted"])
def test_the_model_notices_what_is_done_behind_its_back(harm, tmp_path):
    async def play(client):
        gardener = Gardener(client, Recorder(tmp_path, "director"), random.Random(1), "tree/")
        await gardener.plant()
        (branch,) = gardener.branches.values()
        while not branch.blocks:
            await gardener.write(branch)
        while not branch.pictures:
            await gardener.photograph(branch)
        await gardener.inspect()
        assert verdict_on(tmp_path)[0] == {}
        if harm == "overwritten":
            await branch.owner.write(0, b"wrong")
        elif harm == "dropped":
            await client.drop(branch.pictures[0].snapshot)
        else:
            await client.delete(branch.name)
        await gardener.inspect()

    with shardkeep.LocalCluster(racks=3) as cluster:
        asyncio.run(play(shardkeep.aio.connect(cluster.seeds)))
    assert list(verdict_on(tmp_path)[0]) == ["fork"]
