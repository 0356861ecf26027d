"""While racks are out within the tolerance, writes go on."""

import time

import pytest
from rig import Site


@pytest.mark.parametrize(
    "racks", [3, 9, 10], ids=["three_machines", "nine_racks", "control_ten_racks"]
)
@pytest.mark.takes(25)
def test_an_open_session_is_written_while_one_rack_is_down(racks):
    with Site(racks, memory="64MiB") as site:
        session = site.connect(15).create("s")
        session.append(b"first", critical=True)
        site.kill(1)
        time.sleep(6)
        for _ in range(40):
            session.extend(b"y" * 10_000, block_bytes=10)
        assert len(session) == 40_001
