"""`ok-to-stop` while every holder of a session's open extent is down or empty, so it has no steward."""

import json
import subprocess
import time

import pytest
from rig import PROGRAM, Site


def cli(site, *words):
    return subprocess.run([PROGRAM, *words, "--seeds", site.seeds], capture_output=True, text=True)


@pytest.mark.takes(60)
@pytest.mark.parametrize(
    "case",
    ["all_three_are_down", "two_are_down_and_one_has_rebooted", "control_where_two_are_down"],
)
def test_no_node_may_stop_that_has_the_last_copies_of_a_session(case):
    site = Site(8)
    for i in site.racks:
        site.flags[i].update(
            {"max-k": 1, "rack": f"rack-{i % 4}"}
        )  # So that an extent is narrower than the cluster, as in any large one.
    with site:
        site.connect().create("s").append(b"a", critical=True)
        time.sleep(3)
        (extent,) = json.loads(site.http(0, "/session.json?s"))["extents"]
        a, b, c = (int(slot["node"][5:]) for slot in extent["slots"])
        site.kill(
            *[a, b] if "control" in case else [a, b, c]
        )  # Only processes: they keep their memory.
        if "rebooted" in case:
            site.arena(c).unlink()
            site.launch(c)
        time.sleep(30)
        assert cli(site, "ok-to-stop", f"node-{a}").returncode != 0


@pytest.mark.takes(60)
@pytest.mark.parametrize("case", ["all_three_are_down", "control_where_two_are_down"])
def test_reboots_that_ok_to_stop_allows_lose_no_block_of_a_session_that_is_unreachable(case):
    """Only nodes that are up are rebooted, one at a time, each after a yes, and each is awaited."""
    site = Site(8)
    for i in site.racks:
        site.flags[i].update({"max-k": 1, "rack": f"rack-{i % 3}"})
    with site:
        holders = lambda: [
            [int(slot["node"][5:]) for slot in extent["slots"]]
            for extent in json.loads(site.http(0, "/session.json?s"))["extents"]
        ]
        # The session gets a sealed extent that shares no node with its open one. A roll would keep the
        # steward, so the first holders are drained meanwhile, with nothing moving off them. Compaction
        # would drop a sealed extent that is mostly dead, so its blocks all stay.
        site.run("repair", "--pause")
        with site.connect().create("s") as session:
            session.append(b"a", critical=True)
            (sealed,) = holders()
            for i in sealed:
                site.run("drain", f"node-{i}")
            while len(holders()) == 1:
                session.extend(bytes(2048), block_bytes=1, critical=True)
        for i in sealed:
            site.run("undrain", f"node-{i}")
        site.run("repair", "--resume")
        time.sleep(1)
        opened = holders()[-1]
        assert holders()[0] == sealed and not set(sealed) & set(opened)
        down = opened[: 2 if "control" in case else 3]
        site.kill(*down)
        time.sleep(15)
        for i in sealed:
            if cli(site, "ok-to-stop", f"node-{i}").returncode == 0:
                site.cut_power(i)
                site.start(i)
        site.start(*down)
        assert site.connect().resume("s").read(0) == b"a"
