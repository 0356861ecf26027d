"""Runs with no coordinator. Addresses on the loopback device stand in for the machines."""

import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from drafts import PROJECT
from ledgers import assert_the_ledger_agrees_with_the_first_look

from lab.backends.local.loopback import Loopback
from lab.backends.machines.plan import scaled_to
from lab.backends.processes import run_tool
from lab.scenario.layout import Host
from lab.scenario.workload import parse, read_document

WORKLOAD = Path(__file__).parent / "runs" / "machines.toml"
BUILD = Path(os.environ.get("SHARDKEEP_BUILD", PROJECT / "build"))
LAB = [sys.executable, PROJECT / "tools" / "lab"]
MACHINES = 12


def lab(*words):
    return subprocess.run([*LAB, *words], capture_output=True, text=True)


def cue_until_the_start(machines):
    """Lets all take each step once the slowest is ready for it, and gives the start time."""
    for step in ("pull", "rehearse", "launch", "look", "start"):
        assert [machine.stdout.readline() for machine in machines] == [f"{step}\n"] * MACHINES
        start = time.time() + 2
        for machine in machines:
            print(start, file=machine.stdin, flush=True)
    return start


def follow(words, outs):
    """Starts all machines, which then wait for their cues."""
    words = [*words, f"--start={time.time() + 600}", "--cued", "--settle=2s", "--build", BUILD]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    return [
        subprocess.Popen(
            [*LAB, "follow", *words, f"--index={i}", "--out", out, "--disk", out], **pipes
        )
        for i, out in enumerate(outs)
    ]


@pytest.fixture(scope="module")
def folders(tmp_path_factory):
    """Of a run in which this test, from outside, pauses the node that the timetable names."""
    root, network = tmp_path_factory.mktemp("machines"), Loopback()
    ips = [network.ip(Host(i, i, "", None)) for i in range(MACHINES)]
    plan = [WORKLOAD, "--machines", ",".join(ips)]
    outs = [root / f"out{i}" for i in range(MACHINES)]
    machines = follow(plan, outs)
    try:
        faults = list(map(json.loads, lab("timetable", *plan).stdout.splitlines()))
        start = cue_until_the_start(machines)
        for fault in faults:
            time.sleep(max(0, start + fault["at_s"] - time.time()))
            (node,) = fault["nodes"]
            pid = int((outs[ips.index(fault["machines"][0])] / f"{node}.pid").read_text())
            os.kill(pid, signal.SIGSTOP if "fault" in fault else signal.SIGCONT)
        assert [machine.wait() for machine in machines] == [0] * MACHINES
    finally:
        for machine in machines:
            machine.terminate()
    return outs


def test_merged_records_give_the_whole_report(folders, tmp_path):
    result = lab("merge", *folders, "--out", tmp_path / "run", "--json", tmp_path / "report.json")
    assert result.returncode == 0, result.stdout + result.stderr
    report = json.loads((tmp_path / "report.json").read_text())
    assert report["resume_all_ms"]["n"] == 6 and report["resume_all_ms"]["max"] > 0
    assert report["resume_wire_ms"]["p50"] > 0 and report["bare_tcp_MBps"]["min"] > 0
    assert report["read_ms"]["before"]["n"] > 0
    assert report["repair"]["bytes_failed"] > 0
    assert report["blocks_degraded_at_end"] is not None
    assert 1.2 < report["memory_ratio"] < 3
    assert report["per_node"]["messages_per_s_mean"] > 0
    assert_the_ledger_agrees_with_the_first_look(tmp_path / "run")


def test_a_merge_without_some_machine_is_refused(folders, tmp_path):
    result = lab("merge", *folders[1:], "--out", tmp_path / "run")
    assert result.returncode == 2 and "every machine" in result.stderr


@pytest.mark.skipif(os.geteuid() != 0, reason="dropping packets needs root")
def test_machines_with_several_nodes_inject_their_own_faults(tmp_path):
    network = Loopback()
    ips = [network.ip(Host(i, i, "", None)) for i in range(MACHINES)]
    plan = [WORKLOAD.with_name("machines-racks.toml"), "--machines", ",".join(ips), "--inject"]
    outs = [tmp_path / f"out{i}" for i in range(MACHINES)]
    machines = follow(plan, outs)
    try:
        cue_until_the_start(machines)
        for machine in machines:
            machine.communicate()
    finally:
        for machine in machines:
            machine.terminate()
    lab("merge", *outs, "--out", tmp_path / "run", "--json", tmp_path / "report.json")
    report = json.loads((tmp_path / "report.json").read_text())
    # On a busy machine a fault may come late, which the lab rightly reports.
    late = [name for name in report["crashes"] if name.startswith("the faults of")]
    assert report["errors"]["total"] == len(late), report["crashes"]
    assert report["violations"] == 0 and report["sessions_whole"] == 1
    assert report["nodes"] == 2 * MACHINES and report["resume_ms"]["n"] == 2
    assert report["repair"]["bytes_rebuilt"] > 0, "the rack should have come back empty"
    assert report["resume_wire_ms"]["p50"] > 0 and report["bare_tcp_MBps"]["min"] > 0
    assert ips[0].replace(".", "_")[:-2] not in run_tool("nft", "list", "tables")


def test_the_load_grows_with_the_machines_and_the_faults_do_not():
    workload = parse(scaled_to(read_document(PROJECT / "workloads" / "storm.toml"), 96))
    assert (workload.cluster.racks, workload.cluster.nodes_per_rack) == (96, 2)
    assert [group.sessions for group in workload.groups] == [168, 384]
    assert workload.events[0].targets == 3
