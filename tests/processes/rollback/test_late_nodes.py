"""A session has moved to nodes that the snapshot of etcd lacks, and those miss `accept-restore`."""

import subprocess
import time

import pytest
import shardkeep
from rig import PROGRAM, Site, until
from test_changed_members import BLOCKS, lose_etcd, read_all
from test_procedure import save_snapshot

EARLY, LATE = range(3), range(3, 6)


def attempt(site: Site, *words: object) -> int:
    """Returns the exit code. What the command has said is shown if the test fails."""
    print("$", *words, flush=True)
    return subprocess.run([PROGRAM, *words, "--seeds", site.seeds], check=False).returncode


def seen(site: Site, name: str) -> object:
    try:
        return read_all(site, name)
    except shardkeep.Error as error:
        return type(error).__name__


def move_to_late_nodes(site: Site, absent: tuple[int, ...] = ()) -> None:
    """The `absent` nodes are members in the snapshots, and down from then on."""
    with site.connect(30).create("s") as session:
        session.append(BLOCKS[0])
    site.start(*absent)
    time.sleep(3)  # Each node saves its anchor once a second.
    save_snapshot(site, "older")
    save_snapshot(site, "newer")
    site.stop(*absent)
    site.start(*LATE)
    for i in EARLY:
        site.run("drain", f"node-{i}")
    until(lambda: site.status().count(": empty") == len(EARLY) or time.sleep(1), 200)
    with site.connect(30).resume("s") as session:
        session.append(BLOCKS[1])
    site.stop(*LATE)


def move_to_late_nodes_and_roll_back(site: Site) -> None:
    move_to_late_nodes(site)
    lose_etcd(site, "older")
    assert "s: lost for now" in site.run("accept-restore")


def bring_back_late_nodes(site: Site) -> None:
    for i in LATE:
        site.launch(i)
    until(lambda: all(f"node-{i}" in site.run("status", "--json") for i in LATE))
    attempt(site, "accept-restore", "--timeout=60")


@pytest.mark.parametrize("case", ["another_snapshot", "even_if_unnoticed", "control_in_one_epoch"])
@pytest.mark.takes(25)
def test_rm_lost_spares_a_session_on_late_nodes_in_a_second_epoch(case):
    with Site(3) as site:
        move_to_late_nodes_and_roll_back(site)
        time.sleep(10)  # The nodes get ready, and save their anchors.
        if case == "another_snapshot":
            lose_etcd(site, "newer")
        flags = ["--even-if-unnoticed"] if case == "even_if_unnoticed" else []
        assert attempt(site, "accept-restore", *flags) == 0
        meanwhile = seen(site, "s")
        attempt(site, "rm", "--lost")
        bring_back_late_nodes(site)
        assert (meanwhile, seen(site, "s")) == ("LostForNow", [0, 1])


@pytest.mark.parametrize("absent", [(6,), ()], ids=["one_was_down", "control_where_none_was"])
@pytest.mark.takes(25)
def test_a_member_that_missed_the_joins_does_not_vouch_that_there_were_none(absent):
    """The members that saw them have rebooted."""
    with Site(3) as site:
        move_to_late_nodes(site, absent)
        lose_etcd(site, "older")
        site.cut_power(*EARLY)
        for i in (*EARLY, *absent):
            site.launch(i)
        until(lambda: "accept-restore" in site.status())
        assert attempt(site, "accept-restore") == 0
        meanwhile = seen(site, "s")
        attempt(site, "rm", "--lost")
        bring_back_late_nodes(site)
        assert (meanwhile, seen(site, "s")) == ("LostForNow", [0, 1])
