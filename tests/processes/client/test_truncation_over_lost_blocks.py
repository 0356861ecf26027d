"""A truncation does not wait for the lost blocks that it brings back into the critical window."""

import signal
import time
import warnings

import pytest
import shardkeep
from rig import Site, holders

WINDOW = 64


@pytest.mark.parametrize("racks", [3, 2], ids=["three racks", "control two racks"])
@pytest.mark.takes(50)
def test_a_truncation_does_not_wait_for_lost_blocks(racks):
    with Site(racks=17) as site:
        session = site.connect(30).create("s", critical_last=WINDOW)
        for _ in range(3 * WINDOW):
            session.append(bytes(4096))
        time.sleep(15)  # Blocks that have left the window lose their extra fragments.
        silent = [site.processes[node] for node in holders(site, "s")[:racks]]
        for process in silent:
            process.send_signal(signal.SIGSTOP)  # As silent as a rack without power.
        time.sleep(15)
        assert len(dict(session.critical_blocks())) == WINDOW
        lost = {index for index, block in session.blocks(skip_lost=True) if block is None}

        with warnings.catch_warnings(record=True) as said:
            warnings.simplefilter("always")
            assert session.truncate(2 * WINDOW) is None
        assert [block.critical for block in session.list()] == [False] * WINDOW + [True] * WINDOW
        if lost.intersection(range(WINDOW, 2 * WINDOW)):
            assert [each.category for each in said] == [shardkeep.UnprotectedWindow]
            with pytest.raises(shardkeep.Unavailable, match="parity"):
                session.await_protection(timeout=1)
        for process in silent:
            process.send_signal(signal.SIGCONT)
        session.await_protection(timeout=60)
