"""A firewall lets nobody connect to one node. It connects to the others, so it stays up."""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import fill
from test_bad_links import Wired, answers, store

SESSIONS, BLOCKS, SIZE = 10, 20, 1 << 20  # Above 16 MiB, any holder may be asked to decode.


def shut_in(site, i):
    port = site.port + 10 + i
    site.nft(f"add rule ip faults out meta skgid != {5000 + i} tcp dport {port} drop")
    site.seeds = ",".join(seed for seed in site.seeds.split(",") if seed != site.address(i))


@pytest.mark.parametrize("case", ["firewall", "control"])
@pytest.mark.takes(70)
def test_a_node_that_nobody_can_reach_does_not_become_the_steward_of_most_sessions(case):
    with Wired(racks=17) as site:
        store(site, 100, 1000)
        if case == "firewall":
            shut_in(site, 0)
        time.sleep(60)
        assert site.report()["repair"]["sessions"] >= 75, site.status()


@pytest.mark.parametrize("case", ["firewall", "control_dead"])
@pytest.mark.takes(190)
def test_repair_does_without_a_node_that_nobody_can_reach(case):
    with Wired(racks=17) as site:
        handles = store(site, 100, 1000)
        shut_in(site, 0) if case == "firewall" else site.kill(0)
        time.sleep(150)
        status = site.status()
        site.cut_power(6, 7)
        assert answers(handles) == {"ok": 400}, status


@pytest.mark.parametrize("case", ["firewall", "control"])
@pytest.mark.takes(170)
def test_a_rebooted_rack_is_refilled_although_the_nodes_cannot_connect_to_one_of_them(case):
    with Wired(memory="64MiB") as site:
        fill(site, 100)  # So that every node is a steward, and calls node 0.
        client = site.connect(30)
        for n in range(SESSIONS):
            with client.create(f"big{n}") as session:
                session.extend(b"x" * BLOCKS * SIZE, block_bytes=SIZE)
        if case == "firewall":
            site.nft(f"add rule ip faults out meta skgid 5001-5040 tcp dport {site.port + 10} drop")
        time.sleep(5)
        site.kill(3)  # Any event makes the stewards look at their sessions, and find the bad links.
        site.launch(3)
        time.sleep(40)
        site.cut_power(1)
        site.launch(1)
        time.sleep(100)
        status = site.status()
        site.cut_power(6, 7)
        site.nft("flush chain ip faults out")
        time.sleep(15)

        def read(n):
            try:
                handle = client.open(f"big{n}")
                return (
                    "ok" if all(handle.read(i) == b"x" * SIZE for i in range(BLOCKS)) else "WRONG"
                )
            except shardkeep.Error as error:
                return type(error).__name__

        results = collections.Counter(ThreadPoolExecutor(SESSIONS).map(read, range(SESSIONS)))
        assert results == {"ok": SESSIONS}, status
