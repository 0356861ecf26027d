"""A block has one fragment in a rack, so room in a single rack cannot make a full cluster whole."""

import contextlib
import itertools
import subprocess

import pytest
import shardkeep
from rig import PROGRAM, Site, until

BLOCK = bytes(range(250)) * 800


def fill_up(client):
    lengths = {}
    with contextlib.suppress(shardkeep.Full):
        for name in (f"s{n}" for n in itertools.count()):
            with client.create(name) as session:
                for length in range(1, 41):
                    session.append(BLOCK)
                    lengths[name] = length
    return lengths


def may_stop(site, rack):
    words = [PROGRAM, "ok-to-stop", rack, "--seeds", site.seeds]
    return subprocess.run(words, capture_output=True).returncode == 0


@pytest.mark.takes(90)
def test_repair_says_that_it_is_stuck_and_ends_once_other_racks_have_room():
    with Site(memory="16MiB") as site:
        site.run("repair", "--grace", "off")  # This only saves time.
        client = site.connect(60)
        lengths = fill_up(client)
        site.cut_power(3, 4)
        site.launch(14, rack="rack-5", memory="64MiB")
        until(lambda: "nodes are too full to take its fragments" in site.status(), 200)
        assert not may_stop(site, "rack-6")

        for node in 3, 4:
            site.launch(node)
        until(lambda: may_stop(site, "rack-6") and "degraded" not in site.status(), 300)
        site.cut_power(6, 7)
        for name, length in lengths.items():
            assert [data == BLOCK for _, data in client.open(name).blocks()] == [True] * length
