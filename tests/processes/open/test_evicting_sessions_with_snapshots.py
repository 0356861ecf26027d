"""A cache takes writes while it has idle sessions to evict, also if each has a snapshot."""

import os
import time

import pytest
import shardkeep
from rig import Site


@pytest.mark.parametrize("snapshots", [True, False], ids=["with_a_snapshot", "control"])
@pytest.mark.known_bug("H4006", "assert not refused")
@pytest.mark.takes(60)
def test_a_cache_goes_on_accepting_writes(snapshots):
    with Site(14, memory="24MiB") as site:
        site.run("eviction", "--min-idle", "1")
        client, data, refused, kept = site.connect(30), os.urandom(8 << 20), [], []
        for i in range(70):
            try:
                session = client.create(f"agent-{i}", forkable=True, evictable=True)
                session.extend(data)
                if snapshots:
                    session.snapshot()  # Nobody ever forks it.
            except shardkeep.Full:
                refused.append(i)
            time.sleep(0.3)
            kept.append(len(client.sessions()))
        print(
            f"refused {refused}; once it was full, it kept {min(kept[25:])} to {max(kept[25:])} sessions"
        )
        assert not refused
