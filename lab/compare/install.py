"""Installs the peers, and builds shardkeep and the clients that measure them all."""

import os
import sys
from dataclasses import dataclass
from pathlib import Path

from lab.backends.processes import run_tool
from lab.programs import PROJECT, TOOLS, find_programs, run_step

MOONCAKE = "mooncake-transfer-engine-non-cuda==0.3.13.post1"
_VENV = PROJECT / "build" / "peers-venv"


@dataclass(frozen=True)
class Programs:
    folder: Path
    mooncake_python = _VENV / "bin" / "python"

    @property
    def redis_load(self):
        return self.folder / "redis-load"

    @property
    def content(self):
        return self.folder / "libshardkeep-content.so"

    @property
    def mooncake_master(self):
        return next(_VENV.glob("lib/*/site-packages/mooncake/mooncake_master"))


def build(build_dir=None) -> Programs:
    """Takes a given folder as it is, like the lab."""
    if build_dir:
        return Programs(Path(build_dir).resolve())
    folder = PROJECT / "build"
    run_step(TOOLS / "setup", "--peers")
    find_programs()
    run_step("cmake", folder)  # It may have been configured before hiredis was there.
    targets = ("shardkeep-content", "redis-load")
    jobs = run_tool(TOOLS / "jobs").strip()
    run_step("cmake", "--build", folder, "--parallel", jobs, "--target", *targets)
    return Programs(folder)


def install_mooncake(programs):
    installed = _VENV / MOONCAKE
    if not installed.exists():
        run_step(sys.executable, "-m", "venv", _VENV)
        run_step(programs.mooncake_python, "-m", "pip", "install", "--quiet", MOONCAKE)
        os.chmod(programs.mooncake_master, 0o755)
        installed.touch()
