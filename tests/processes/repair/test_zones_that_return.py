"""Two of eight zones restart. All are back and repair is idle when another loses power."""

import time

import pytest
from rig import Site, until


# Repair's moves during the outage crowd the other zones, and racks that have just returned are
# avoided for new data. They must take the slots back all the same.
@pytest.mark.parametrize("case", ["after_two_zones_have_restarted", "control_without_a_restart"])
@pytest.mark.takes(60)
def test_the_loss_of_one_zone_loses_nothing_once_all_are_back_and_repair_is_idle(case):
    site = Site(24, memory="16MiB")
    for i in site.racks:
        site.flags[i]["zone"] = f"zone-{i // 3}"
    with site:
        client, names = site.connect(30), [f"s{n}" for n in range(100)]
        for name in names:
            with client.create(name, critical_first=0, critical_last=0) as session:
                session.append(name.encode() * 1000)
        site.settle()
        away = () if "control" in case else range(6)
        site.kill(*away)
        time.sleep(10)
        site.start(*away)
        until(lambda: site.report()["ok_to_stop_any"])
        time.sleep(30)
        site.settle(1500)
        print(site.status())
        site.cut_power(6, 7, 8)
        lost = [name for name in names if None in blocks_of(client, name)]
        assert not lost


def blocks_of(client, name):
    with client.open(name) as session:
        return [block for _, block in session.blocks(skip_lost=True)]
