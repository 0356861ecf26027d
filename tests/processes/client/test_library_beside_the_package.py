"""A process may have both the C library and the Python package."""

import subprocess
import sys

import pytest
from native_programs import LIBRARY


@pytest.mark.parametrize("first", ["shardkeep", "os"], ids=["package", "control"])
@pytest.mark.known_bug("H613", "SIGABRT")
def test_the_library_loads_beside_the_python_package(first):
    script = f"import {first}, ctypes, sys; ctypes.CDLL(sys.argv[1])"
    subprocess.run([sys.executable, "-c", script, LIBRARY], check=True)
