"""A session's nodes are away while an operator tries to recover or delete it. Its owner's next call
is waiting for them when they are back, and etcd is too slow to tell anybody anything (L131, L205,
L206, L226)."""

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


def send(site, how, *names):
    for name in names:
        site.processes[name].send_signal(how)


def attempt(site, *words):
    command = [PROGRAM, *words, "--seeds", site.seeds]
    return subprocess.run(command, capture_output=True, text=True, check=False)


def open_and_add_racks(site):
    client = site.connect(60)
    owner = client.create("s")
    owner.append(b"first", critical=True)
    site.start(3, 4, 5)
    site.seeds = ",".join(site.address(i) for i in (3, 4, 5))
    return owner, client.open("s")


def time_out_beside_a_frozen_etcd(site, reader):
    """This used to leave a process without patience for etcd. The session cannot move meanwhile."""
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
        owner, reader = open_and_add_racks(site)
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


def remember_the_added_racks(site):
    notes = [path.read_bytes() for i in OLD for path in site.dir.glob(f"node-{i}/peers")]
    return len(notes) == len(OLD) and all(
        b"node-%d" % i in note for note in notes for i in (3, 4, 5)
    )


@pytest.mark.known_bug("L461", "pytest.raises.shardkeep.Error.*DID NOT RAISE")
@pytest.mark.takes(60)
@pytest.mark.parametrize("command", ["recover", "rm"])
@pytest.mark.parametrize("case", ["control_after_a_timeout", "control_known", "at_once"])
def test_forgotten_nodes_that_start_again_serve_no_old_handle(case, command):
    """In the controls, the nodes have heard of the added racks before they die."""
    with Site(3) as site:
        owner, reader = open_and_add_racks(site)
        if case != "at_once":
            until(lambda: remember_the_added_racks(site))
        if case == "control_after_a_timeout":
            time_out_beside_a_frozen_etcd(site, reader)
        site.kill(*OLD)
        send(site, signal.SIGCONT, "etcd")
        advice = re.search(r"`shardkeep (forget [^`]*)`", attempt(site, command, "s").stderr)
        assert sorted(advice[1].split()[1:]) == [f"node-{i}" for i in OLD]
        site.run(*advice[1].split())
        site.run(command, "s")

        send(site, signal.SIGSTOP, "etcd")
        for i in OLD:
            site.launch(i)
        for call in (lambda: reader.read(0, timeout=4), lambda: owner.append(b"late", timeout=4)):
            with pytest.raises(shardkeep.Error):
                call()
        send(site, signal.SIGCONT, "etcd")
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
