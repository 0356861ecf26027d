"""A block has one fragment in a rack, so room in a single rack cannot make a full cluster whole."""

import contextlib
import itertools
import json
import re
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


def has_used_both_racks(site, name):
    """Whether a sealed extent that leaves out some racks has a slot in each of those with room."""
    for extent in json.loads(site.http(0, f"/session.json?{name}"))["extents"][:-1]:
        nodes = {slot["node"] for slot in extent["slots"]}
        if len(nodes) < 14 and {"node-3", "node-4"} <= nodes:
            return True
    return False


def full_racks(site):
    """A node that refuses repair still has about 280 KB that are not counted as used."""
    nodes = json.loads(site.http(0, "/status.json"))["nodes"]
    roomy = [node for node in nodes if node["capacity_bytes"] - node["used_bytes"] >= 2**20]
    return 14 - len({node["rack"] for node in roomy})


def check_blocks(client, lengths):
    for name, length in lengths.items():
        assert [data == BLOCK for _, data in client.open(name).blocks()] == [True] * length


@pytest.mark.takes(90)
@pytest.mark.known_bug("H907", "AssertionError: H907")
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
        try:
            until(lambda: may_stop(site, "rack-6") and "degraded" not in site.status(), 300)
        except TimeoutError:
            stuck = re.findall(r"STUCK +(s\d+): (.*)", site.status())
            lack_a_rack = ["memory" in why and has_used_both_racks(site, s) for s, why in stuck]
            check_blocks(client, lengths)
            # A short block is in at most 11 racks, and H907 leaves no room in any other.
            assert not (stuck and all(lack_a_rack) and full_racks(site) >= 3), f"H907: {stuck}"
            raise
        site.cut_power(6, 7)
        check_blocks(client, lengths)
