"""With kernel.shm_rmid_forced, the kernel removes a witness's segment when its process ends."""

import contextlib
import os
import shutil
from pathlib import Path

import pytest
import rig


@contextlib.contextmanager
def forced_site():
    site = rig.Site(3, memory="8MiB")
    assert os.getppid() == 1, "the setting must be that of this test's own IPC namespace"
    Path("/proc/sys/kernel/shm_rmid_forced").write_text("1")
    with site:
        yield site


def test_clean_restarts_of_every_node_lose_nothing_and_an_alarm_warns_of_crashes():
    with forced_site() as site:
        names = rig.fill(site, 5)
        rig.until(lambda: "kernel.shm_rmid_forced is set" in site.status())
        for _ in range(2):
            site.stop(*site.racks)
            site.start(*site.racks)
            assert rig.outcomes(site, names) == {"ok": 5}
        assert len(Path("/proc/sysvipc/msg").read_text().splitlines()) == 1, "only the heading"


def test_a_witness_that_was_parked_does_not_vouch_for_an_old_copy_of_the_arena():
    with forced_site() as site:
        rig.fill(site, 1)
        site.stop(0)
        shutil.copyfile(site.arena(0), site.dir / "copy")
        site.start(0)
        site.connect().resume("s0").append(b"later", critical=True)
        site.kill(0)
        shutil.copyfile(site.dir / "copy", site.arena(0))
        assert "its votes no longer count" not in site.log(0)
        site.start(0, switches=["--replace"])
        assert "its votes no longer count" in site.log(0)


@pytest.mark.known_bug("L4111", "outcomes.*Lost")
def test_killing_every_node_loses_nothing_under_forced_removal():
    with forced_site() as site:
        names = rig.fill(site, 5)
        site.kill(*site.racks)
        site.start(*site.racks)
        assert rig.outcomes(site, names) == {"ok": 5}
