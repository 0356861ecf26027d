"""A recovery while the only nodes that have a session's blocks are frozen."""

import signal
import subprocess
import time

import pytest
from rig import PROGRAM, Site


def recover(site):
    return subprocess.run([PROGRAM, "recover", "s", "--seeds", site.seeds], check=False).returncode


@pytest.mark.parametrize("racks", [3, 4])
@pytest.mark.parametrize("case", ["while_they_are_silent", "control_after_their_return"])
def test_a_recovery_keeps_what_silent_nodes_hold(case, racks):
    with Site(racks) as site:
        blocks = [b"block %d" % i for i in range(10)]
        with site.connect().create("s") as session:
            for block in blocks:
                session.append(block, critical=True)
        time.sleep(3)
        wiped, silent, spare = range(2), range(2, racks), range(racks, 2 * racks - 2)
        for i in silent:
            site.processes[i].send_signal(signal.SIGSTOP)
        site.cut_power(*wiped)
        for i in (*wiped, *spare):  # A recovery needs enough racks for a new extent.
            site.launch(i)
        time.sleep(12)
        if "control" not in case:
            assert recover(site) != 0
        for i in silent:
            site.processes[i].send_signal(signal.SIGCONT)
        time.sleep(8)
        assert recover(site) == 0
        assert [data for _, data in site.connect().resume("s").blocks()] == blocks
