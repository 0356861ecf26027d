"""The interpreter exits cleanly under daemon threads that are busy with calls.

If one is opening or flushing the file of an export, the process dies of SIGABRT instead.
"""

import subprocess
import sys

import pytest
import rig

SERVICE = """
import io, shardkeep, sys, threading, time
session = shardkeep.connect(sys.argv[1]).open("s")
def back_up():
    while True:
        session.export(sys.argv[2] or io.BytesIO())
threading.Thread(target=back_up, daemon=True).start()
time.sleep(0.2)
"""


@pytest.mark.parametrize("case", ["control", "path"])
@pytest.mark.known_bug("H3040", "of 40 ended with {-6}")
def test_a_service_with_a_thread_for_backups_exits_with_0(tmp_path, case):
    with rig.Site(3) as site:
        site.connect().create("s").append(b"state")
        path = str(tmp_path / "s.skx") if case == "path" else ""
        command = [sys.executable, "-c", SERVICE, site.seeds, path]
        codes = [subprocess.run(command, timeout=30).returncode for _ in range(40)]
    assert not any(codes), f"{sum(map(bool, codes))} of 40 ended with {set(codes) - {0}}"
