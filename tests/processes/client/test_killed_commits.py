"""The audit's scene `commits`, with fewer kills."""

import asyncio
import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[3]))

from audit import commits
from audit.cluster import Cluster
from audit.promises import Findings, judge
from audit.record import load


@pytest.mark.takes(40)
def test_clients_that_are_killed_in_mid_commit_tear_nothing(tmp_path):
    with Cluster(tmp_path / "scene", "1", commits.FLAGS, is_secure=False) as cluster:
        asyncio.run(commits.commits(cluster, kills=50))
    calls, findings = load(cluster.folder), Findings()
    judge(calls, findings)
    assert {promise: found for promise, found in findings.violations.items() if found} == {}
    assert sum((call["op"], call["outcome"]) == ("see", "ok") for call in calls) >= 50
