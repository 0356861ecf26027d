"""A cluster goes on accepting writes while it has idle sessions to evict.

Nobody has used the cached sessions for over a minute. One machine reboots, repair rolls them, and
every node takes that for a use.
"""

import time

import pytest
import shardkeep
from rig import Site

BLOCK = bytes(1 << 20)


def save(client, name):
    with client.create(name, evictable=True) as session:
        session.append(BLOCK)


@pytest.mark.parametrize("fault", ["one_reboot", "control"])
@pytest.mark.known_bug("H3050", "assert not refusals.*Full")
@pytest.mark.takes(100)
def test_new_sessions_take_the_place_of_idle_ones(fault):
    with Site(14, memory="16MiB") as site:
        client = site.connect(30)
        fit = site.report()["room"]["bulk_bytes"] // len(BLOCK)
        for n in range(int(0.8 * fit)):
            save(client, f"old-{n}")
        time.sleep(63)
        if fault == "one_reboot":
            site.run("ok-to-stop", "rack-3")
            site.cut_power(3)
            site.start(3)
        else:
            time.sleep(3)
        refusals, began = [], time.monotonic()
        for n in range(int(0.3 * fit)):
            try:
                save(client, f"new-{n}")
            except shardkeep.Error as error:
                refusals.append(f"after {time.monotonic() - began:.0f} s: {error!r}")
            if len(refusals) == 20:
                break
            time.sleep(0.1)
        evict = [line for line in site.status().splitlines() if line.startswith("evict")]
        assert not refusals, f"{len(refusals)} of {n + 1} saves: {refusals[0]}; {evict}"
