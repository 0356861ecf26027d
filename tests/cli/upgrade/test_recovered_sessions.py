"""Sessions that were recovered before an upgrade."""

import subprocess

import pytest
from test_after_a_restore import roll
from test_rack_by_rack import LAST
from test_upgrade import OLD, PYTHON, program_of, upgrade

ASK = "import shardkeep; print(shardkeep.connect().open('s').recovered.blocks)"


@pytest.mark.known_bug("W720", "assert 0 == 1")
@pytest.mark.parametrize("release", [OLD, LAST], ids=["0.2.0", "control_with_the_last_release"])
def test_a_handle_shows_how_many_blocks_an_earlier_releases_recovery_has_kept(shell, release):
    shell.program = program_of(release)
    nodes = shell.up_small()["nodes"]
    shell.run("put", "s", "-", "--critical", stdin=b"a")
    roll(shell, nodes[0])  # So that etcd has the length.
    shell.power_off(nodes[:2])
    shell.start_nodes(nodes[:2])
    assert b"recovered with 1 block" in shell.run("recover", "s")
    upgrade(shell, nodes)
    kept = int(subprocess.check_output([PYTHON, "-c", ASK], env=shell.env))
    assert kept == 1
