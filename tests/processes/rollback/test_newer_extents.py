"""Extents that a session began after the snapshot from which etcd was rolled back."""

import time

import pytest
from rig import Site, until
from test_procedure import restore_snapshot, save_snapshot


@pytest.mark.parametrize("rolls", [4, pytest.param(1, id="control_1")])
@pytest.mark.takes(60)
def test_a_drain_ends_after_a_rollback_and_a_recovery(rolls):
    with Site(3) as site:
        site.connect().create("s").append(b"a", critical=True)
        save_snapshot(site, "snapshot")
        for _ in range(rolls):
            site.cut_power(0)
            site.start(0)
            site.connect().resume("s").append(bytes(2 << 20), critical=True)
        site.kill("etcd")
        restore_snapshot(site, "snapshot")
        site.run("accept-restore")
        site.start(3)
        site.run("drain", "node-1")
        until(lambda: "node-1: empty" in site.status() or time.sleep(2), 200)
        session = site.connect().resume("s")
        assert session.read(0) == b"a"
        assert session.recovered.writes_may_be_missing
