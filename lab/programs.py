"""Finds, and if need be builds, the programs that a run consists of."""

import fcntl
import os
import shutil
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

from lab.backends.processes import run_tool
from lab.check.probe import Probe

from .errors import LabError

PROJECT = Path(__file__).resolve().parent.parent
TOOLS = PROJECT / "tools"
_HELPERS = ("shardkeep-load", "shardkeep-arena", "shardkeep-probe")
_TARGETS = ("shardkeep-program", *_HELPERS, "shardkeep-bare", "shardkeep-delay", "shardkeep-spin")
_SIMULATOR = "shardkeep-fleet"


@dataclass(frozen=True)
class Programs:
    node: Path
    load: Path
    arena: Path
    probe: Path

    def start_probe(self) -> Probe:
        """Out of the reach of Ctrl-C, as all else. It ends with its input, and so with the lab."""
        return Probe(self.probe, prefix=("setsid",))


def find_programs(build_dir=None) -> Programs:
    """Takes a given folder as it is. Without one, brings the project's own build up to date."""
    paths = [
        Path(build_dir or PROJECT / "build").resolve() / name for name in ("shardkeep", *_HELPERS)
    ]
    if not build_dir:
        _build(PROJECT / "build", _TARGETS)
    return Programs(*map(_runnable, paths))


@dataclass(frozen=True)
class ConditionPrograms:
    """Each is None if the workload does not need it."""

    delay: Path | None
    spin: Path | None
    bare: Path | None


def find_condition_programs(workload, build_dir=None, needs_delay=False) -> ConditionPrograms:
    """They belong to the lab, so if the build under test lacks them the project's own are used."""
    kinds = {event.do for event in workload.events}

    def find(name):
        if build_dir and (path := Path(build_dir).resolve() / name).exists():
            return _runnable(path)
        _build(PROJECT / "build", [name])
        return _runnable(PROJECT / "build" / name)

    has_delay = needs_delay or "delay" in kinds or workload.cluster.zone_round_trip_s
    return ConditionPrograms(
        find("shardkeep-delay") if has_delay else None,
        find("shardkeep-spin") if "busy" in kinds else None,
        find("shardkeep-bare") if "resume" in kinds else None,
    )


def find_simulator(build_dir=None) -> Path:
    if not build_dir:
        _build(PROJECT / "build", [_SIMULATOR])
    return _runnable(Path(build_dir or PROJECT / "build").resolve() / _SIMULATOR)


def _runnable(path):
    if not os.access(path, os.X_OK):
        raise LabError(f"{path} is missing: build it, or leave out --build")
    return path


def _build(folder, targets):
    folder.mkdir(exist_ok=True)
    with open(folder / "lab.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)  # Labs side by side must not build side by side.
        is_configured = (folder / "lab" / "loadgen").exists()
        if not is_configured or not all(map(shutil.which, ("cmake", "etcd", "ip", "nft"))):
            run_step(TOOLS / "setup", "--all")
            run_step("cmake", "--preset", "release", "--log-level=WARNING")
        jobs = run_tool(TOOLS / "jobs").strip()
        run_step("cmake", "--build", folder, "--parallel", jobs, "--target", *targets)


def run_step(*command):
    words = list(map(str, command))
    if subprocess.run(words, stdout=sys.stderr, cwd=PROJECT).returncode:
        raise LabError(f"{' '.join(words)} failed")
