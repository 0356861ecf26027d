"""An inherited handle is invalid, also for the calls that need no node."""

import os
import subprocess
import sys

import rig
from native_programs import LIBRARY

INVALID = 9
ASK_SIZE = """
import os, sys
from ctypes import CDLL, byref, c_uint32, c_void_p
library, client, session, blocks = CDLL(sys.argv[1]), c_void_p(), c_void_p(), c_uint32(99)
assert library.shardkeep_connect(None, byref(client), None) == 0
assert library.shardkeep_resume(client, b"s", byref(session), None) == 0
if os.fork():
    os.wait()
print(library.shardkeep_size(session, byref(blocks), None, None), blocks.value, flush=True)
os._exit(0)
"""


def test_the_c_library_gives_a_forked_child_no_size():
    with rig.Site(3) as site:
        site.connect().create("s").append_batch([b"a", b"b", b"c"])
        command = [sys.executable, "-c", ASK_SIZE, LIBRARY]
        said = subprocess.check_output(
            command, env=os.environ | {"SHARDKEEP_SEEDS": site.seeds}, text=True
        )
        assert said.splitlines() == [f"{INVALID} 99", "0 3"]
