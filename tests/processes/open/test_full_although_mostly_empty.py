"""*Full* means that there is no free memory.

A cluster has once been full, and all but its newest sessions are deleted. It then takes only a
small part of what it has room for. In the control the oldest sessions are kept instead.
"""

import time

import pytest
import rig
import shardkeep


@pytest.mark.parametrize(
    "kept", [pytest.param(slice(0, 3), id="control"), pytest.param(slice(-3, None), id="newest")]
)
@pytest.mark.known_bug("H3055", "Failed: Full.*of the memory used")
def test_freed_memory_takes_small_blocks(kept):
    with rig.Site(3, memory="32MiB") as site:
        client, names = site.connect(10), []
        with pytest.raises(shardkeep.Full):
            while True:
                with client.create(name := f"large{len(names)}") as session:
                    session.append(bytes(256 << 10), critical=True)
                    names.append(name)
        for name in set(names) - set(names[kept]):
            client.delete(name)
        rig.until(lambda: site.report()["memory"]["used_bytes"] < 4 << 20)

        session = client.create("small")
        try:
            for _ in range(60):  # With their headers, these take about half of the memory.
                session.append_batch([b"x" * 300] * 500, critical=True)
        except shardkeep.Error as error:
            time.sleep(5)
            memory = site.report()["memory"]
            pytest.fail(
                f"{error!r} after {len(session)} blocks, with {memory['used_bytes'] / memory['capacity_bytes']:.0%} of the memory used"
            )
