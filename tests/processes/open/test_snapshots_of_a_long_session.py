"""A session can have 1,024 snapshots, however long it is."""

import pytest
from rig import Site


@pytest.mark.parametrize("extents", [250, 1], ids=["a_million_blocks", "control"])
@pytest.mark.known_bug("H4022", "session.snapshot.*take too much room in etcd")
@pytest.mark.takes(90)
def test_a_long_session_can_keep_500_snapshots(extents):
    with Site(3, memory="1GiB") as site:
        session = site.connect(30).create("agent", forkable=True)
        for _ in range(extents):
            session.commit(appends=[b"x"] * 4100)
        for turn in range(1024):
            session.append(b"step")
            session.snapshot(f"turn {turn}", keep_last=500)
