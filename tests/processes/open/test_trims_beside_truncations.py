"""Demoted blocks keep their extra fragments only for some seconds.

Nothing fails. A session with a critical window is filled, and its owner then takes back its last
block again and again. The trim verifies the session on all its disks, and each truncation ends it
after 2 s, so it starts again. In the control the owner appends the same blocks, and truncates none.
"""

import random
import time

import pytest
from slow_drives import SiteWithSlowDrives

BLOCK, BLOCKS = random.randbytes(2 << 20), 192
FRAGMENTS = 'shardkeep_memory_used_bytes{by="fragments"}'


@pytest.mark.parametrize("truncates", [True, False], ids=["owner_truncates", "control"])
@pytest.mark.known_bug("H3052", r"assert bytes_per_byte\(\) < 1.3")
@pytest.mark.takes(100)
def test_blocks_that_have_left_the_window_give_their_space_back(truncates, tmp_path):
    with SiteWithSlowDrives(tmp_path, 16, "120MiB", 20_000_000) as site:

        def bytes_per_byte():
            lines = (x.split() for i in site.racks for x in site.http(i, "/metrics").splitlines())
            return sum(float(x[1]) for x in lines if x[:1] == [FRAGMENTS]) / (BLOCKS * len(BLOCK))

        session = site.connect(60).create("s", critical_last=2)
        for _ in range(BLOCKS // 16):
            session.append_batch([BLOCK] * 16)
        began, turns = time.time(), 0
        while time.time() - began < 75 and (turns < 10 or bytes_per_byte() > 1.3):
            session.append_batch([b"kept", b"taken back"])
            if truncates:
                session.truncate(len(session) - 1)
            turns += 1
            time.sleep(0.5)
        read = site.sum_of("disk_read_bytes") / 1e9
        print(f"{time.time() - began:.0f} s, {turns} turns, {read:.1f} GB read from the disks")
        assert bytes_per_byte() < 1.3
