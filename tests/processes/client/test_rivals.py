"""A short form of the audit's scene `failover`."""

import asyncio

import pytest

from audit import failover
from audit.cluster import Cluster
from audit.promises import Findings, judge
from audit.record import load


@pytest.mark.takes(40)
def test_rivals_and_followers_keep_their_promises_while_racks_fail(tmp_path):
    with Cluster(tmp_path / "scene", "1", failover.FLAGS, is_secure=True) as cluster:
        asyncio.run(failover.failover(cluster, rounds=2))
    calls, findings = load(cluster.folder), Findings()
    judge(calls, findings)
    assert {promise: found for promise, found in findings.violations.items() if found} == {}
    outcomes = {(call["op"], call["outcome"]) for call in calls}
    assert outcomes >= {("claim", "ok"), ("claim", "conflict"), ("step", "ok"), ("follow", "ok")}
