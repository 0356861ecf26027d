"""Another program fills a node's file system for a moment. The node ends, as it should.

The packaged unit then starts it again until it exits with a status that means a bad configuration.
"""

import contextlib
import re
import subprocess
import time

import pytest
import rig
import shardkeep

UNIT = (rig.ROOT / "packaging" / "shardkeep.service").read_text()
FINAL = set(map(int, re.search(r"^RestartPreventExitStatus=(.*)$", UNIT, re.MULTILINE)[1].split()))


def supervise(site, i, seconds):
    """Does what the unit has systemd do."""
    for _ in range(seconds):
        time.sleep(1)
        if site.processes[i].poll() not in {None, 0, *FINAL}:
            site.launch(i)


@pytest.mark.parametrize("cause", ["control-killed", "file-system-full"])
def test_a_node_comes_back_once_its_file_system_has_room(cause, tmp_path):
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "volume", tmp_path], check=True)
    try:
        with rig.Site(3) as site:
            site.stop(0)
            site.launch(0, **{"disk": "128MiB", "disk-dir": tmp_path / "disk"})
            assert site.is_ready(0, 60)
            session = site.connect(3).create("s")
            if cause == "file-system-full":
                with contextlib.suppress(OSError), open(tmp_path / "other.log", "wb", 0) as other:
                    other.writelines(bytes(1 << 20) for _ in range(200))
                for _ in range(200):
                    with contextlib.suppress(shardkeep.Error):
                        session.append(b"x" * 100, critical=True)
                    if site.has_ended(0):
                        break
            else:
                site.kill(0)
            rig.until(lambda: site.has_ended(0), 10)
            supervise(site, 0, 4)
            (tmp_path / "other.log").unlink(missing_ok=True)
            supervise(site, 0, 4)
            assert site.is_ready(0, 30), (site.processes[0].poll(), site.log(0).splitlines()[-1])
    finally:
        subprocess.run(["umount", "-l", tmp_path], check=True)
