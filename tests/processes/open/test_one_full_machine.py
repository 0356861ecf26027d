"""A cluster without room refuses appends as *full*, so that the program knows to free memory.

One of three machines is full, and etcd is healthy. After 32,768 more records, every write waits out
its timeout and is *unavailable*. In the control all three fill up together.
"""

import pytest
import rig
import shardkeep


@pytest.mark.parametrize("others", [pytest.param("1MiB", id="control"), "64MiB"])
@pytest.mark.known_bug("H3055", "append_batch.* -> Unavailable")
def test_a_write_without_room_is_told_full(others):
    site = rig.Site(3, memory=others)
    site.flags[0]["memory"] = "1MiB"
    with site:
        client = site.connect(10)
        # One in five is told *full* at once.
        for session in [client.create(f"log{i}") for i in range(3)]:
            refusals = 0
            # A single one may come as the first machine fills up, and writes then go on.
            while refusals < 10:
                try:
                    session.append_batch([b"x" * 200] * 500)
                    refusals = 0
                except shardkeep.Full:
                    refusals += 1
