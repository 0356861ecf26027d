"""A stream gives the version of its start, whatever the owner writes meanwhile.

The nodes are healthy and nearly empty, and there is no quota. Yet they ignore a session's 257th.
"""

import time

import pytest
import rig

BLOCKS = 5000  # More than a stream reads ahead.


@pytest.mark.parametrize("others", [pytest.param(200, id="control"), 300])
@pytest.mark.known_bug("H3054", r"list\(mine\).* -> Unavailable.*was changed")
def test_a_stream_keeps_its_version_beside_other_streams(others):
    with rig.Site(3, memory="64MiB") as site:
        owner = site.connect(30).create("shared")
        owner.append_batch([b"a"] * BLOCKS)
        readers = site.connect(30).open("shared")
        streams = [readers.blocks() for _ in range(others)]
        for stream in streams:
            next(stream)

        owner.write(BLOCKS - 1, b"at the start")
        mine = site.connect(30).open("shared").blocks()
        next(mine)
        owner.write(BLOCKS - 1, b"later")
        time.sleep(1)

        assert list(mine)[-1] == (BLOCKS - 1, b"at the start")
