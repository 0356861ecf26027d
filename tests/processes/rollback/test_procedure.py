"""Rollbacks of etcd to a snapshot, as docs/operating/incidents.md describes them."""

import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import Site, fill, outcomes, until

# Until the operator accepts a rollback, nodes change no manifest and free nothing. That must hold
# for a rebooted node too, which has lost its arena, and which other nodes' stewards may use as
# their gateway.


def save_snapshot(site, name):
    subprocess.run(
        ["etcdctl", f"--endpoints={site.etcd_address}", "snapshot", "save", site.dir / name],
        check=True,
        capture_output=True,
    )


def restore_snapshot(site, name):
    shutil.rmtree(site.dir / "etcd")
    same = [
        word
        for word in site.processes["etcd"].args
        if word.startswith(("--data-dir", "--initial-"))
    ]
    subprocess.run(
        [
            shutil.which("etcdutl") or "etcdctl",
            "snapshot",
            "restore",
            site.dir / name,
            f"--initial-cluster-token={name}",
            *same,
        ],
        check=True,
        capture_output=True,
    )
    site.start_etcd()


def fill_and_repair_once(site, count):
    """After any earlier repair, stewards know other gateways than themselves."""
    names = fill(site, count)
    site.cut_power(5)
    site.start(5)
    return names


def accept_the_rollback(site, off=()):
    """Nodes that are off must be forgotten, which the first run of the command asks for."""
    if off:
        with pytest.raises(AssertionError, match="`shardkeep forget` them"):
            site.run("accept-restore", "--timeout=10")
    for i in off:
        site.run("forget", f"node-{i}")
    site.run("accept-restore")


@pytest.mark.parametrize("case", ["one_rack_comes_back", "control_where_both_stay_off"])
@pytest.mark.takes(190)
def test_sessions_that_have_not_moved_since_the_snapshot_open_after_the_rollback(case):
    """No steward may close an extent through the rebooted node, and then be unable to seal it."""
    with Site(16) as site:
        names = fill_and_repair_once(site, 200)
        save_snapshot(site, "snapshot")
        site.kill("etcd")
        site.cut_power(0, 1)
        back = [] if "control" in case else [0]
        for i in back:
            site.launch(i)
        time.sleep(110)  # Step 1. By now repair has stopped waiting for the racks.
        restore_snapshot(site, "snapshot")
        until(lambda: "accept-restore" in site.status())
        time.sleep(30)  # Step 3.
        accept_the_rollback(site, off=[i for i in (0, 1) if i not in back])
        assert outcomes(site, names) == {"ok": 200}


@pytest.mark.parametrize(
    "case", ["two_racks_rebooted", "all_processes_restarted", "control_with_two_racks_left_off"]
)
@pytest.mark.takes(220)
def test_the_operator_can_switch_to_a_newer_snapshot_of_etcd(case):
    """No node may free what only the older snapshot does not name."""
    with Site() as site:
        names = fill_and_repair_once(site, 20)
        save_snapshot(site, "older")
        site.connect().create("later").append(b"later", critical=True)
        save_snapshot(site, "newer")
        time.sleep(7)  # Every node has time to see the latest revision.

        site.kill("etcd")
        hit = site.racks if case == "all_processes_restarted" else (0, 1)
        site.stop(*hit) if case == "all_processes_restarted" else site.cut_power(*hit)
        for i in () if "control" in case else hit:
            site.launch(i)
        time.sleep(60)  # Step 1.
        restore_snapshot(site, "older")
        time.sleep(40)  # Step 3, in which the operator finds the newer snapshot.
        site.kill("etcd")
        time.sleep(60)
        restore_snapshot(site, "newer")
        accept_the_rollback(site, off=hit if "control" in case else ())
        assert outcomes(site, [*names, "later"]) == {"ok": 21}


@pytest.mark.alone
@pytest.mark.takes(60)
def test_sessions_that_have_not_moved_open_after_a_rollback_in_a_well_filled_cluster():
    """With names of this length, a full node has no room for a vote that grows."""
    # These sessions fill 93% of the room for new data.
    with Site(3, memory="4032KiB") as site:
        client, names = site.connect(30), [str(i).zfill(37) for i in range(3400)]

        def create(name):
            with client.create(name) as session:
                session.append(name.encode(), critical=True)

        with ThreadPoolExecutor(8) as pool:
            list(pool.map(create, names))
        site.cut_power(0)  # Any roll leaves a closed vote.
        site.start(0)
        assert outcomes(site, names[:100]) == {"ok": 100}
        save_snapshot(site, "snapshot")
        site.kill("etcd")
        restore_snapshot(site, "snapshot")
        until(lambda: "accept-restore" in site.status())
        accept_the_rollback(site)
        assert outcomes(site, names[:100]) == {"ok": 100}
