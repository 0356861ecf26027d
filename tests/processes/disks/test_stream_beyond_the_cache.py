"""A stream gives the version of its start, also of a session that is larger than memory.

The nodes have 32 MiB of idle cache, and are asked to hold one fragment of a third of a MiB.
"""

import time

import pytest
import rig


def block(index):
    return bytes([index]) * (1 << 20)


@pytest.mark.parametrize("blocks", [40, 120], ids=["control_small_session", "large_session"])
def test_a_stream_outlasts_one_overwrite(blocks):
    site = rig.Site(5, memory="32MiB")
    for i in site.racks:
        site.flags[i]["disk"] = "256MiB"
    with site:
        owner = site.connect(30).create("a")
        for index in range(blocks):
            owner.append(block(index))
        with site.connect(30).create("other") as other:  # It takes the cache.
            for index in range(250):
                other.append(block(index))

        stream = site.connect(30).open("a").blocks()
        assert next(stream) == (0, block(0))
        time.sleep(1)
        owner.write(blocks - 1, b"new")
        time.sleep(2)
        assert sum(data == block(index) for index, data in stream) == blocks - 1
