"""When an owner's nodes wake up after a forced recovery, it must not have used up its patience
with etcd. That happened if it had asked ahead of need just before they froze (L205), or if it was
paused just after a check was cancelled (L206), or if all its gateways froze then (L226)."""

import contextlib
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import Site


def send(site, how, *names):
    for name in names:
        site.processes[name].send_signal(how)


@pytest.mark.takes(45)
@pytest.mark.parametrize("case", ["after_a_pause", "control"])
def test_an_owner_that_asked_ahead_is_fenced_by_a_forced_recovery(case):
    with Site(3) as site:
        owner = site.connect(60).create("s")
        site.start(3, 4, 5)
        site.seeds = ",".join(site.address(i) for i in (3, 4, 5))
        if case != "control":
            send(site, signal.SIGSTOP, 0)
            time.sleep(3.5)
            send(site, signal.SIGCONT, 0)
            time.sleep(0.5)
        began = time.monotonic()
        while time.monotonic() < began + 0.15:
            owner.append(b"early")
        send(site, signal.SIGSTOP, 0, 1, 2)
        time.sleep(10)
        site.run("recover", "s", "--force")
        write = ThreadPoolExecutor(1).submit(owner.append, b"late")
        time.sleep(0.2)
        # Otherwise etcd's answer would race with the votes.
        send(site, signal.SIGSTOP, "etcd")
        send(site, signal.SIGCONT, 0, 1, 2)
        time.sleep(0.3)
        send(site, signal.SIGCONT, "etcd")
        if isinstance(write.exception(), (shardkeep.Fenced, shardkeep.InDoubt)):
            return
        # Repair may have moved the session during the first pause. Then nothing was recovered.
        index = write.result()
        session = site.connect(60).resume("s")
        keeps_the_write = index < len(session) and session.read(index) == b"late"
        assert keeps_the_write


PAUSED_OWNER = """
import contextlib, os, signal, sys, shardkeep
client = shardkeep.connect(sys.argv[1], timeout=60)
owner = client.create("s")
reader = client.open("s")
print(flush=True)
if input() != "control":
    with contextlib.suppress(shardkeep.Unavailable):
        reader.refresh(timeout=0.2)
print(flush=True)
os.kill(os.getpid(), signal.SIGSTOP)
try:
    owner.append(b"late")
    print("acknowledged")
except (shardkeep.Fenced, shardkeep.InDoubt):
    print("refused")
"""


@pytest.mark.takes(45)
@pytest.mark.parametrize("case", ["after_a_timeout", "control"])
def test_an_owner_that_was_paused_is_fenced_by_a_forced_recovery(case):
    with Site(3) as site:
        command = [sys.executable, "-c", PAUSED_OWNER, site.seeds]
        owner = site.processes["owner"] = subprocess.Popen(
            command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        owner.stdout.readline()
        site.start(3, 4, 5)
        site.seeds = ",".join(site.address(i) for i in (3, 4, 5))
        send(site, signal.SIGSTOP, 0, 1, 2)
        time.sleep(3.2)
        send(site, signal.SIGSTOP, "etcd")
        send(site, signal.SIGCONT, 0, 1, 2)
        print(case, file=owner.stdin, flush=True)
        owner.stdout.readline()
        send(site, signal.SIGSTOP, 0, 1, 2)
        send(site, signal.SIGCONT, "etcd")
        time.sleep(10)
        site.run("recover", "s", "--force")
        send(site, signal.SIGSTOP, "etcd")
        send(site, signal.SIGCONT, 0, 1, 2, "owner")
        time.sleep(0.3)
        send(site, signal.SIGCONT, "etcd")
        late_write = owner.stdout.readline().strip()
        assert late_write == "refused"


@pytest.mark.takes(45)
@pytest.mark.known_bug("L226", "assert isinstance.write.* -> AssertionError")
@pytest.mark.parametrize("case", ["after_a_timeout", "control"])
def test_an_owner_whose_gateways_froze_is_fenced_by_a_forced_recovery(case):
    with Site(3) as site:
        client = site.connect(60)
        owner, reader = client.create("s"), client.open("s")
        site.start(3, 4, 5)
        site.seeds = ",".join(site.address(i) for i in (3, 4, 5))
        send(site, signal.SIGSTOP, 0, 1, 2)
        time.sleep(3.2)
        send(site, signal.SIGSTOP, "etcd")
        send(site, signal.SIGCONT, 0, 1, 2)
        if case != "control":
            with contextlib.suppress(shardkeep.Unavailable):
                reader.refresh(timeout=0.2)
        send(site, signal.SIGSTOP, 0, 1, 2)
        send(site, signal.SIGCONT, "etcd")
        time.sleep(10)
        site.run("recover", "s", "--force")
        write = ThreadPoolExecutor(1).submit(owner.append, b"late")
        time.sleep(0.2)
        send(site, signal.SIGSTOP, "etcd")
        send(site, signal.SIGCONT, 0, 1, 2)
        time.sleep(0.3)
        send(site, signal.SIGCONT, "etcd")
        assert isinstance(write.exception(), (shardkeep.Fenced, shardkeep.InDoubt))
