"""A node that repair parks just as it returns with the fragments that lost blocks need."""

import collections
import contextlib
import json
import re
import signal
import time

import pytest
from rig import Site, holders, until

BLOCKS = [bytes([i]) * 20_000 for i in range(20)]


def held_by(site, node):
    metrics = site.http(node, "/metrics")
    return float(re.search(r'memory_used_bytes{by="fragments"} (\S+)', metrics)[1])


def reads(site):
    with site.connect(30).open("s") as session:
        return dict(
            collections.Counter(
                "lost" if data is None else "ok" if data == BLOCKS[i] else "WRONG"
                for i, data in session.blocks(skip_lost=True)
            )
        )


@pytest.mark.parametrize("case", ["during_the_pass", "control_after_the_pass"])
@pytest.mark.takes(60)
def test_a_node_that_is_parked_as_it_returns_is_recalled(case):
    """A parked node is left alone for 20 s, and only news of it ends that early. If the news came
    first, the steward must come back for it, and object to a reboot meanwhile."""
    with Site(18) as site:
        with site.connect(30).create("s", critical_first=0, critical_last=0) as session:
            for block in BLOCKS:
                session.append(block)
        time.sleep(5)
        site.settle()
        nodes = holders(site, "s")
        # Writes go around a slow node, so any slot may have been passed over.
        slow, *_, rebooted, crashed, first, second = sorted(nodes, key=lambda i: held_by(site, i))
        wiped = first, second
        bystander = next(i for i in site.racks if i not in nodes)
        site.seeds = site.address(bystander)

        def slot():
            extent = json.loads(site.http(bystander, "/session.json?s"))["extents"][0]
            return extent["slots"][nodes.index(crashed)]

        def keeps_the_crashed_node_beside_its_successor():
            return slot().get("moving_to", {}).get("node") == f"node-{crashed}"

        site.kill(crashed)
        site.cut_power(*wiped)
        for i in wiped:
            site.launch(i)
        until(keeps_the_crashed_node_beside_its_successor, 200)
        site.settle()
        successor = slot()["node"]

        if "control" in case:
            site.run("drain", successor)
            until(lambda: not keeps_the_crashed_node_beside_its_successor(), 200)
            site.settle()
            site.launch(crashed)
        else:
            # This node has no fragment. The pass that the drain starts waits for its listing.
            site.processes[slow].send_signal(signal.SIGSTOP)
            site.run("drain", successor)
            time.sleep(0.15)
            site.launch(crashed)
            time.sleep(1.5)
            site.processes[slow].send_signal(signal.SIGCONT)
        assert site.is_ready(crashed, 120)
        with contextlib.suppress(TimeoutError):
            until(lambda: "LOST" not in site.status(), 25)
        assert reads(site) == {"ok": 20}

        until(lambda: site.http(bystander, f"/ok-to-stop/rack-{rebooted}"), 120)
        site.cut_power(rebooted)
        site.start(rebooted)
        after_an_allowed_reboot = reads(site)
        assert after_an_allowed_reboot == {"ok": 20}, after_an_allowed_reboot
