"""Bulk blocks survive any two racks, and a drain keeps their redundancy.

Only racks 1 and 2 ever fail. The cluster is nearly full, so repair cannot rebuild everything.
Rack 1 returns empty, and a drain moves other fragments of the damaged blocks onto it.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import shardkeep
from rig import Site, outcomes

SIZE = 120_000


@pytest.mark.parametrize("drained", [(5,), ()], ids=["drain", "control"])
@pytest.mark.known_bug("L3018", "assert outcomes.*'Lost")
@pytest.mark.takes(90)
def test_two_racks_lose_nothing_beside_a_drain(drained):
    def store(name):
        with contextlib.suppress(shardkeep.Full), client.create(name) as session:
            session.append(name.encode() * SIZE)
            return name

    with Site(16, memory="16MiB") as site:
        client, count = site.connect(30), int(0.99 * site.report()["room"]["bulk_bytes"] / 3 / SIZE)
        names = [*filter(None, ThreadPoolExecutor(4).map(store, (f"{n:03}" for n in range(count))))]
        site.settle()
        site.cut_power(1, 2)
        time.sleep(12)
        site.launch(1)
        for i in drained:
            site.run("drain", f"rack-{i}")
        for _ in range(2):
            time.sleep(15)
            site.cut_power(1)
            time.sleep(5)
            site.launch(1)
        site.launch(2)
        time.sleep(5)
        assert outcomes(site, names, SIZE) == {"ok": len(names)}
