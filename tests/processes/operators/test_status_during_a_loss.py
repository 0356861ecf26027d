"""`status` at the moment at which the nodes find out that racks have failed."""

from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import Site, holders, until

POLLERS = 6


@pytest.mark.takes(30)
@pytest.mark.parametrize("case", ["three_racks", "control_with_two_racks"])
def test_status_does_not_call_everything_readable_as_a_loss_is_found(case):
    with Site(14) as site:
        with site.connect(60).create("s") as session:
            for _ in range(20):
                session.append(b"a bulk block")
        until(lambda: site.report()["ok_to_stop_any"], 120)
        dead = holders(site, "s", 0)[: 2 if "control" in case else 3]
        site.kill(*dead)
        site.seeds = ",".join(site.address(i) for i in site.racks if i not in dead)

        def certain_headline():
            report = site.report()
            return report["racks_that_may_fail"] is not None and report["headline"]

        with ThreadPoolExecutor(POLLERS) as pool:
            said = list(pool.map(lambda _: until(certain_headline, 120), range(POLLERS)))
        with site.connect(120).open("s") as session:
            lost = [i for i, block in session.blocks(skip_lost=True) if block is None]
        all_is_well = [line for line in said if line.startswith("Everything is readable")]
        assert not (lost and all_is_well), all_is_well
