"""`accept-restore` calls a later session *kept* only if a newer snapshot brings it back whole."""

import time

import pytest
from rig import Site
from test_changed_members import lose_etcd
from test_procedure import save_snapshot

BLOCK = b"data"


def write_between_two_snapshots(site: Site) -> None:
    save_snapshot(site, "older")
    site.connect(30).create("later").append(BLOCK)
    save_snapshot(site, "newer")


def check_the_word(site: Site, said: str) -> None:
    print(said)
    lose_etcd(site, "newer")
    outcome = site.run("accept-restore", "--without-newer-nodes", "--timeout=30")
    if "kept on the nodes" in said:
        assert "Lost: 0." in outcome
        assert site.connect(30).resume("later").read(0) == BLOCK


@pytest.mark.parametrize("rebooted", [(1, 2), ()], ids=["two_reboots", "control_without_any"])
def test_no_session_is_called_kept_unless_it_has_survived_the_reboots(rebooted):
    with Site(3) as site:
        write_between_two_snapshots(site)
        lose_etcd(site, "older")
        site.cut_power(*rebooted)
        for i in rebooted:
            site.launch(i)
        time.sleep(5)  # They meet the rolled-back etcd.
        check_the_word(site, site.run("accept-restore"))
