"""A flapping rack gets no new data, and is not repaired again and again."""

import json
import time

import pytest
from rig import Site, until


def flap(site):
    site.cut_power(5)
    time.sleep(8)
    site.start(5)
    site.settle()


def rebuilt_bytes(site):
    return sum(node["counters"].get("repair.bytes_rebuilt", 0) for node in site.report()["nodes"])


def late_nodes_met(client):
    return sum(client.counters().get(it, 0) for it in ("write.hedges", "peer.found_slow"))


@pytest.mark.parametrize("racks", [14, 18], ids=["fourteen_racks", "control_eighteen_racks"])
@pytest.mark.takes(50)
def test_a_further_flap_costs_no_repair(racks):
    with Site(racks) as site:
        client = site.connect(30)
        sessions = [client.create(f"s{i}") for i in range(20)]
        for _ in range(3):
            flap(site)
        until(lambda: site.report()["flapping_racks"] == ["rack-5"])
        left_out = 0
        for session in sessions:
            late = late_nodes_met(client)
            session.append(b"z" * 80_000, critical=False)
            extent = json.loads(site.http(0, f"/session.json?{session.name}"))["extents"][-1]
            assert "rack-5" not in [slot["rack"] for slot in extent["slots"][:12]]
            # A late node's fragment goes to a spare slot, which may be that rack's.
            if late_nodes_met(client) > late:
                client.delete(session.name)
                left_out += 1
        assert left_out <= len(sessions) // 2
        before = rebuilt_bytes(site)
        flap(site)
        assert rebuilt_bytes(site) == before
