"""A small cluster makes use of the racks that answer."""

import contextlib
import signal
import time

import pytest
from rig import Site, holders, until


@pytest.mark.parametrize(("racks", "down"), [(9, 1), (11, 3), pytest.param(12, 3, id="control")])
@pytest.mark.known_bug("H3061", "create.* -> Unavailable")
def test_a_small_cluster_creates_sessions_on_eight_racks(racks, down):
    with Site(racks, memory="8MiB") as site:
        site.cut_power(*range(down))
        time.sleep(8)
        site.connect(10).create("s").append(b"x", critical=True)


@pytest.mark.parametrize("silent", [[0], []], ids=["one_was_silent", "control"])
@pytest.mark.known_bug("H3061", r"assert len\(holders")
@pytest.mark.takes(130)
def test_a_small_cluster_widens_a_session_once_a_silent_rack_answers(silent):
    with Site(6, memory="8MiB") as site:
        client = site.connect(30)
        for i in silent:
            site.processes[i].send_signal(signal.SIGSTOP)
        time.sleep(1)
        session = client.create("s")
        for i in silent:
            site.processes[i].send_signal(signal.SIGCONT)
        session.append(bytes(1 << 20))
        with contextlib.suppress(TimeoutError):
            until(lambda: len(holders(site, "s")) == 6 or time.sleep(1), 120)
        assert len(holders(site, "s")) == 6
