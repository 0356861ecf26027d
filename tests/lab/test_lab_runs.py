"""Whole runs, on real processes."""

import contextlib
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from drafts import PROJECT
from shardlab.processes import wait_until

RUNS = Path(__file__).parent / "runs"
BUILD = Path(os.environ.get("SHARDKEEP_BUILD", PROJECT / "build"))
LAB = [sys.executable, PROJECT / "tools" / "lab"]
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


def command(workload, folder, *flags):
    places = ["--build", BUILD, "--keep", folder / "run", "--json", folder / "report.json"]
    return [*LAB, "run", RUNS / workload, *places, *flags]


def run(workload, folder, *flags, exit_code=0):
    result = subprocess.run(command(workload, folder, *flags), capture_output=True, text=True)
    assert result.returncode == exit_code, result.stderr + result.stdout
    return json.loads((folder / "report.json").read_text())


def test_sessions_resume_through_a_storm(tmp_path):
    report = run("storm.toml", tmp_path, "--patience=5s")
    assert report["groups"]["moving"]["resume_ms"]["n"] == 6
    assert report["resume_ms"]["max"] is not None
    assert report["client_counters"]["owner.fenced"] > 0
    assert report["repair"]["bytes_failed"] > 0


def test_nothing_is_lost_as_nodes_come_back_in_every_state(tmp_path):
    report = run("restarts.toml", tmp_path, "--patience=5s")
    assert report["node_counters"]["server.new_incarnations"] == 16 + 4 + 1 + 1


@needs_root
def test_nothing_is_lost_to_faults_of_the_network(tmp_path):
    report = run("network.toml", tmp_path, "--patience=5s")
    assert report["ratios"]["resume_all_over_wire"] > 0.9  # Or the links are not what they seem.


def test_a_missed_bound_fails_the_run_and_its_records_give_the_same_report_again(tmp_path):
    changes = ["duration=1s", "event=", "expect.memory_ratio={max=1}"]
    flags = [f"--set={change}" for change in changes]
    report = run("storm.toml", tmp_path, "--quick", *flags, exit_code=1)
    assert report["missed"] == ["memory_ratio"] and report["quick"]
    again = subprocess.run([*LAB, "report", tmp_path / "run", "--json", tmp_path / "again.json"])
    assert again.returncode == 1 and json.loads((tmp_path / "again.json").read_text()) == report


def processes_marked(mark):
    """The command lines of those that inherited it."""
    found = []
    for folder in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if mark.encode() in (folder / "environ").read_bytes():
                found.append((folder / "cmdline").read_text().split("\0"))
    return found


@pytest.mark.parametrize(
    "workload, number",
    [("storm.toml", signal.SIGKILL), pytest.param("network.toml", signal.SIGINT, marks=needs_root)],
)
def test_an_interrupted_run_leaves_nothing_behind(tmp_path, workload, number):
    mark = f"marked by {tmp_path}"
    with subprocess.Popen(
        command(workload, tmp_path, "--set=duration=600s"),
        env=os.environ | {"LAB_TEST": mark},
        stderr=subprocess.PIPE,
        text=True,
    ) as lab:
        assert any("power_off" in line for line in lab.stderr)
        words = [word for words in processes_marked(mark) for word in words]
        paths = [word.split("=")[1] for word in words if word.startswith(("--arena=", "--dir="))]
        lab.send_signal(number)
    assert paths and wait_until(lambda: not processes_marked(mark), timeout_s=60)
    assert not any(Path(path).parent.exists() for path in paths)


def test_hosts_follow_the_timetable_with_no_coordinator(tmp_path):
    cluster = ["--dir", tmp_path / "cluster"]
    up = [BUILD / "shardkeep", "up", *cluster, "--racks=14", "--memory=32MiB", "--detach"]
    subprocess.run(up, check=True)
    try:
        seeds = json.loads((tmp_path / "cluster" / "cluster.json").read_text())["seeds"]
        plan = [RUNS / "storm.toml", "--out", tmp_path / "run", f"--start={time.time() + 15}"]
        plan += ["--set=cluster.racks=3", "--set=event.0=", "--set=event.0=", "--set=duration=4s"]
        subprocess.run([*LAB, "timetable", *plan], check=True)
        follow = [*LAB, "follow", *plan, "--build", BUILD, "--seeds", seeds]
        hosts = [subprocess.Popen([*follow, f"--host={host}"]) for host in range(3)]
        assert [host.wait() for host in hosts] == [0, 0, 0]
    finally:
        subprocess.run([BUILD / "shardkeep", "down", *cluster], check=True)
    subprocess.run([*LAB, "report", tmp_path / "run", "--json", tmp_path / "report.json"])
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["violations"], report["errors"]["total"]) == (0, 0)
    assert report["resume_all_ms"]["n"] == 6 and report["resume_all_ms"]["max"] > 0
    assert report["read_ms"]["before"]["n"] > 0
