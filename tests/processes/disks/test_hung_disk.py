"""A hanging disk counts as one failed rack at worst. Once repair has made up for it, `status`
knows that all is readable, and `ok-to-stop` says yes, at least for that very node."""

import contextlib
import subprocess
import time

import pytest
import rig
from faulty_drive import FaultyDrive


@pytest.mark.parametrize("fault", ["control_dead_node", "hanging_disk"])
@pytest.mark.takes(100)
def test_nodes_may_stop_once_repair_has_emptied_a_hanging_disk(fault, tmp_path):
    site = rig.Site(10, memory="16MiB")
    for i in site.racks:
        site.flags[i].update({"disk": "32MiB", "max-k": 3})
    drive = FaultyDrive(tmp_path, 64)
    site.flags[3]["disk-dir"] = drive.folder / "disk"
    with drive, site, contextlib.ExitStack() as stack:
        stack.callback(drive.set, flush_seconds=0)  # Or the node could not be killed.
        names = rig.fill(site, 10, 5000)
        if fault == "hanging_disk":
            drive.set(flush_seconds=600)
        else:
            site.kill(3)
        for name in names:
            site.connect().resume(name).append(b"x", critical=True)
        site.run("drain", "node-3")  # It only spares this test the grace.
        rig.until(
            lambda: not any('"node-3"' in site.http(0, f"/session.json?{n}") for n in names), 200
        )

        def refusals():
            command = [rig.PROGRAM, "ok-to-stop", "--only-ask", "--seeds", site.seeds]
            asked = [subprocess.run([*command, f"node-{i}"], capture_output=True) for i in (3, 5)]
            return [one.stdout for one in asked if one.returncode != 0]

        time.sleep(35)  # The node refuses everything only after 30 s.
        with contextlib.suppress(TimeoutError):
            rig.until(lambda: not refusals(), 30)
        print(site.status())
        assert refusals() == []
