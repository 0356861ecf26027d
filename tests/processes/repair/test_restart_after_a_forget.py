"""`ok-to-stop` says yes once the sessions are whole, and a refusal says what to do. Nobody can
start or drain a node that was forgotten, so repair must not wait for it after another's restart."""

import time

import pytest
from rig import Site, fill


@pytest.mark.parametrize("has_lost_a_rack", [True, False], ids=["forgotten_rack", "control"])
@pytest.mark.takes(60)
def test_the_next_rack_may_be_stopped_soon_after_a_restart(has_lost_a_rack):
    with Site(12) as site:
        fill(site, 100)
        if has_lost_a_rack:
            site.cut_power(0)
            time.sleep(8)
            site.run("forget", "node-0")
            time.sleep(10)
        site.settle()
        site.run("ok-to-stop", "rack-5")

        site.stop(5)
        site.launch(5)
        is_ready = site.is_ready(5, 30)
        assert "wait for a node that may return" not in site.status()
        assert is_ready
        site.run("ok-to-stop", "rack-6")
