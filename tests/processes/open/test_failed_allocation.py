"""No failure crashes a client.

Under a limit on its address space, a process whose iterator, view or export finds no memory dies of
SIGABRT, with all its other sessions. `read` raises MemoryError.
"""

import os
import subprocess
import sys

import pytest
import rig

WORKER = """
import resource, sys, shardkeep
session = shardkeep.connect(sys.argv[1]).resume("s")
session.read(0)
limit = int(open("/proc/self/statm").read().split()[0]) * 4096 + (int(sys.argv[3]) << 20)
resource.setrlimit(resource.RLIMIT_AS, (limit, limit))
try:
    exec(sys.argv[2])
except (MemoryError, shardkeep.Error) as error:
    print("survived", repr(error))
"""
WALK = "for index, block in session.blocks(): pass"
CASES = {
    "control": (WALK, 2000),
    "control-read": ("kept = [session.read(i) for i in range(len(session))]", 40),
    "iterator": (WALK, 40),
    "view": ("kept = [session.view(i) for i in range(len(session))]", 40),
    "export": ("session.export('/dev/null')", 40),
}


@pytest.mark.parametrize("case", CASES)
@pytest.mark.known_bug("H3040", "assert done.returncode == 0.*bad_alloc")
def test_a_call_that_finds_no_memory_raises(case):
    work, spare_mib = CASES[case]
    with rig.Site(3, memory="256MiB") as site:
        site.connect(timeout=60).create("s").extend(os.urandom(100 << 20))
        command = [sys.executable, "-c", WORKER, site.seeds, work, str(spare_mib)]
        done = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert done.returncode == 0, done.stderr
