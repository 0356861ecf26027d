"""Plays the workloads of docs/benchmarks.md with one seed, and prints one line for each.

It takes about 9 minutes, 32 idle cores and 90 GB of memory. Keys are those of the lab's report,
shortened; a `!` marks a missed bound, and a/b is a time and its wire time. The whole reports,
timelines and logs stay in --out. The exit code is 1 if a bound was missed or a run gave no report.
"""

import json
import subprocess
import sys
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

from lab.programs import PROJECT, find_programs
from lab.report.expectations import look_up


@dataclass(frozen=True)
class Run:
    name: str
    workload: str
    flags: tuple[str, ...] = ()


_NO_FAULT = ("--quick", "--set=event.0=", "--set=event.0=", "--set=duration=20s")
# Those of one stage run side by side. The two that are most sensitive to noise run alone.
STAGES = (
    (Run("storm", "storm.toml"),),
    (Run("no-fault", "storm.toml", _NO_FAULT),),
    (Run("power", "power.toml"),),
    (Run("storm-late", "storm-late.toml"), Run("trace", "trace.toml")),
)
SHORT_KEYS = {
    "blocks_lost_within_tolerance": "lost_within",
    "blocks_degraded_at_end": "degraded",
    "errors.total": "errors",
    "blocks_lost.": "lost_",
    "read_amplification": "amplification",
    "ratios.": "",
    "_over_wire": "",
    "_ms": "",
}
_CLEAN_UP_S = 20


def play_all(arguments):
    deadline_s = time.monotonic() + arguments.limit_s
    arguments.out.mkdir(parents=True, exist_ok=True)
    find_programs()  # No compiler shall run beside a measurement.
    print(f"seed {arguments.seed}", flush=True)
    all_met = True
    for stage in STAGES:
        for lab in [Lab(run, arguments) for run in stage]:
            lab.wait(deadline_s)
            print(lab.describe(), flush=True)
            all_met &= lab.process.returncode == 0
    return 0 if all_met else 1


def add_options(add):
    add("--seed", type=int, required=True)
    add("--traces", metavar="DIR", type=Path, default=PROJECT / "traces", help="as for the lab")
    add("--limit-s", type=float, default=1800, help="stop whatever has not ended by then")
    add("--out", metavar="DIR", type=Path, default=PROJECT / "out" / "figures")


class Lab:
    """One run of tools/lab, which starts at once."""

    def __init__(self, run, arguments):
        self._name, self._workload = run.name, PROJECT / "workloads" / run.workload
        self._json = arguments.out / f"{run.name}-{arguments.seed}.json"
        self._log = self._json.with_suffix(".log")
        self._json.unlink(missing_ok=True)
        command = [PROJECT / "tools" / "lab", "run", self._workload, f"--seed={arguments.seed}"]
        command += ["--traces", arguments.traces, "--json", self._json, *run.flags]
        with open(self._log, "w") as log:
            self.process = subprocess.Popen([sys.executable, *command], stdout=log, stderr=log)

    def wait(self, deadline_s):
        try:
            self.process.wait(max(0, deadline_s - time.monotonic()))
        except subprocess.TimeoutExpired:
            self.process.terminate()
            self.process.wait(_CLEAN_UP_S)

    def describe(self) -> str:
        if not self._json.exists():
            log_tail = " | ".join(self._log.read_text().splitlines()[-2:])
            return f"{self._name} GAVE NO REPORT: {log_tail[-200:]}"
        report = json.loads(self._json.read_text())
        bounded = tomllib.loads(self._workload.read_text())["expect"]
        words = [*_bounded(report, bounded), *_times(report), *_problems(report)]
        return f"{self._name}: {' '.join(words)}"


def _bounded(report, keys):
    if report["quick"]:  # Cut short, it speaks only of the resumes.
        keys = [k for k in keys if k in ("violations", "errors.total") or "resume" in k]
    for key in keys:
        short = key
        for long, replacement in SHORT_KEYS.items():
            short = short.replace(long, replacement)
        yield f"{short}={_number(look_up(report, key))}{'!' * (key in report['missed'])}"


def _times(report):
    def p99(key):
        return _number(report[key]["p99"])

    yield f"p99_ms:resume={p99('resume_ms')}/{p99('resume_wire_ms')}"
    if report["resume_all_ms"]["n"]:
        yield f"all={p99('resume_all_ms')}/{p99('resume_all_wire_ms')}"
        all_s = sorted((r["all_ms"] or 0) / 1e3 for r in report["resumes"])
        yield f"slowest_all_s={','.join(f'{s:.0f}' for s in all_s[:-6:-1])}"
    if report["quick"]:
        return
    for kind in ("read", "append"):
        phases = (report[f"{kind}_ms"][phase]["p99"] for phase in ("before", "during"))
        yield f"{kind}_ms={'>'.join(map(_number, phases))}"
    yield f"repair_s={_number(report['repair']['span_s'])}/{_number(report['repair']['wire_s'])}"
    yield f"lost_bulk={report['blocks_lost']['bulk']}"


def _problems(report):
    if "lab_lag_ms" in report:
        yield f"lag={_number(report['lab_lag_ms']['p99'])}"
    yield from (f"{kind}={n}" for kind, n in report["errors"].items() if n and kind != "total")
    for detail in report["violation_details"][:1]:
        yield f"VIOLATION {detail['promise']} {detail['session']}: {detail['message']}"[:160]


def _number(value):
    if value is None:
        return "null"
    decimals = 0 if value >= 100 else 1 if value >= 10 else 3
    return f"{round(value, decimals):g}"
