"""A short form of the audit's scene `failover`."""

import asyncio
import sys
import threading
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[3]))

from audit import failover
from audit.cluster import Cluster, has_label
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


def test_the_audit_corrupts_no_arena_before_its_node_has_labelled_it(tmp_path):
    flags = ["--racks=3", "--tolerance=1", "--memory=16MiB"]
    with Cluster(tmp_path / "scene", "1", flags, is_secure=False) as cluster:
        node = cluster.nodes[0]
        size = Path(node.arena).stat().st_size
        cluster.cut_power([node])
        Path(node.arena).touch(0o600)
        Path(node.arena).write_bytes(bytes(size))  # As if it stalled just after making it.
        corrupting = threading.Thread(target=cluster.corrupt, args=[node])
        corrupting.start()
        corrupting.join(1)
        assert not any(Path(node.arena).read_bytes())
        cluster.start([node])
        corrupting.join()
        assert has_label(node) and not node.has_died()
