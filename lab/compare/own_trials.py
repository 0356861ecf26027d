"""Measures shardkeep's side: the workloads through the lab, one client's stream, and an idle
node."""

import json
import math
import statistics
import subprocess
import sys
import time

from lab.backends.cluster import Cluster
from lab.errors import LabError
from lab.programs import TOOLS, find_programs
from lab.scenario.scenario import Scenario
from lab.scenario.units import GiB

_STREAM_RACKS = 14  # One session lives in no more.
_IDLE_S = 10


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


def stream_and_idle(session_bytes, clients, seed, programs, testbed) -> dict:
    cluster = _start_cluster(session_bytes, seed, programs, testbed)
    seeds = ",".join(cluster.addresses())
    command = [programs.stream, "--seeds", seeds, "--size", session_bytes, "--clients", clients]
    client = testbed.processes.start("stream", command, piped=True)
    reads = [json.loads(line) for line in client.popen.stdout]
    client.wait()
    if client.exit_code():
        raise LabError(f"the stream failed: {client.log_tail()}")
    return {
        "Gbit_per_s": statistics.median(8e-9 * read["bytes"] / read["seconds"] for read in reads),
        "cores": max(read["cpu_s"] / read["seconds"] for read in reads),
        "idle_percent": _busiest_when_idle(list(cluster.nodes.values())),
    }


def _start_cluster(session_bytes, seed, programs, testbed):
    node_MiB = 64 + math.ceil(session_bytes / 6) // 2**20  # An eighth, and the reserves.
    document = {
        "name": "stream",
        "duration": "1s",
        "cluster": {"racks": _STREAM_RACKS, "nodes_per_rack": 1, "node_memory": f"{node_MiB}MiB"},
        "group": [{"name": "unused", "sessions": 1, "size": "2MiB"}],
    }
    scenario, lab_programs = Scenario(document, seed), find_programs(programs.folder)
    cluster = Cluster(
        scenario, testbed.network, testbed.processes, lab_programs, testbed.disk, testbed.memory, ()
    )
    cluster.start()
    return cluster


def _busiest_when_idle(nodes):
    """In percent of a core. The nodes still hold the session."""
    before_s = [node.cpu_s() for node in nodes]
    time.sleep(_IDLE_S)
    return max(node.cpu_s() - was_s for node, was_s in zip(nodes, before_s)) / _IDLE_S * 100
