"""A session's nodes are away while an operator tries to recover or delete it. Its owner's next call
is waiting for them when they are back, and etcd is too slow to tell anybody anything."""

import contextlib
import re
import signal
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import PROGRAM, Site, until

LOST_FOR_NOW = 11
OLD = (0, 1, 2)
NEW = (3, 4, 5)


def send(site, how, *names):
    for name in names:
        site.processes[name].send_signal(how)


def attempt(site, *words):
    command = [PROGRAM, *words, "--seeds", site.seeds]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def settled_refusal(site, command):
    """Nodes come to count as down one by one. Until all do, the refusal says to try again."""

    def refusal():
        result = attempt(site, command, "s")
        assert result.returncode == LOST_FOR_NOW, result.stderr
        return "do not count as down" not in result.stderr and result.stderr

    return until(refusal)


def open_handles(site):
    client = site.connect(60)
    owner = client.create("s")
    owner.append(b"first", critical=True)
    return owner, client.open("s")


def add_racks(site, can_get_ready=True):
    site.seeds = ",".join(site.address(i) for i in NEW)
    if can_get_ready:
        site.start(*NEW)
        return
    for i in NEW:
        site.launch(i)
    until(lambda: all('"ready"' in site.log(i) for i in NEW))


def time_out_beside_a_frozen_etcd(site, reader):
    """This must not leave a process without patience for etcd. The session cannot move
    meanwhile."""
    send(site, signal.SIGSTOP, "etcd", *OLD)
    time.sleep(3.2)
    send(site, signal.SIGCONT, *OLD)
    with contextlib.suppress(shardkeep.Unavailable):
        reader.refresh(timeout=0.2)


@pytest.mark.takes(45)
@pytest.mark.parametrize("command", ["recover", "rm"])
@pytest.mark.parametrize("case", ["after_a_timeout", "at_once"])
def test_an_owner_whose_nodes_froze_loses_no_write(case, command):
    with Site(3) as site:
        owner, reader = open_handles(site)
        add_racks(site)
        if case == "after_a_timeout":
            time_out_beside_a_frozen_etcd(site, reader)
        send(site, signal.SIGSTOP, *OLD)
        send(site, signal.SIGCONT, "etcd")
        assert attempt(site, command, "s").returncode == LOST_FOR_NOW
        write = ThreadPoolExecutor(1).submit(owner.append, b"late")
        send(site, signal.SIGSTOP, "etcd")
        send(site, signal.SIGCONT, *OLD)
        assert write.result() == 1
        send(site, signal.SIGCONT, "etcd")
        session = site.connect(60).resume("s")
        assert [data for _, data in session.blocks()] == [b"first", b"late"]
        assert session.recovered is None


@pytest.mark.takes(60)
@pytest.mark.parametrize("command", ["recover", "rm"])
@pytest.mark.parametrize("case", ["after_a_timeout", "at_once", "before_the_others_join"])
def test_forgotten_nodes_that_start_again_serve_no_old_handle(case, command):
    """The case says when they die. In the last, they know of no member but each other."""
    with Site(3) as site:
        owner, reader = open_handles(site)
        if case == "before_the_others_join":
            site.kill(*OLD)
            add_racks(site, can_get_ready=False)
        else:
            add_racks(site)
            if case == "after_a_timeout":
                time_out_beside_a_frozen_etcd(site, reader)
            site.kill(*OLD)
        send(site, signal.SIGCONT, "etcd")
        advice = re.search(r"`shardkeep (forget [^`]*)`", settled_refusal(site, command))
        assert sorted(advice[1].split()[1:]) == [f"node-{i}" for i in OLD]
        site.run(*advice[1].split())
        site.run(command, "s")

        send(site, signal.SIGSTOP, "etcd", *NEW)
        for i in OLD:
            site.launch(i)
        for call in (lambda: reader.read(0, timeout=4), lambda: owner.append(b"late", timeout=4)):
            with pytest.raises(shardkeep.Error):
                call()
        send(site, signal.SIGCONT, "etcd", *NEW)
        with pytest.raises((shardkeep.Fenced, shardkeep.InDoubt)):
            owner.append(b"later")
        with pytest.raises(shardkeep.Fenced):
            owner.read(0)
        if command == "recover":
            recovered = site.connect(60).resume("s").recovered
            assert recovered == shardkeep.Recovered(1, 0, writes_may_be_missing=True)
            assert "writes may be missing" in attempt(site, "ls", "s").stderr


def test_forget_refuses_a_running_node_and_waits_for_one_that_has_just_stopped():
    with Site(4) as site:
        refusal = attempt(site, "forget", "node-3")
        assert refusal.returncode == 2
        assert "node-3 is running" in refusal.stderr
        site.kill(3)
        assert site.run("forget", "node-3") == "node-3 is forgotten\n"
