"""What one caller costs a node is bounded, and harms only that caller.

One caller of an open cluster begins requests, and sends only 20 bytes on each connection.
"""

import socket
import struct
import time

import pytest
import shardkeep
from rig import Site

SIZES = [4 << 20] * 64 + [128 << 10] * 20 + [40 << 10] * 30


@pytest.mark.parametrize("connections", [len(SIZES), pytest.param(8, id="control")])
@pytest.mark.known_bug("S3046", "Failed: Unavailable")
def test_others_are_served_beside_unfinished_requests(connections):
    with Site(3, memory="8MiB") as site:
        owner = site.connect().create("s")
        owner.append(b"first")
        unfinished = []
        for i in site.racks:
            for size in SIZES[:connections]:
                unfinished.append(socket.create_connection(("127.0.0.1", site.port + 10 + i)))
                unfinished[-1].sendall(b"SK\5\1" + struct.pack("<IIQ", size, 0, 1))
                time.sleep(0.005)
        time.sleep(15)
        try:
            assert owner.read(0) == b"first"
        except shardkeep.Error as error:
            pytest.fail(f"{error!r}\n{site.status()}", pytrace=False)
