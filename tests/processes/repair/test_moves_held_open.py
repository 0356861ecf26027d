"""Moves that stay open, because the old holder's fragments let blocks outlast a crowded zone."""

import contextlib
import itertools
import time

import pytest
import shardkeep
from rig import Site, until


def fill_up(site):
    client = site.connect(30)
    with contextlib.suppress(shardkeep.Full):
        for n in itertools.count():
            with client.create(f"s{n}", critical_first=0, critical_last=0) as session:
                for _ in range(64):
                    session.append(bytes(1 << 16))


def let_repair_work(site):
    """The cluster is full, so a few sessions may stay short. The others show the bug."""
    time.sleep(10)
    with contextlib.suppress(TimeoutError):
        until(lambda: time.sleep(1) or site.report()["ok_to_stop_any"], 45)


@pytest.mark.parametrize("case", ["dead_holders_are_members", "control_they_are_forgotten"])
@pytest.mark.takes(150)
def test_the_drain_of_a_node_that_was_parked_beside_an_open_move_ends(case):
    site = Site(14, memory="16MiB")
    for i in site.racks:
        site.flags[i]["zone"] = f"zone-{i // 2 if i < 13 else 7}"
    with site:
        site.run("repair", "--grace", "off")  # This only saves time.
        fill_up(site)
        for i in 14, 15:
            site.launch(i, zone="zone-5", memory="32MiB")
        time.sleep(3)
        site.cut_power(0, 1)
        let_repair_work(site)

        site.launch(16, zone="zone-5", memory="64MiB")
        time.sleep(3)
        site.kill(14)
        let_repair_work(site)
        site.launch(14)
        if "control" in case:
            for i in 0, 1:
                site.run("forget", f"node-{i}")

        site.run("drain", "rack-14")
        with contextlib.suppress(TimeoutError):
            until(lambda: time.sleep(1) or "rack-14: empty" in site.status(), 100)
        status = site.status()
        assert "rack-14: empty" in status, " | ".join(status.splitlines())
