"""Nodes that are forgotten, or that join, on either side of a snapshot of etcd."""

import json
import subprocess

import pytest
import shardkeep
from rig import PROGRAM, Site, holders, until
from test_procedure import restore_snapshot, save_snapshot

BLOCKS = [bytes([i]) * 50_000 for i in range(6)]


def lose_etcd(site: Site, snapshot: str) -> None:
    site.kill("etcd")
    restore_snapshot(site, snapshot)
    until(lambda: "accept-restore" in site.status())


def read_all(site: Site, name: str) -> list[object]:
    """For each block, its first byte or the error."""

    def read(session: shardkeep.Session, index: int) -> object:
        try:
            block = session.read(index)
        except shardkeep.Error as error:
            return type(error).__name__
        return block[0] if block in BLOCKS else "WRONG"

    with site.connect(30).resume(name) as session:
        return [read(session, index) for index in range(len(session))]


def write_onto(site: Site, name: str, nodes: range) -> None:
    """Makes the session roll onto these nodes, and appends bulk blocks that need four of them."""
    site.cut_power(1)
    site.start(1)
    until(lambda: set(nodes) <= set(holders(site, name)), 120)
    site.run("repair", "--pause")
    others = [i for i in holders(site, name) if i not in nodes][:3]
    site.stop(*others)
    with site.connect(30).resume(name) as session:
        for block in BLOCKS[1:]:
            session.append(block)
    site.start(*others)


@pytest.mark.parametrize("case", ["running", "stopped", "control_with_a_later_snapshot"])
@pytest.mark.takes(40)
def test_a_rollback_does_not_repeat_a_forget_of_nodes_that_have_returned_since(case):
    """The snapshot has the marks, for which the nodes have erased their fragments already."""
    returned = range(9, 14)
    with Site() as site:
        site.stop(*returned)
        site.run("forget", *(f"node-{i}" for i in returned))
        with site.connect(30).create("s") as session:
            session.append(BLOCKS[0])
        save_snapshot(site, "snapshot")
        site.start(*returned)
        write_onto(site, "s", returned)
        if "control" in case:
            save_snapshot(site, "snapshot")
        if case == "stopped":
            site.stop(*returned)
        lose_etcd(site, "snapshot")
        if case == "stopped":
            with pytest.raises(AssertionError, match="Start the nodes that joined after"):
                site.run("accept-restore", "--timeout=10")
            for i in returned:
                site.launch(i)  # It gets ready only once the session is recovered.
        site.run("accept-restore")
        assert read_all(site, "s") == list(range(6))


@pytest.mark.takes(20)
def test_a_node_that_starts_while_the_command_waits_for_it_gets_ready():
    with Site(9) as site:
        with site.connect(30).create("s") as session:
            session.append(BLOCKS[0])
        save_snapshot(site, "snapshot")
        site.stop(8)
        lose_etcd(site, "snapshot")
        words = [PROGRAM, "accept-restore", "--seeds", site.seeds]
        with subprocess.Popen(words, stderr=subprocess.PIPE, text=True) as command:
            try:
                assert any(
                    line.startswith("Waiting") and "node-8" in line for line in command.stderr
                )
                site.start(8)
                assert command.wait(120) == 0
            finally:
                command.kill()
        assert read_all(site, "s") == [0]


@pytest.mark.takes(70)
def test_a_forget_from_before_a_rollback_proves_a_loss_only_once_it_is_repeated():
    """Its nodes would now return with their fragments, so the loss would not be final."""
    with Site() as site:
        with site.connect(30).create("s") as session:
            session.append(BLOCKS[0])
        site.run("repair", "--pause")
        off = holders(site, "s")[:5]
        names = [f"node-{i}" for i in off]
        site.stop(*off)
        site.run("forget", *names)
        assert read_all(site, "s") == ["Lost"]
        save_snapshot(site, "snapshot")
        lose_etcd(site, "snapshot")
        site.run("accept-restore", "--without-newer-nodes")
        assert read_all(site, "s") == ["LostForNow"]
        site.run("forget", *names)
        until(lambda: read_all(site, "s") == ["Lost"])
        site.start(*off)
        assert read_all(site, "s") == ["Lost"]


def roll(site: Site, name: str) -> None:
    """A holder's reboot makes the steward roll the session."""

    def position() -> int:
        return json.loads(site.http(0, f"/session.json?{name}"))["extents"][-1]["position"]

    before = position()
    site.cut_power(1)
    site.start(1)
    until(lambda: position() > before, 120)


@pytest.mark.parametrize("rolls", [1, 0], ids=["in_an_empty_extent", "control_without_a_roll"])
@pytest.mark.takes(20)
def test_a_rollback_keeps_a_time_to_live_that_was_lengthened_after_the_snapshot(rolls):
    """The session would otherwise expire by a time that its owner has replaced."""
    with Site(9) as site:
        session = site.connect(30).create("s", ttl=600)
        session.append(BLOCKS[0])
        save_snapshot(site, "snapshot")
        for _ in range(rolls):
            roll(site, "s")
        session.set_ttl(86_400)
        lose_etcd(site, "snapshot")
        site.run("accept-restore")
        assert site.connect(30).open("s").options.ttl == 86_400
