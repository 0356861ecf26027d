"""Eight zones, of which one has half of the racks. No rack is down when the sessions are written."""

import pytest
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
