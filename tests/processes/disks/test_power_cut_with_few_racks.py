"""A session needs no more racks than must vote, even in the smallest cluster."""

import pytest
from rig import Site, fill, outcomes, until


@pytest.mark.parametrize("case", ["forgotten", "control_replaced"])
@pytest.mark.takes(40)
def test_sessions_come_back_after_a_power_cut_that_one_machine_does_not_survive(case):
    site = Site(3, memory="16MiB")
    for i in range(4):
        site.flags[i]["disk"] = "128MiB"
    with site:
        names = fill(site, 2)
        site.cut_power(0, 1, 2)
        site.launch(0)
        site.launch(1)
        until(lambda: "2 of 3 up" in site.status())
        site.run("forget", "node-2") if case == "forgotten" else site.launch(3)
        assert any(outcomes(site, names) == {"ok": 2} for _ in range(3)), site.status()
