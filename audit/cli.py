"""Fails a real cluster under load, records what its clients see, and judges each promise.

It needs the Python package (`pip install .`), 8 cores and 4 GB. The exit code is 0 if every
promise was tested and held, and 1 otherwise. The seed fixes the random draws, but not the timing.
"""

import argparse
import asyncio
import importlib
import itertools
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from tests.cli import volatile_disk

from .promises import PROMISES, Findings, judge
from .record import load

SCENES = ["storm", "beyond", "full", "catalog", "partition", "secure", "restored"]
SCENES += ["interrupted", "outage", "stranded", "overtaken", "quota", "turns", "buffers"]
SCENES += ["eviction", "reboots", "bystanders", "flood", "blackout", "havoc", "commits", "failover"]
SCENES += ["forks", "cold_forks"]
MODULES = ["storm", "limits", "network", "restore", "outage", "tenants", "turns", "eviction"]
MODULES += ["reboots", "bystanders", "flood", "blackout", "havoc", "commits", "failover", "forks"]
UNDER_TLS = {"secure", "quota", "reboots", "blackout", "havoc", "commits", "failover"}
UNDER_TLS |= {"forks"}
IN_OWN_NETWORK = {"flood"}
VIOLATIONS_SHOWN = 4


def play(scene: str, folder: Path, seed: str) -> None:
    # Judging alone does without the package.
    from .cluster import Cluster

    modules = (importlib.import_module(f".{name}", __package__) for name in MODULES)
    module = next(each for each in modules if hasattr(each, scene))
    if scene in IN_OWN_NETWORK:
        module.prepare_network()
    flags = getattr(module, "FLAGS_OF", {}).get(scene, module.FLAGS)
    with Cluster(folder, seed, flags, is_secure=scene in UNDER_TLS) as cluster:
        asyncio.run(getattr(module, scene)(cluster))


def play_in_own_network(scene: str, folder: Path, seed: str) -> None:
    code = f"from audit.cli import *; play({scene!r}, Path({str(folder)!r}), {seed!r})"
    command = ["unshare", "--map-root-user", "--net", sys.executable, "-c", code]
    with subprocess.Popen(command, cwd=Path(__file__).parents[1]) as child:
        try:
            child.wait()
        except KeyboardInterrupt:
            child.send_signal(signal.SIGINT)  # So that it ends its cluster.
            child.wait()
            raise
    if child.returncode != 0:
        raise subprocess.CalledProcessError(child.returncode, command)


def play_rounds(scenes: list[str], out: Path, seed: int, minutes: float) -> None:
    deadline = time.monotonic() + minutes * 60
    for number in itertools.count(1):
        for scene in scenes:
            print(f"round {number}: {scene}", flush=True)
            run = play_in_own_network if scene in IN_OWN_NETWORK else play
            run(scene, out / f"{number}-{scene}", f"{seed}/{number}/{scene}")
        if time.monotonic() >= deadline:
            return


def report(out: Path, is_complete: bool) -> int:
    findings = Findings()
    for folder in sorted(path for path in out.iterdir() if path.is_dir()):
        calls = [dict(call, scene=folder.name) for call in load(folder)]
        judge(calls, findings)
        subjects = {"session", "target", "ledger", "job", "tree"}
        outcomes = Counter(call["outcome"] for call in calls if call.keys() & subjects)
        print(f"{folder.name}:", ", ".join(f"{n} {name}" for name, n in outcomes.most_common()))
    for measurement in findings.measurements:
        print(measurement)
    for promise, text in PROMISES.items():
        checks, violations = findings.checks[promise], findings.violations[promise]
        verdict = f"BROKEN {len(violations)}x" if violations else "held" if checks else "UNTESTED"
        print(f"{verdict:11}{checks:8} checks  {promise:19}{text}")
        for complaint, call in violations[:VIOLATIONS_SHOWN]:
            what = f"{call['op']} {call.get('session', '')} -> {call['outcome']}"
            print(
                f"    {call['scene']} {call['id']} {what}: {complaint}. {call.get('message', '')}"
            )
    is_untested = is_complete and any(not findings.checks[promise] for promise in PROMISES)
    return int(is_untested or any(findings.violations.values()))


def main() -> int:
    parser = argparse.ArgumentParser(prog="tools/audit", description=__doc__)
    parser.add_argument("--seed", type=int, default=secrets.randbits(31), help="default: a new one")
    parser.add_argument(
        "--minutes", type=float, default=0, help="start new rounds, of about 20 each, for so long"
    )
    parser.add_argument("--scene", choices=SCENES, action="append", help="default: all")
    parser.add_argument("--out", type=Path, help="a new folder for the record")
    parser.add_argument("--judge", type=Path, metavar="FOLDER", help="only judge an earlier record")
    args = parser.parse_args()
    out = (args.judge or args.out or Path(tempfile.mkdtemp(prefix="shardkeep-audit-"))).resolve()
    if not args.judge:
        scenes = args.scene or SCENES
        if "havoc" in scenes and not volatile_disk.is_possible():
            print("The scene havoc cannot run: it needs root, FUSE and loop devices.")
            if args.scene:
                return 1
            scenes = [scene for scene in scenes if scene != "havoc"]
        print(f"seed {args.seed}; the record is in {out}", flush=True)
        signal.signal(signal.SIGTERM, signal.default_int_handler)  # So that the cluster is ended.
        play_rounds(scenes, out, args.seed, args.minutes)
    return report(out, is_complete=not args.scene)
