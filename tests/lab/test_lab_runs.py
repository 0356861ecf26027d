"""Whole runs, on real processes."""

import contextlib
import json
import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from drafts import BUILD, PROJECT
from ledgers import assert_the_ledger_agrees_with_the_first_look

from lab.backends.processes import wait_until
from lab.rundir import RunDir

RUNS = Path(__file__).parent / "runs"
LAB = [sys.executable, PROJECT / "tools" / "lab"]
IN_MEMORY = {"TMPDIR": "/dev/shm"}
needs_root = pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")


@pytest.fixture(autouse=True)
def share_of_a_cluster():
    """A run's dozens of processes are all in this worker's session, which would weigh as much as
    one node of a local cluster (../own_session.py). So it weighs as nine, where it may."""

    def weigh(nice):
        if os.getsid(0) == os.getpid():
            with contextlib.suppress(OSError):
                Path("/proc/self/autogroup").write_text(str(nice))

    weigh(-10)
    yield
    weigh(0)


def command(workload, folder, *flags):
    places = ["--build", BUILD, "--keep", folder / "run", "--json", folder / "report.json"]
    return [*LAB, "run", RUNS / workload, *places, *flags]


def run(workload, folder, *flags, exit_code=0):
    """etcd's files lie in memory, unless nodes have disks: its elections take half a second, and a
    disk that others keep busy takes seconds for a flush."""
    env = os.environ | ({} if "node_disk" in (RUNS / workload).read_text() else IN_MEMORY)
    words = command(workload, folder, *flags)
    result = subprocess.run(words, env=env, capture_output=True, text=True)
    assert result.returncode == exit_code, result.stderr + result.stdout
    return json.loads((folder / "report.json").read_text())


def test_sessions_resume_through_a_storm(tmp_path):
    report = run("storm.toml", tmp_path)
    assert report["blocks_degraded_at_end"] == 0
    assert report["groups"]["moving"]["resume_ms"]["n"] == 6
    assert report["resume_ms"]["max"] is not None
    assert report["resume_bare_ms"]["n"] == report["resume_ms"]["n"]
    sampled = RunDir(tmp_path / "run").notes("cores")[-1]["processes"]
    assert all(sampled[resume["process"]][0] > 0 for resume in report["resumes"])
    assert report["client_counters"]["owner.fenced"] > 0
    assert report["repair"]["bytes_failed"] > 0
    assert_the_ledger_agrees_with_the_first_look(tmp_path / "run")


def test_what_standbys_hold_passes_for_what_a_resume_would_read(tmp_path):
    report = run("standby.toml", tmp_path, "--quick")
    assert report["resume_ms"]["n"] == 2 and report["crashes"] == {}
    assert report["client_counters"]["call.await_changes.count"] > 0


def test_owners_are_closed_in_the_middle_of_their_writes(tmp_path):
    assert run("handover.toml", tmp_path, "--quick")["crashes"] == {}


@needs_root
def test_sessions_resume_on_hosts_whose_power_has_just_returned(tmp_path):
    assert run("returning-hosts.toml", tmp_path, "--quick")["crashes"] == {}


def test_nothing_is_lost_as_nodes_come_back_in_every_state(tmp_path):
    report = run("restarts.toml", tmp_path)
    assert report["blocks_degraded_at_end"] == 0
    assert RunDir(tmp_path / "run").facts()["node_starts"] == 16 + 4 + 1 + 1
    # Those that were killed keep their votes. The one with old memory and the one with none do not.
    assert report["node_counters"]["server.new_incarnations"] == 16 + 1 + 1
    # Two of the killed live for a second, which on a busy machine may be too short to be seen.
    assert 2 <= report["node_counters"]["server.kept_incarnations"] <= 4


def test_nodes_with_disks_lose_nothing_in_a_power_cut_of_the_site(tmp_path):
    report = run("blackout.toml", tmp_path)
    assert report["resume_ms"]["n"] == 12
    assert report["repair"]["bytes_failed"] > 0
    assert_the_ledger_agrees_with_the_first_look(tmp_path / "run")


@needs_root
def test_nothing_is_lost_to_faults_of_the_network(tmp_path):
    report = run("network.toml", tmp_path)
    assert report["blocks_degraded_at_end"] == 0
    assert report["ratios"]["resume_all_over_wire"] > 0.9  # Or the links are not what they seem.


@needs_root
def test_nothing_is_lost_to_faults_on_a_distant_busy_network_with_priorities(tmp_path):
    report = run("conditions.toml", tmp_path)
    assert report["blocks_degraded_at_end"] == 0
    assert report["resume_ms"]["p50"] > 10  # Or the delay is not what it seems.
    log = RunDir(tmp_path / "run").notes("faults")
    assert {line.get("undone") for line in log} >= {"delay", "busy"}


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
