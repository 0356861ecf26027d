"""A session's nodes are frozen while it is recovered or deleted by force. Its owner's next call is
waiting for them when they wake up (L131)."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import Site


@pytest.mark.takes(40)
@pytest.mark.parametrize("case", ["recover", "rm", "control"])
def test_nodes_that_wake_up_serve_no_owner_of_a_session_that_has_gone_on_without_them(case):
    with Site(3) as site:
        owner = site.connect(30).create("s")
        owner.append(b"first", critical=True)
        site.start(3, 4, 5)
        site.seeds = ",".join(site.address(i) for i in (3, 4, 5))
        for i in range(3):
            site.processes[i].send_signal(signal.SIGSTOP)
        time.sleep(10)
        if case != "control":
            site.run(case, "s", "--force")
        read = ThreadPoolExecutor(1).submit(owner.read, 0)
        time.sleep(0.2)
        for i in range(3):
            site.processes[i].send_signal(signal.SIGCONT)
        if case == "control":
            assert read.result() == b"first"
            owner.append(b"second")
        else:
            with pytest.raises(shardkeep.Fenced):
                read.result()
