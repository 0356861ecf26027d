"""Measures shardkeep's side, by playing the workloads through the lab."""

import json
import subprocess
import sys

from lab.errors import LabError
from lab.programs import TOOLS
from lab.scenario.units import GiB


def play(kind, path, overrides, seed, programs, log_dir) -> dict:
    """The lab checks every answer. It is not asked to await repair and read everything back."""
    log_dir.mkdir(parents=True, exist_ok=True)
    report_path, log_path = log_dir / "report.json", log_dir / "lab.log"
    report_path.unlink(missing_ok=True)
    command = [sys.executable, TOOLS / "lab", "run", path, "--quick", f"--seed={seed}"]
    command += ["--build", programs.folder, "--json", report_path]
    command += [f"--set={override}" for override in overrides]
    with open(log_path, "w") as log:
        subprocess.run(command, stdout=log, stderr=log)
    if not report_path.exists():
        raise LabError(f"the lab failed: {log_path.read_text()[-500:]}")
    report = json.loads(report_path.read_text())
    if report["violations"] or report["errors"]["total"]:
        raise LabError(f"the lab saw violations or failed calls: see {log_path}")
    return _storm_figures(report) if kind == "resume" else _cost_figures(report, kind)


def _storm_figures(report):
    return {
        "slowest_ms": report["resume_ms"]["max"],
        "median_ms": report["resume_ms"]["p50"],
        "slowest_read_ms": max(resume["critical_ms"] for resume in report["resumes"]),
    }


def _cost_figures(report, kind):
    key = "append" if kind == "write" else "read"
    return {
        "GiB_per_s": report["throughput_MBps"][key] * 1e6 / GiB,
        "cpu_s_per_GiB": report["cpu_s_per_GiB"][key],
        "memory_ratio": report["memory_ratio"],
    }
