"""Eight zones, of which one has half of the racks. No rack is down when the sessions are written."""

import contextlib

import pytest
import shardkeep
from rig import Site, outcomes


@pytest.mark.parametrize("sizes", [[7] + [1] * 7, [2] * 7 + [1]], ids=["one_large_zone", "control"])
@pytest.mark.takes(30)
def test_the_loss_of_one_of_eight_unequal_zones_loses_nothing(sizes):
    site = Site(sum(sizes), memory="16MiB")
    for i, zone in enumerate(zone for zone, size in enumerate(sizes) for _ in range(size)):
        site.flags[i]["zone"] = f"zone-{zone}"
    with site:
        client, names = site.connect(30), [f"s{n}" for n in range(60)]
        for name in names:
            client.create(name).append(name.encode())
        site.settle()
        site.cut_power(*range(sizes[0]))
        assert outcomes(site, names) == {"ok": 60}


@pytest.mark.parametrize("share", [0.7, pytest.param(0.3, id="control_0.3")])
@pytest.mark.takes(40)
def test_the_large_zone_may_be_lost_when_the_small_ones_are_full(share):
    """The sessions take that share of the room that `status` says there is."""
    site, names, size = Site(21, memory="16MiB"), [], 1 << 18
    for i in site.racks:
        site.flags[i]["zone"] = f"zone-{max(i - 13, 0)}"
    with site:
        client, room = site.connect(30), site.report()["room"]["bulk_bytes"]
        with contextlib.suppress(shardkeep.Full):  # A refusal would keep the promise.
            for n in range(int(share * room) >> 20):
                with client.create(name := f"s{n:03}") as session:
                    session.append(name.encode() * size)
                names.append(name)
        site.settle()
        site.cut_power(*range(14))
        assert outcomes(site, names, size) == {"ok": len(names)}
