"""One rack is left, and the others are gone."""

import signal
import time

import pytest
import shardkeep
from rig import Site


@pytest.mark.parametrize(
    ("racks", "gone", "how"),
    [(3, 2, "SIGKILL"), (3, 2, "SIGSTOP"), (14, 13, "SIGKILL"), (5, 3, "SIGKILL")],
    ids=["2_of_3_dead", "2_of_3_frozen", "13_of_14_dead", "control_3_of_5_dead"],
)
@pytest.mark.takes(70)
def test_a_deletion_removes_a_session_whose_nodes_are_forgotten(racks, gone, how):
    with Site(racks) as site:
        with site.connect() as client:
            client.create("s").append(b"x")
        for i in range(racks - gone, racks):
            site.processes[i].send_signal(getattr(signal, how))
        time.sleep(25)  # Longer than any verdict may take.
        client = shardkeep.connect(site.address(0))
        with pytest.raises(shardkeep.LostForNow, match="shardkeep forget"):
            client.delete("s")
        site.seeds = site.address(0)
        site.run("forget", *(f"rack-{i}" for i in range(racks - gone, racks)))
        client.delete("s")
        assert client.sessions() == []


@pytest.mark.parametrize(("racks", "gone"), [(3, 2), (5, 3)], ids=["2_of_3", "control_3_of_5"])
@pytest.mark.takes(70)
def test_a_lone_survivor_reports_a_session_as_lost(racks, gone):
    with Site(racks) as site:
        with site.connect() as client:
            client.create("s").append(b"x")
        site.kill(*range(racks - gone, racks))
        time.sleep(25)
        with pytest.raises(shardkeep.LostForNow):
            shardkeep.connect(site.address(0)).resume("s")
