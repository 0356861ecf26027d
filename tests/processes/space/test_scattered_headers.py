"""A cluster that was full of tiny blocks, and is now nearly empty."""

import contextlib
import time

import pytest
import shardkeep
from rig import Site

MiB = 1 << 20


@pytest.mark.parametrize("kept", [3, pytest.param(0, id="control_with_none_kept")])
@pytest.mark.takes(60)
def test_the_memory_of_deleted_tiny_blocks_takes_large_ones(kept):
    """Fragments stay above the highest header, and the last sessions have that one."""
    with Site(14, memory="8MiB") as site:
        client, names, written = site.connect(60), [], 0
        with contextlib.suppress(shardkeep.Full):
            while True:
                with client.create(f"s{len(names)}") as session:
                    names.append(session.name)
                    session.append_batch([bytes(100)] * 1000)
        for name in names[: len(names) - kept]:
            client.delete(name)
        time.sleep(12)
        room = site.report()["room"]["bulk_bytes"]
        for i in range(100):
            with contextlib.suppress(shardkeep.Full), client.create(f"large{i}") as session:
                session.append(bytes(MiB))
                written += MiB
        assert written > 0.7 * room
