"""A buffer is the caller's again after a call, and so a mapping can be grown as its session grows."""

import mmap
import os

import pytest
import rig

MiB = 1 << 20
READS = {
    "control-read_into": lambda session, buffer: session.read_into(0, buffer),
    "restore": lambda session, buffer: session.restore(buffer),
    "read_batch": lambda session, buffer: session.read_batch([0], [buffer]),
}


@pytest.mark.parametrize("read", READS)
@pytest.mark.parametrize("kind", ["anonymous", "file"])
@pytest.mark.known_bug("H614", "Bad address")
def test_a_mapping_can_be_resized_after_a_read(kind, read, tmp_path):
    data = os.urandom(8 * MiB)
    with rig.Site(3, memory="64MiB") as site, open(tmp_path / "state", "w+b") as file:
        session = site.connect().create("s")
        session.append(data)
        file.truncate(9 * MiB)
        if kind == "file":
            buffer = mmap.mmap(file.fileno(), 9 * MiB)
        else:
            buffer = mmap.mmap(-1, 9 * MiB, flags=mmap.MAP_PRIVATE)
        READS[read](session, buffer)
        buffer.resize(20 * MiB)
        assert buffer[: len(data)] == data
