"""A node whose port passes gossip and listings, and drops every packet that carries a fragment."""

import subprocess

import pytest
from rig import PROGRAM, outcomes, until
from test_bad_links import Wired

REPEATS = 200_000


def drop_jumbo_frames(site, i):
    """The node's switch port is still at 1,500 bytes, and all machines are at 9,000."""
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000", "gso_max_segs", "1"], check=True)
    port, big = site.port + 10 + i, "meta length > 1500"
    site.nft("add chain ip faults in { type filter hook input priority 0; }")
    site.nft(f"add rule ip faults out meta skgid {5000 + i} ct mark set 1")
    site.nft(f"add rule ip faults in ct mark 1 {big} drop")
    site.nft(f"add rule ip faults in tcp dport {port} {big} drop")
    site.nft(f"add rule ip faults in tcp sport {port} {big} drop")


def ok_to_stop(site, name):
    words = [PROGRAM, "ok-to-stop", name, "--seeds", site.seeds]
    return subprocess.run(words, capture_output=True, text=True)


def store(site):
    names = [f"s{n}" for n in range(10)]
    with site.connect(30) as client:
        for name in names:
            client.create(name).append(name.encode() * REPEATS)
    site.settle()
    return names


@pytest.mark.parametrize("racks", [3, 6, 14])
@pytest.mark.takes(40)
def test_ok_to_stop_does_not_count_on_a_node_that_cannot_send_a_fragment(racks):
    with Wired(racks=racks) as site:
        names = store(site)
        drop_jumbo_frames(site, 2)

        def is_refused_for_that_node():
            asked = ok_to_stop(site, "rack-0")
            assert asked.returncode != 0, asked.stdout
            return "node-2: large messages" in asked.stdout

        until(is_refused_for_that_node, 120)
        until(lambda: "ALARM   node-2: large messages" in site.status(), 120)
        assert outcomes(site, names, REPEATS) == {"ok": 10}
        assert ok_to_stop(site, "rack-0").returncode != 0

        until(lambda: ok_to_stop(site, "node-2").returncode == 0, 120)
        site.stop(2)
        assert outcomes(site, names, REPEATS) == {"ok": 10}


def test_control_ok_to_stop_allows_a_stop_on_a_sound_network():
    with Wired(racks=3) as site:
        names = store(site)
        until(lambda: ok_to_stop(site, "rack-0").returncode == 0, 120)
        site.stop(0)
        assert outcomes(site, names, REPEATS) == {"ok": 10}
