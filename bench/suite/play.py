#!/usr/bin/env python3
"""Plays the trials of suite.toml with TLS, and prints a line of figures for each run.

Given several versions, it plays each trial on one after the other, with the same seed and this
checkout's workload. docs/_tools/benchmarks.py makes its tables of these lines. The exit code is 1
if a run could not be made, had a violation or failed a call. A missed target does not change it.
"""

import argparse
import decimal
import json
import os
import secrets
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[2]
SUITE = tomllib.loads(Path(__file__).with_name("suite.toml").read_text())
STORM_FIGURES = ("p99", "p50", "p99x", "barex", "busy", "usual", "worst")
Json = dict[str, Any]


class NoReport(Exception):
    """The lab ended without one. This has its last words."""


@dataclass(frozen=True)
class Version:
    """A built checkout. Today's lab plays its programs, unless they are from before TLS."""

    name: str
    folder: Path

    def lab(self, command: str, *flags: object, report: Path) -> Json:
        lab = (ROOT if self.has_tls() else self.folder) / "tools/lab"
        words = [lab, command, "--build", self.folder / "build", *flags]
        ended = subprocess.run(list(map(str, words)), capture_output=True, text=True)
        if not report.exists():
            raise NoReport(ended.stderr[-300:])
        figures: Json = json.loads(report.read_text())
        return figures

    def has_tls(self) -> bool:
        return b"--tls" in subprocess.check_output([self.folder / "tools/lab", "run", "--help"])


def changes_of(trial: Json) -> list[str]:
    flags = [f"--set=event.{i}.at={at_s}s" for i, at_s in enumerate(trial.get("events_s", ()))]
    flags += [f"--set=duration={trial['duration_s']}s"] if "duration_s" in trial else []
    return [*flags, *trial.get("flags", ()), *([] if trial.get("full") else ["--quick"])]


def workload_of(name: str) -> Path:
    return ROOT / "workloads" / f"{SUITE['trials'][name].get('workload', name)}.toml"


def bounds_of(name: str) -> dict[str, dict[str, float]]:
    return dict(tomllib.loads(workload_of(name).read_text())["expect"])


def short(value: float | None, more_is_better: bool = False) -> str:
    """Three digits or a whole number, rounded to the worse side so that no miss is hidden."""
    if value is None:
        return "none"
    rounding = decimal.ROUND_FLOOR if more_is_better else decimal.ROUND_CEILING
    context = decimal.Context(prec=max(3, len(str(int(value)))), rounding=rounding)
    return f"{context.create_decimal(str(value)):f}"


def figures_of(name: str, report: Json) -> dict[str, str]:
    """A missed bound that has no short name appears under the report's own key."""
    shown = {"wrong", "failed", *SUITE["trials"][name].get("show", STORM_FIGURES)}
    bounds = bounds_of(name)
    words = {key: word for word, key in SUITE["figures"].items() if word in shown or key in bounds}
    words |= {key: key for key in report["missed"] if key not in words}
    unknown = {f"ratios.{ratio}" for ratio in report.get("empty_ratios", ())}
    unknown |= {"ratios.repair_over_wire"} if report["quick"] else set()
    figures = {}
    for key, word in words.items():
        *path, last = key.split(".")
        table = report
        for step in path:
            table = table.get(step, {})
        if last in table and key not in unknown:
            figures[word] = short(table[last], "MBps" in key or "min" in bounds.get(key, {}))
    return figures


def stolen_s() -> float:
    """How long a virtual machine's cores have waited for their host, in all."""
    return int(Path("/proc/stat").read_text().split()[8]) / os.sysconf("SC_CLK_TCK")


def run_workload(
    version: Version, name: str, seed: int, folder: Path, traces: Path | None
) -> dict[str, dict[str, str]]:
    path = folder / "report.json"
    flags = [*changes_of(SUITE["trials"][name]), f"--seed={seed}", f"--json={path}"]
    flags += [f"--traces={traces}"] if traces else []
    # A lab from before TLS also refuses today's bounds.
    flags += ["--tls"] if version.has_tls() else ["--set=expect="]
    report = version.lab("run", workload_of(name), *flags, report=path)
    if report["violations"] or report["errors"]["total"]:
        errors = {kind: count for kind, count in report["errors"].items() if count}
        print(f"# {errors} {report['violation_details'][:1]} {report['crashes']}"[:400])
    return {version.name: figures_of(name, report)}


def run_comparison(version: Version, seed: int, folder: Path) -> dict[str, dict[str, str]]:
    flags = [*SUITE["compare"]["flags"], "--seeds", seed, "--out", folder]
    words = {key: word for word, key in SUITE["compare"]["figures"].items()}
    systems: dict[str, dict[str, str]] = {}
    for row in version.lab("compare", *flags, report=folder / "peers.json")["rows"]:
        system = "-".join(row[part] for part in ("system", "mode") if part in row)
        figures = systems.setdefault(version.name if system == "shardkeep" else system, {})
        if "failure" in row:
            print(f"# {row['test']} of {system}: {row['failure'][:200]!r}")
            figures["failed"] = "1"
        for key, value in row.items():
            if word := words.get(f"{row['test']}.{key}"):
                figures[word] = short(value, more_is_better=key == "GiB_per_s")
    return systems


def play(version: Version, name: str, seed: int, traces: Path | None) -> bool:
    """Prints a run's lines, and says whether it was sound."""
    began_s, stolen_before_s = time.monotonic(), stolen_s()
    with tempfile.TemporaryDirectory(prefix="shardkeep-suite-") as folder:
        try:
            if name == "compare":
                systems = run_comparison(version, seed, Path(folder))
            else:
                systems = run_workload(version, name, seed, Path(folder), traces)
        except NoReport as error:
            print(f"# {version.name} {name} {seed} could not be run: {str(error)!r}", flush=True)
            return False
    host = f"s={time.monotonic() - began_s:.0f} stolen={stolen_s() - stolen_before_s:.0f}"
    for system, figures in systems.items():
        print(system, name, seed, *map("=".join, figures.items()), host, flush=True)
    return all(
        each.get(word, "0") == "0" for each in systems.values() for word in ("wrong", "failed")
    )


def version_of(text: str) -> Version:
    name, _, folder = text.partition("=")
    if name.split() != [name] or not folder:
        raise argparse.ArgumentTypeError(f"{text!r} should be NAME=FOLDER, as in old=../old")
    for path in ("tools/lab", "build/shardkeep-load"):
        if not Path(folder, path).exists():
            raise argparse.ArgumentTypeError(f"{folder} has no {path}: run `make everything` there")
    return Version(name, Path(folder).resolve())


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__)
    add, names = parser.add_argument, [*SUITE["trials"], "compare"]
    add("trials", nargs="+", choices=names, metavar="TRIAL", help=", ".join(names))
    add("--seeds", type=int, nargs="+", help="one round for each (default: three fresh ones)")
    help = "built checkouts (default: this one)"
    add("--versions", type=version_of, nargs="+", metavar="NAME=FOLDER", help=help)
    add("--traces", type=Path, metavar="DIR", help="where recorded sessions are")
    arguments = parser.parse_args()
    if not arguments.versions:
        arguments = parser.parse_args([*sys.argv[1:], f"--versions=this={ROOT}"])

    is_sound = True
    for seed in arguments.seeds or [secrets.randbelow(10**6) for _ in range(3)]:
        for name in arguments.trials:
            # Going first may matter, so the order depends on the seed.
            for version in arguments.versions[:: -1 if seed % 2 else 1]:
                is_sound &= play(version, name, seed, arguments.traces)
    return not is_sound


if __name__ == "__main__":
    sys.exit(main())
