"""One follower of etcd gets everything 4 s late, while the two others are healthy.

Sessions are created all the time, so its revision keeps rising. Three racks then reboot.
In the control that member is dead, which should be no better.
"""

import contextlib
import itertools
import threading
import time

import pytest
import rig
import shardkeep
from members_of_etcd import SiteWithRelay


def keep_creating(site, number):
    client = site.connect()
    time.sleep(number / 16)
    for i in itertools.count():
        with contextlib.suppress(shardkeep.Error):
            client.create(f"new-{number}-{i}").close()
        time.sleep(1)


@pytest.mark.parametrize("member", ["lags", "control-dead"])
@pytest.mark.known_bug("H3034", "^assert is_ready")
@pytest.mark.takes(120)
def test_rebooted_racks_get_ready_beside_a_healthy_majority(member):
    with SiteWithRelay(12) as site:
        rig.fill(site, 100, 1000)
        for number in range(16):
            threading.Thread(target=keep_creating, args=(site, number), daemon=True).start()
        site.let_a_follower_lag(4 if member == "lags" else 0)
        if member != "lags":
            site.kill(f"e{site.late}")
        time.sleep(3)

        print("Revisions:", site.revisions() if member == "lags" else "")
        site.cut_power(0, 1, 2)
        for i in 0, 1, 2:
            site.launch(i)
        is_ready = site.is_ready(0, 60) and site.is_ready(1, 5) and site.is_ready(2, 5)
        if not is_ready:
            print(site.status())
            print("Complaining of etcd:", [i for i in site.racks if "etcd" in site.log(i)])
            site.kill(f"e{site.late}")
            began = time.monotonic()
            print("Once it is dead:", site.is_ready(0, 60), f"{time.monotonic() - began:.0f} s")
        assert is_ready
