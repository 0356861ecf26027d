"""A snapshot from before an earlier rollback, from which restarted nodes can learn no members."""

import pytest
from rig import Site, until
from test_procedure import restore_snapshot, save_snapshot


def roll_back(site, token):
    site.kill("etcd")
    (site.dir / token).write_bytes((site.dir / "snapshot").read_bytes())
    restore_snapshot(site, token)


def complaint_of_status(site):
    try:
        return site.run("status")
    except AssertionError as error:
        return str(error)


@pytest.mark.takes(30)
def test_seeds_need_no_id_after_a_second_rollback():
    with Site(3, memory="16MiB") as site:
        assert "@" not in site.seeds
        site.connect().create("s").append(b"x", critical=True)
        save_snapshot(site, "snapshot")
        roll_back(site, "first")
        until(lambda: "etcd went back" in complaint_of_status(site), 60)
        site.run("accept-restore")

        site.kill(*site.racks)
        roll_back(site, "second")
        for i in site.racks:
            site.launch(i)
        until(lambda: "`shardkeep accept-restore`" in complaint_of_status(site), 60)
        site.run("accept-restore")
        assert site.connect().resume("s").read(0) == b"x"
