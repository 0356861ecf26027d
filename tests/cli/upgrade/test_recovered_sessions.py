"""Sessions that were recovered before an upgrade."""

import subprocess

import pytest
from test_after_a_restore import roll
from test_rack_by_rack import LAST
from test_upgrade import OLD, PYTHON, program_of, upgrade

ASK = "import shardkeep; print(shardkeep.connect().open('s').recovered.blocks)"
RELEASES = pytest.mark.parametrize(
    "release", [OLD, LAST], ids=["0.2.0", "control_with_the_last_release"]
)


def blocks_said_to_be_kept(shell, release, recoveries):
    """The session gets one block before each recovery."""
    shell.program = program_of(release)
    nodes = shell.up_small()["nodes"]
    for blocks in range(1, recoveries + 1):
        shell.run("put", "s", "-", "--critical", stdin=b"a")
        roll(shell, nodes[0])  # So that etcd has the length.
        shell.power_off(nodes[:2])
        shell.start_nodes(nodes[:2])
        assert b"recovered with %d block" % blocks in shell.run("recover", "s")
    upgrade(shell, nodes)
    return int(subprocess.check_output([PYTHON, "-c", ASK], env=shell.env))


@RELEASES
def test_a_handle_shows_how_many_blocks_an_earlier_releases_recovery_has_kept(shell, release):
    assert blocks_said_to_be_kept(shell, release, recoveries=1) == 1


@RELEASES
@pytest.mark.known_bug("W720", "assert [01] == 2")
def test_nor_is_that_number_too_low_after_two_recoveries(shell, release):
    kept = blocks_said_to_be_kept(shell, release, recoveries=2)
    assert kept == 2
