"""Neither signal allows a reboot that could keep a block which is *lost for now* from returning."""

import urllib.error

import pytest
from rig import Site, holders, until

DATA = bytes(range(256)) * 400


def is_allowed(site, node, path):
    """Waits for a yes, or for the refusal that lasts while the other nodes are away."""

    def answer():
        try:
            return site.http(node, path) and "yes"
        except urllib.error.HTTPError as refusal:
            return b"a lost block may come back" in refusal.read() and "no"

    return until(answer, 120) == "yes"


@pytest.mark.takes(30)
@pytest.mark.parametrize("signal", ["readyz", "ok-to-stop"])
def test_a_block_comes_back_after_the_reboots_that_were_allowed(signal):
    with Site(18) as site:
        with site.connect(60).create("s") as session:
            session.append(DATA, critical=False)
        until(lambda: site.report()["memory"]["fragments"] == 10, 120)
        site.settle()
        nodes = site.report()["nodes"]
        names = {node["name"] for node in nodes if node["memory"]["fragments"]}
        slots = [i for i in holders(site, "s") if f"node-{i}" in names]
        last = next(i for i in site.racks if i not in holders(site, "s"))
        site.kill(*slots[:3])
        for i in slots[:2]:
            site.arena(i).unlink()
        site.seeds = site.address(last)
        until(lambda: site.report()["repair"]["lost_blocks"] == 1, 120)

        site.cut_power(last)
        site.launch(last)
        if is_allowed(
            site, last, "/readyz" if signal == "readyz" else f"/ok-to-stop/node-{slots[3]}"
        ):
            site.cut_power(slots[3])
            site.launch(slots[3])

        site.start(*slots[:3])
        assert site.is_ready(last, 120)
        assert site.connect(60).open("s").read(0) == DATA
