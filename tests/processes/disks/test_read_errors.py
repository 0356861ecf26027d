"""Reads that fail for a moment, as on shared storage whose path fails over, damage no byte.
So every block must be readable afterwards."""

import contextlib

import pytest
import rig
import shardkeep
from faulty_drive import FaultyDrive


@pytest.mark.parametrize("failing", [1, 3], ids=["control_one_disk", "all_disks"])
def test_blocks_outlive_a_passing_read_error(failing, tmp_path):
    site = rig.Site(3, memory="16MiB")
    with contextlib.ExitStack() as stack:
        drives = [stack.enter_context(FaultyDrive(tmp_path / str(i), 64)) for i in site.racks]
        for i, drive in enumerate(drives):
            site.flags[i].update({"disk": "32MiB", "disk-dir": drive.folder / "disk"})
        stack.enter_context(site)
        names = rig.fill(site, 10, 50000)
        site.stop(*site.racks)  # This empties the caches.
        site.start(*site.racks)
        site.settle()
        readers = [site.connect(30).open(name) for name in names]
        for drive in drives[:failing]:
            drive.set(reads_fail=1)
        for reader in readers:
            with contextlib.suppress(shardkeep.Error):
                reader.read(0, timeout=1)
        for drive in drives:
            drive.set(reads_fail=0)
        assert rig.outcomes(site, names, 50000) == {"ok": 10}
