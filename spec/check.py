#!/usr/bin/env python3
"""Searches the models exhaustively with Spin, and confirms that each planted bug is found."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import cold_vote_searches
import fork_searches
from searches import LARGE, PLANTED, QUICK, Search

SPEC = Path(__file__).resolve().parent
ALL_QUICK = QUICK + PLANTED + cold_vote_searches.QUICK + fork_searches.QUICK
ALL_LARGE = LARGE + cold_vote_searches.LARGE


def build_verifier(search: Search, folder: Path, memory_mib: int) -> None:
    lines = [f"#define {name} {value}" for name, value in search.settings.items()]
    lines.append(f'#include "{SPEC / search.model}"')
    (folder / "model.pml").write_text("\n".join(lines) + "\n")
    optimise = "-O0" if search.bug else "-O1"  # A bug is found in less time than -O1 takes.
    for command in (
        ["spin", *([] if search.is_reduced else ["-o2"]), "-a", "model.pml"],
        [
            "cc",
            optimise,
            "-w",
            "-DSAFETY",
            "-DCOLLAPSE",
            *([] if search.is_reduced else ["-DNOREDUCE"]),
            f"-DMEMLIM={memory_mib}",
            "-opan",
            "pan.c",
        ],
    ):
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            raise RuntimeError(f"{search.name}: {command[0]} failed:\n{done.stdout}{done.stderr}")


def judge(search: Search, output: str) -> tuple[bool, str]:
    violated = re.search(r"assertion violated (.*) \(at depth", output)
    if search.bug:
        # Spin reports an index out of range as an assertion too, and that would be the model's bug.
        found = bool(violated) and "invalid array index" not in output
        return found, "caught" if found else "NOT CAUGHT"
    if violated:
        return False, "VIOLATED"
    if "errors: 0" not in output or re.search("not completed|too small|out of memory", output):
        return False, "INCOMPLETE"
    return True, "holds"


def run(search: Search, options: argparse.Namespace) -> bool:
    with tempfile.TemporaryDirectory(prefix="shardkeep-spin-") as name:
        folder = Path(name)
        build_verifier(search, folder, memory_mib=16384 if options.large else 2048)
        began = time.monotonic()
        # -E: any process may stop anywhere for good, which is how crashes are modelled.
        pan = ["./pan", "-E", "-n", "-m200000", "-w27" if options.large else "-w22"]
        output = subprocess.run(pan, cwd=folder, capture_output=True, text=True, check=False).stdout
        seconds = time.monotonic() - began
        passed, verdict = judge(search, output)
        stored = re.search(r"(\S+) states, stored", output)
        states = int(float(stored[1])) if stored else 0
        report = f"{verdict:10} {states:>12,} states {seconds:6.1f} s  {search.name}"
        if (options.trail or not passed) and (folder / "model.pml.trail").exists():
            replay = ["spin", "-t", "-p", "-g", "-l", "model.pml"]
            report += "\n" + subprocess.check_output(replay, cwd=folder, text=True)
        elif not passed:
            report += "\n" + output
        print(report, flush=True)
        return passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "words", nargs="?", default="", help="only searches with this in their name"
    )
    parser.add_argument("--large", action="store_true", help="the long searches; up to 16 GB each")
    parser.add_argument("--trail", action="store_true", help="print the steps that lead to a bug")
    parser.add_argument("--jobs", type=int, default=min(8, len(os.sched_getaffinity(0))))
    options = parser.parse_args()
    searches = [s for s in (ALL_LARGE if options.large else ALL_QUICK) if options.words in s.name]
    if not searches:
        parser.error(f"no search has {options.words!r} in its name; see searches.py")
    cold_vote_searches.check_the_counts()
    with ThreadPoolExecutor(options.jobs) as pool:
        return 0 if all(list(pool.map(lambda search: run(search, options), searches))) else 1


if __name__ == "__main__":
    sys.exit(main())
