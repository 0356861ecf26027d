"""A process may have both the C library and the Python package."""

import shutil
import subprocess
import sys

import pytest
import rig
from native_programs import LIBRARY, run


@pytest.mark.parametrize("first", ["shardkeep", "os"], ids=["package", "control"])
def test_the_library_loads_beside_the_python_package(first):
    script = f"import {first}, ctypes, sys; ctypes.CDLL(sys.argv[1])"
    subprocess.run([sys.executable, "-c", script, LIBRARY], check=True)


TAKE_TURNS = """
import ctypes, sys
libraries = [ctypes.CDLL(path) for path in sys.argv[1:]]
import shardkeep
shardkeep.connect().create("s").append(b"a")
for c in libraries:
    client, session = ctypes.c_void_p(), ctypes.c_void_p()
    assert c.shardkeep_connect(None, ctypes.byref(client), None) == 0
    assert c.shardkeep_resume(client, b"s", ctypes.byref(session), None) == 0
    assert c.shardkeep_append(session, b"b", ctypes.c_size_t(1), None, None, None) == 0
session = shardkeep.connect().resume("s")
print(*(bytes(session.read(index)).decode() for index in range(len(session))))
"""


def test_three_copies_of_the_client_take_turns_at_a_session(tmp_path):
    libraries = LIBRARY, shutil.copy(LIBRARY, tmp_path)
    with rig.Site(3) as site:
        printed = run(sys.executable, "-c", TAKE_TURNS, *libraries, SHARDKEEP_SEEDS=site.seeds)
    assert printed == "a b b\n"
