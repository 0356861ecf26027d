"""Whole runs, in the simulator."""

import pytest
from drafts import PROJECT
from test_lab_runs import run

SIM = ("--sim", "--seed", "1")
REPEATABLE = ("resume_ms", "read_ms", "append_ms", "repair", "client_counters", "node_counters")


@pytest.mark.parametrize("workload", ["storm.toml", "network.toml", "restarts.toml"])
def test_a_simulated_run_meets_the_bounds_of_the_real_one(workload, tmp_path):
    report = run(workload, tmp_path, *SIM)
    assert report["simulated"] and report["violations"] is None
    assert report["read_ms"]["before"]["n"] > 0
    assert report["repair"]["bytes_failed"] > 0
    assert report["blocks_degraded_at_end"] == 0


def test_the_number_of_threads_changes_no_figure(tmp_path):
    larger = ("--set", "cluster.racks=30", "--set", "cluster.nodes_per_rack=4")
    reports = []
    for threads in ("1", "2"):
        (tmp_path / threads).mkdir()
        report = run("storm.toml", tmp_path / threads, *SIM, *larger, "--threads", threads)
        reports.append({key: report[key] for key in REPEATABLE})
    assert reports[0] == reports[1]
    assert reports[0]["resume_ms"]["n"] > 0


def test_twice_the_writes_that_the_links_carry_leave_four_fifths_of_the_peak(tmp_path):
    def appended(name, *settings):
        (tmp_path / name).mkdir()
        settings = ("group.greedy.read_rate=", *settings)
        flags = [word for setting in settings for word in ("--set", setting)]
        report = run(PROJECT / "workloads/overload.toml", tmp_path / name, *SIM, "--quick", *flags)
        return report["throughput_MBps"]["append"]

    peak = appended(
        "peak", "duration=15s", "group.greedy.sessions=64", "group.greedy.append_rate=max"
    )
    assert appended("twice", f"group.greedy.append_rate={2 * peak / 16:.1f}MB/s") >= 0.8 * peak


def test_no_call_fails_when_sessions_cannot_do_without_a_crawling_node(tmp_path):
    """With this seed, readers and the node's own host once buried its link for the whole fault."""
    late = PROJECT / "workloads" / "storm-late.toml"
    flags = ("--sim", "--seed", "2", "--threads", "1", "--set", "duration=48s")
    report = run(late, tmp_path, *flags, exit_code=1)  # It misses its bounds on speed.
    assert report["node_counters"]["holder.found_crawling"] > 0
    assert report["errors"]["total"] == 0
