"""Python's `read` of a block that has grown since a read-only handle last heard of it."""

import signal
import subprocess
import threading
import time

import pytest
import shardkeep
from rig import Site


# `read` first tries with the size that the handle knows, and then again with the true one.
@pytest.mark.parametrize("case", ["of_a_block_that_has_grown", "control_of_the_same_size"])
@pytest.mark.takes(15)
def test_a_read_ends_by_its_timeout(case):
    with Site(3) as site:
        owner = site.connect().create("s")
        owner.append(bytes(8 << 20 if "control" in case else 100))
        reader = site.connect().open("s")
        reader.list()
        owner.write(0, b"x" * (8 << 20))
        slow = "tc qdisc add dev lo root tbf rate 8mbit burst 128k latency 100ms"
        subprocess.run(slow.split(), check=True)

        def signal_nodes(number):
            for i in site.racks:
                site.processes[i].send_signal(number)

        signal_nodes(signal.SIGSTOP)
        threading.Timer(3, signal_nodes, [signal.SIGCONT]).start()
        began = time.monotonic()
        with pytest.raises((shardkeep.Unavailable, shardkeep.Overloaded)):
            reader.read(0, timeout=4)
        assert time.monotonic() - began < 6
