"""A slow disk counts as one failed rack at worst, and sessions are created beside one."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import rig
import shardkeep
from faulty_drive import FaultyDrive


@pytest.mark.parametrize("fault", ["control_frozen_node", "slow_disk"])
@pytest.mark.takes(45)
def test_sessions_are_created_beside_one_slow_disk(fault, tmp_path):
    site = rig.Site(14, memory="16MiB")
    for i in site.racks:
        site.flags[i]["disk"] = "32MiB"
    drive = FaultyDrive(tmp_path, 64)
    site.flags[3]["disk-dir"] = drive.folder / "disk"
    with drive, site:
        client = site.connect(30)

        def create(number):
            time.sleep(number)
            try:
                client.create(f"s{number}").append(b"x" * 5000, critical=True)
                return "ok"
            except shardkeep.Error as error:
                return repr(error)

        if fault == "slow_disk":
            drive.set(flush_seconds=0.8)  # ext4 flushes twice, so a commit takes 1.6 s.
        else:
            site.processes[3].send_signal(signal.SIGSTOP)
        outcomes = list(ThreadPoolExecutor(10).map(create, range(10)))
        print(outcomes, site.status())
        assert outcomes == ["ok"] * 10
