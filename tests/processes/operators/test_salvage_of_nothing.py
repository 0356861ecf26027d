"""A salvage that finds nothing must not pass for a copy of an empty session."""

import subprocess

import pytest
from rig import PROGRAM, Site


@pytest.mark.parametrize("verb", ["export", "get"])
def test_a_wholly_lost_session_does_not_replace_its_backup(verb, tmp_path):
    with Site(3) as site:
        backup = tmp_path / "backup"
        site.run("put", "agent", __file__)
        site.run(verb, "agent", str(backup))
        good = backup.read_bytes()
        site.cut_power(*site.racks)
        site.start(*site.racks)
        command = [PROGRAM, verb, "agent", backup, "--salvage", "--seeds", site.seeds]
        salvage = subprocess.run(command, capture_output=True, text=True, check=False)
        assert backup.read_bytes() == good
        assert salvage.returncode != 0 and "nothing left" in salvage.stderr
