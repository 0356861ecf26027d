"""Whole runs, in the simulator."""

import pytest
from drafts import PROJECT
from test_lab_runs import run

SIM = ("--sim", "--seed", "1")
CALM = """
name = "calm"
duration = "6s"
cluster = { racks = 18, nodes_per_rack = 1, node_memory = "48MiB" }
[[group]]
name = "readers"
sessions = 18
size = "64KiB"
block = "16KiB"
critical = { first = 4, last = 1 }
read_rate = "1MB/s"
"""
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


def calm_read_ms(folder, *settings, event=None):
    """Reads of one small block on idle links, each of which takes one round trip."""
    settings = ("cluster.link=1Gbit", "cluster.racks_per_zone=3", *settings)
    workload = folder / "calm.toml"
    workload.write_text(CALM + (f"[[event]]\nat = '2s'\nfor = '2s'\n{event}" if event else ""))
    report = run(workload, folder, *SIM, *(f"--set={setting}" for setting in settings))
    assert report["errors"]["total"] == 0
    return report["read_ms"]


def test_zones_add_their_round_trip_to_a_read(tmp_path):
    near = calm_read_ms(tmp_path)["before"]["p50"]
    (far := tmp_path / "far").mkdir()
    added = calm_read_ms(far, "cluster.zone_round_trip=2ms")["before"]["p50"] - near
    assert added == pytest.approx(2, abs=0.1)


def test_a_file_of_costs_replaces_the_usual_ones(tmp_path):
    usual = calm_read_ms(tmp_path)["before"]["p50"]
    (tmp_path / "costs.toml").write_text('latency = "1250us"')
    (slow := tmp_path / "slow").mkdir()
    flags = ("--set=cluster.link=1Gbit", f"--costs={tmp_path / 'costs.toml'}")
    report = run(tmp_path / "calm.toml", slow, *SIM, *flags)
    assert report["read_ms"]["before"]["p50"] - usual == pytest.approx(2, abs=0.1)


def test_a_delay_adds_its_round_trip_to_a_read_until_it_is_undone(tmp_path):
    read_ms = calm_read_ms(tmp_path, event="do = 'delay'\nround_trip = '3ms'")
    before, during, after = (read_ms[phase]["p50"] for phase in ("before", "during", "after"))
    assert during - before == pytest.approx(3, abs=0.2)
    assert after == pytest.approx(before, abs=0.1)


def test_busy_hosts_hold_some_reads_up_until_their_threads_end(tmp_path):
    read_ms = calm_read_ms(tmp_path, event="do = 'busy'\nthreads_per_core = 2")
    assert read_ms["during"]["p99"] > read_ms["before"]["p99"] + 2
    assert read_ms["after"]["p99"] < read_ms["before"]["p99"] + 0.5


def test_the_burst_of_one_write_overflows_a_short_queue_and_not_a_long_one(tmp_path):
    def overflows(queue):
        (tmp_path / queue).mkdir()
        settings = ("cluster.link=1Gbit", f"cluster.queue={queue}", "group.moving.block=1MiB")
        report = run("storm.toml", tmp_path / queue, *SIM, *(f"--set={s}" for s in settings))
        return report["node_counters"]["links.queue_overflows"]

    assert overflows("1s") == 0 < overflows("500us")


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
    assert report["client_counters"]["peer.found_slow"] > 0
    assert report["errors"]["total"] == 0
