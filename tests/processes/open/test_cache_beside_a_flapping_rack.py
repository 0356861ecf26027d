"""A cluster goes on accepting writes while it has idle sessions to evict.

On 14 racks, one loses power every 30 s and returns. Every new extent gives it a vote again, so each
return rolls every session, and each roll counts as a use. Nothing is evicted or expires for as long
as that lasts. In the control the rack fails and returns only once.
"""

import time

import pytest
import shardkeep
from rig import Site

BLOCK = bytes(1 << 20)
PERIODS = 3


def save(client, name, **options):
    with client.create(name, **options) as session:
        session.append(BLOCK)


@pytest.mark.parametrize("flaps", [PERIODS, 1], ids=["rack_flaps", "control"])
@pytest.mark.known_bug("H3050", "-> Full|assert .expires. not in names")
@pytest.mark.takes(120)
def test_a_cache_that_nobody_has_used_for_90_seconds_takes_writes(flaps):
    with Site(14, memory="16MiB") as site:
        client = site.connect(10)
        save(client, "expires", ttl=45)
        with pytest.raises((shardkeep.Full, shardkeep.Unavailable)):
            for i in range(1000):
                save(client, f"old-{i}", evictable=True)

        for period in range(PERIODS):
            if period < flaps:
                site.cut_power(1)
            time.sleep(15)
            if period < flaps:
                site.launch(1)
            time.sleep(15)

        metrics = [
            line.split() for i in site.racks for line in site.http(i, "/metrics").splitlines()
        ]
        rolls = sum(
            int(line[1]) for line in metrics if line[:1] == ["shardkeep_repair_rolls_total"]
        )
        names = list(client.sessions())
        print(f"{len(names)} sessions, {rolls} rolls, expired: {'expires' not in names}")
        for i in range(30):
            save(client, f"new-{i}", evictable=True)
        assert "expires" not in names
