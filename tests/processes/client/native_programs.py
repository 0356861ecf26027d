"""Builds a C or C++ source that lies beside this file, against build/libshardkeep.so."""

import os
import subprocess
from pathlib import Path

from rig import ROOT

LIBRARY = ROOT / "build/libshardkeep.so"


def build(source, folder, *flags):
    compiler = ["cc"] if source.endswith(".c") else ["c++", "-std=c++20"]
    program = folder / Path(source).stem
    words = [
        Path(__file__).parent / source,
        f"-I{ROOT}/include",
        LIBRARY,
        f"-Wl,-rpath,{LIBRARY.parent}",
    ]
    subprocess.run([*compiler, *flags, *words, "-pthread", "-o", program], check=True)
    return program


def run(program, *words, **variables):
    done = subprocess.run(
        [program, *words], env=os.environ | variables, capture_output=True, text=True, timeout=90
    )
    assert done.returncode == 0, done.stderr
    return done.stdout
