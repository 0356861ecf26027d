"""Freed blocks give their memory back, and a session can have 4,194,304 blocks.

An owner appends 4,096 small blocks and truncates all but 40 of them, again and again. Compaction
moves one block at a time, and each move waits behind the owner's whole pipeline. The batches that
go before the caller's writes run only when a handle is opened. So nearly dead extents pile up
without bound, and their headers stay in memory. In the control the owner pauses between rounds.

At about 1,200 extents the session is *full*, with under 100,000 blocks. That test takes up to a
quarter of an hour and 16 GB, so it runs only with LONG=1.
"""

import json
import os
import time

import pytest
import shardkeep
from rig import Site

MiB = 1 << 20


def append_and_cut(session):
    length = len(session)
    session.extend(bytes(8 * 4096), block_bytes=8)
    session.truncate(length + 40)


def extents(site):
    return len(json.loads(site.http(0, "/session.json?s"))["extents"])


@pytest.mark.parametrize("pause", [0, 0.6], ids=["never_idle", "control"])
@pytest.mark.known_bug("H3053", "assert used < 100")
@pytest.mark.takes(90)
def test_truncated_blocks_give_their_memory_back(pause):
    with Site(memory="64MiB") as site:
        session = site.connect(30).create("s")
        for _ in range(100):
            append_and_cut(session)
            time.sleep(pause)
        used = sum(node["memory"]["header_bytes"] for node in site.report()["nodes"]) / MiB
        print(f"{len(session)} blocks, {extents(site)} extents, {used:.0f} MiB of headers.")
        assert used < 100


@pytest.mark.skipif("LONG" not in os.environ, reason="It takes up to a quarter of an hour.")
@pytest.mark.known_bug("H3053", "Failed: The session (was|is still) full")
@pytest.mark.takes(90)
def test_such_a_session_does_not_become_full():
    with Site(19, memory="520MiB") as site:
        session = site.connect(30).create("s")
        try:
            for _ in range(2600):
                append_and_cut(session)
        except shardkeep.Full as error:
            print(f"With {len(session)} blocks and {extents(site)} extents: {error}")
            for second in range(90):
                time.sleep(1)
                try:
                    session.append(b"one more")
                    pytest.fail(f"The session was full for up to {second + 1} s.")
                except shardkeep.Full:
                    pass
            pytest.fail("The session is still full after 90 s.")
