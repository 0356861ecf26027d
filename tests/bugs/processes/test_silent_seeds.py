"""Operators' commands need only one seed that lives, wherever it is in the list."""

import re
import signal
import subprocess

import pytest
import shardkeep
from rig import PROGRAM, Site, fill, until


@pytest.mark.parametrize(
    "silent", [range(6), range(5), range(8, 14)], ids=["first_6", "control_5", "control_last_6"]
)
@pytest.mark.takes(30)
def test_commands_work_while_the_first_seeds_are_silent(silent):
    with Site(14) as site:
        for i in range(14, 20):  # Seeds are listed rack by rack, and the first rack has six.
            site.launch(i, rack="rack-big")
        assert all(site.is_ready(i, 60) for i in range(14, 20))
        order = [*range(14, 20), *range(14)] if silent[0] == 0 else [*range(8), *range(14, 20)]
        site.seeds = ",".join(map(site.address, order))
        fill(site, 1)
        for place in silent:
            site.processes[order[place]].send_signal(signal.SIGSTOP)
        living = ["--seeds", site.address(0)]

        def nodes_down():
            shown = subprocess.run([PROGRAM, "status", *living], capture_output=True, text=True)
            return len(re.findall(r"^node-\d+ .* down\b", shown.stdout, re.MULTILINE))

        until(lambda: nodes_down() == len(silent), 120)
        assert site.connect().resume("s0").read(0) == b"s0"
        commands = [["status"], ["drain", "rack-big"], ["repair", "--pause"], ["forget", "node-14"]]
        done = [
            subprocess.run([PROGRAM, *words, "--seeds", site.seeds], capture_output=True, text=True)
            for words in commands
        ]
        assert [one.stderr for one in done if one.returncode] == []


def test_a_foreign_seed_is_outvoted_although_more_seeds_are_dead_than_are_polled():
    with Site(14) as site, shardkeep.LocalCluster(racks=9, memory="16MiB") as foreign:
        fill(site, 1)
        site.settle()
        dead = [f"127.0.0.1:{port}" for port in range(1, 33)]
        site.seeds = ",".join([*dead, foreign.nodes[0]["address"], site.seeds])
        for _ in range(20):
            assert " 14 racks" in site.status()


@pytest.mark.known_bug("W134", "no session is stored")
def test_nor_if_nearly_all_seeds_are_dead():
    with Site(3) as site, shardkeep.LocalCluster(racks=9, memory="16MiB") as foreign:
        fill(site, 1)
        site.settle()
        dead = [f"127.0.0.1:{port}" for port in range(1, 151)]
        site.seeds = ",".join([*dead, foreign.nodes[0]["address"], site.seeds])
        for _ in range(40):
            assert "node-00" not in site.status(), "the foreign one, where no session is stored"
