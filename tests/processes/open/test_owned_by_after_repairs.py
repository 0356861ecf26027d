"""Dead nodes whose data was repaired long ago must not count against `owned_by`."""

import time

import pytest
from rig import Site, fill


@pytest.mark.parametrize("earlier", [2, 0], ids=["two_repaired_nodes", "control"])
@pytest.mark.known_bug("H4008", "owned_by.* -> Unavailable")
@pytest.mark.takes(60)
def test_a_search_works_with_three_racks_down(earlier):
    with Site(22) as site:
        client, names = site.connect(20), fill(site, 30)
        for name in names:
            client.resume(name, owner="host-7").close()
        site.run("repair", "--grace", "off")
        site.cut_power(*range(1, 1 + earlier))
        time.sleep(12)
        site.settle()
        site.cut_power(10, 11, 12)
        time.sleep(8)
        for name in names:
            assert client.open(name).owner == "host-7"
        assert len(client.owned_by("host-7")) == 30
