"""A session holds 4,194,304 blocks however long the labels of its racks are.

Filling one takes 20 minutes, so this extrapolates from the growth of its manifest over four
extents. tests/core/repair/long_labels_test.cc fills one to a lower limit.
"""

import base64
import time

import pytest
from rig import Site


@pytest.mark.parametrize("length", [64, 20, 7], ids=["64", "20", "control 7"])
def test_the_manifest_has_room_for_the_documented_blocks(length):
    site = Site(racks=20)
    for i in site.racks:
        site.flags[i]["rack"] = f"{i:02}".rjust(length, "r")
    with site:
        session = site.connect(30).create("s")

        def manifest_bytes_after(blocks):
            session.extend(bytes(blocks), block_bytes=1)
            time.sleep(1)
            pairs = site.etcd("kv/range", key=b"shardkeep/", range_end=b"shardkeep0")["kvs"]
            return max(len(base64.b64decode(pair.get("value", ""))) for pair in pairs)

        before, after = manifest_bytes_after(6000), manifest_bytes_after(4 * 4096)
        print(most := 600 * 1024 * 4 * 4096 // (after - before), "blocks at most")
        assert most >= 4_194_304
