"""`drain` copies a node's data away, and `status` then says that the node is empty.

A session with a critical window has 300,000 small blocks, and its owner goes on appending. The data
is copied, but the moves never end. To end one, the steward must give notice to the extent that was
open when its pass began, and must find the manifest unchanged at the swap (`give_notice`,
`Clearance::only_at`). A pass takes longer than the time between two rolls, so both fail every time.
The control is the same session and load without a window.
"""

import array
import contextlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import Site, holders, until

BLOCKS, BLOCKS_PER_S = 300_000, 3000


def append(session, count):
    session.extend(array.array("Q", range(len(session), len(session) + count)), block_bytes=8)


@pytest.mark.parametrize("window", [2, 0], ids=["with_a_window", "control"])
@pytest.mark.known_bug("H3051", "assert f.{node}: empty. in status")
@pytest.mark.takes(150)
def test_a_drain_ends_while_the_owner_appends(window):
    with Site(16, memory="200MiB") as site:
        session = site.connect(30).create("s", critical_last=window)
        append(session, BLOCKS)
        stop = threading.Event()

        def write():
            due = time.time()
            while not stop.wait(max(0, due - time.time())):
                append(session, BLOCKS_PER_S // 10)
                due = max(due + 0.1, time.time() - 1)

        with ThreadPoolExecutor(1) as pool:
            writer = pool.submit(write)
            node, began = f"node-{holders(site, 's', 0)[0]}", time.time()
            site.run("drain", node)
            with contextlib.suppress(TimeoutError):
                until(lambda: f"{node}: empty" in site.status() or time.sleep(1), 120)
            status = site.status()
            stop.set()
            writer.result()
        print(f"After {time.time() - began:.0f} s:", *status.split("\nrepair ")[1].splitlines())
        assert f"{node}: empty" in status
