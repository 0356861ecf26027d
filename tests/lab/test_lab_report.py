"""The report's figures, from records written by hand."""

import itertools
import json

import pytest
from drafts import scenario

from lab.errors import LabError
from lab.report import expectations
from lab.report.percentiles import spread
from lab.report.records import Records
from lab.report.report import Report
from lab.report.summary import summarize
from lab.rundir import RunDir

MB = 1_000_000


def ns(seconds):
    return round(seconds * 1e9)


class Script:
    """Links carry 10 MB/s. Session g-N starts in the process host-N, on the host rNn0."""

    def __init__(self, folder, **group):
        self.scenario = scenario(cluster={"link": "80Mbit"}, sessions=4, **group)
        self.run_dir = RunDir(folder).create()
        self.run_dir.note("run", start_ns=0, cpu_s=3)
        self._ids = itertools.count(2)
        for n in range(4):
            self.open(f"host-{n}", f"r{n}n0", "create", f"g-{n}", -2, -1)

    def line(self, process, time_s, **keys):
        self.run_dir.note(f"history/{process}", t=ns(time_s), **keys)

    def open(self, process, host, call, session, due_s, ended_s, **answer):
        self.line(process, due_s, host=host)
        self.line(process, due_s, id=1, call=call, session=session)
        self.line(process, ended_s, id=1, **answer)

    def call(self, process, call, due_s, ms, keys=None, blocks=(), **answer):
        number = next(self._ids)
        keys = {"for": "load", "due": ns(due_s), "handle": 1} | (keys or {})
        self.line(process, due_s + 0.0005, id=number, call=call, **keys)
        for block in blocks:
            self.line(process, due_s + ms / 1e3, of=number, bytes=MB, **block)
        if ms is not None:
            self.line(process, due_s + ms / 1e3, id=number, **answer)

    def read(self, due_s, ms, session=0, **answer):
        self.call(f"host-{session}", "read", due_s, ms, **(answer or {"bytes": MB}))

    def stream(self, process, which, due_s, ms, lost=0):
        blocks = [{"error": "lost"}] * lost
        self.call(process, "stream", due_s, ms, {"for": None, "which": which}, blocks)

    def resume(self, session, at_s, critical_ms, append_ms, all_ms=None, lost=0, host="r9n0"):
        process, name = f"resume-{session}-{at_s}", f"g-{session}"
        move = {"session": name, "host": host, "wave_s": at_s, "by_event": True}
        self.run_dir.note("moves", t=ns(at_s), process=process, read_all=bool(all_ms), **move)
        self.open(process, host, "resume", name, at_s, at_s, critical_bytes=MB, bytes=5 * MB)
        self.stream(process, "critical", at_s, critical_ms)
        self.call(process, "append", at_s, append_ms, {"for": "resume", "bytes": MB}, index=5)
        if all_ms:
            self.stream(process, "bulk", at_s, all_ms, lost)

    def fault(self, kind, node, at_s, until_s=None):
        self.run_dir.note("faults", t=ns(at_s), fault=kind, nodes=[node])
        if until_s:
            self.run_dir.note("faults", t=ns(until_s), undone=kind, nodes=[node])

    def condition(self, kind, at_s, until_s):
        self.run_dir.note("faults", t=ns(at_s), fault=kind, nodes=[], members=[])
        self.run_dir.note("faults", t=ns(until_s), undone=kind, nodes=[], members=[])

    def sample(self, time_s, memory=0, repaired=None):
        keys = {"memory_bytes": memory, "overhead_bytes": 0, "rebuilt": repaired}
        self.run_dir.note("samples", t=ns(time_s), moved=repaired and 8 * repaired, **keys)

    def figures(self, degraded=0):
        verdict = {"violations": 0, "blocks_degraded_at_end": degraded}
        figures = Report(Records(self.scenario, self.run_dir), verdict).figures
        assert summarize(figures, [])
        return json.loads(json.dumps(figures, allow_nan=False))


@pytest.fixture
def script(tmp_path):
    return Script(tmp_path)


def test_a_spread_rounds_ranks_up_and_is_all_zero_when_empty():
    assert spread(range(1, 201)) == {"n": 200, "p50": 100, "p99": 198, "max": 200}
    assert spread([1, 2, 9]) == {"n": 3, "p50": 2, "p99": 9, "max": 9}
    assert spread([]) == {"n": 0, "p50": 0, "p99": 0, "max": 0}


@pytest.mark.parametrize(("late_until_s", "expected_s"), [(20, 0), (24, 4), (38, None)])
def test_recovery_counts_from_the_last_fault_and_includes_a_slowed_host(
    script, late_until_s, expected_s
):
    script.fault("slow", "r0n0", 10, 20)
    for second in range(40):
        script.read(second + 0.5, 1500 if 10 <= second < late_until_s else 10)
    script.read(15, 30_000, error="unavailable")
    figures = script.figures()
    assert (figures["timely_again_s"], figures["failed_on_any_host"]) == (expected_s, 1)


def test_reads_are_sorted_into_phases_by_when_they_were_due_and_a_storm_is_in_none(script):
    script.fault("pause", "r7n0", 10, 30)
    script.resume(3, 12, 100, 100, all_ms=3000)
    for due_s, ms in ((9, 200), (9.9, 250), (11, 300), (14, 900), (20, 100), (31, 50)):
        script.read(due_s, ms)
    script.read(1, 5000, session=3)
    figures = script.figures()
    worst = {phase: (s["n"], s["max"]) for phase, s in figures["read_ms"].items()}
    assert worst.pop("worst_5s")[1] == 900
    assert worst == {"before": (1, 200), "during": (3, 300), "after": (1, 50)}
    ratios = figures["ratios"]
    assert (ratios["read_during"], ratios["read_worst_5s"], ratios["read_over_wire"]) == (
        1.5,
        4.5,
        2,
    )


@pytest.mark.parametrize("ms, kind", [(1, "unavailable"), (None, "unfinished")])
def test_a_failed_or_unfinished_read_is_infinitely_slow_and_misses_any_bound(script, ms, kind):
    script.read(1, 10)
    script.read(2, ms, error="unavailable")
    figures = script.figures()
    assert figures["read_ms"]["before"] == {"n": 2, "p50": 10, "p99": None, "max": None}
    assert figures["errors"][kind] == figures["groups"]["g"]["errors"]["total"] == 1
    (result,) = expectations.judge({"read_ms.before.p99": {"max": 1e9}}, figures)
    assert result.result == "MISSED"


def test_lost_is_no_error_and_is_timed_apart(script):
    script.read(1, 3000, error="lost")
    script.resume(1, 5, 150, 100, all_ms=4000, lost=1)
    figures = script.figures()
    assert figures["lost_verdict_ms"] == {"n": 2, "p50": 3000, "p99": 4000, "max": 4000}
    assert figures["errors"]["total"] == figures["resume_all_ms"]["n"] == 0
    assert (figures["resume_ms"]["max"], figures["read_ms"]["before"]["n"]) == (150, 0)


def test_only_owners_that_are_deposed_cut_off_or_slowed_are_excused(script):
    script.fault("slow", "r0n0", 10, 20)
    script.fault("pause", "r1n0", 10, 20)
    script.resume(2, 15, 1, 1)
    for session, due_s in ((0, 15), (1, 15), (2, 16), (0, 25), (2, 5)):
        script.read(due_s, 1, session, error="fenced")
    assert script.figures()["errors"]["fenced"] == 3


def test_a_resume_ends_with_the_later_of_its_reads_and_its_append(script):
    script.resume(0, 5, critical_ms=250, append_ms=300, all_ms=1500)
    script.resume(1, 5, critical_ms=260, append_ms=10, all_ms=1100)
    figures = script.figures()
    assert figures["resume_ms"] == {"n": 2, "p50": 260, "p99": 300, "max": 300}
    assert figures["resume_wire_ms"]["max"] == pytest.approx(200)  # They share one link.
    assert figures["ratios"]["resume_over_wire"] == pytest.approx(1.5)
    assert figures["ratios"]["resume_all_over_wire"] == pytest.approx(1.5)


def test_wire_time_leaves_room_for_the_paced_load_of_the_host(tmp_path):
    script = Script(tmp_path, read_rate="2MB/s")
    script.resume(0, 5, 1, 1, host=script.scenario.sessions[1].first_host.name)
    assert script.figures()["resume_wire_ms"]["max"] == pytest.approx(125)


def test_a_resume_that_fails_or_never_starts_is_infinitely_slow(script):
    move = {"session": "g-0", "host": "r9n0", "wave_s": 5, "by_event": True, "read_all": False}
    script.run_dir.note("moves", t=ns(5), process="resume-9", **move)
    assert script.figures()["resume_ms"]["p50"] is None
    script.open("resume-9", "r9n0", "resume", "g-0", 5, 6, error="unavailable")
    figures = script.figures()
    assert (figures["resume_ms"]["p50"], figures["errors"]["unavailable"]) == (None, 1)


def test_repair_counts_from_the_first_fault_and_is_unfinished_while_blocks_are_degraded(script):
    script.fault("power_off", "r7n0", 10)
    blocks = {"a": 200 * MB, "b": 30 * MB}
    script.run_dir.note(
        "damage", node="r7n0", corrupt=False, fragment_bytes=100, block_bytes=blocks
    )
    for time_s, repaired in ((9, None), (12, None), (13, 50), (16, 110), (17, 110)):
        script.sample(time_s, repaired=repaired)
    script.read(15, 1)
    script.read(17, 1)
    figures = script.figures()
    repair, ratios = figures["repair"], figures["ratios"]
    assert (repair["started_s"], repair["finished_s"], repair["wire_s"]) == (3, 6, 1)
    assert (ratios["repair_over_wire"], ratios["rebuilt_over_failed"]) == (4, 1.1)
    assert figures["read_ms"]["during"]["n"] == 1
    unfinished = script.figures(degraded=1)
    assert unfinished["repair"]["finished_s"] is None and unfinished["read_ms"]["during"]["n"] == 2


@pytest.mark.parametrize("kind", ["delay", "busy"])
def test_a_fault_without_targets_ends_before_excuses_nobody_and_starts_no_repair(script, kind):
    script.condition(kind, 5, 12)
    script.fault("power_off", "r7n0", 10)
    for time_s, repaired in ((12, None), (13, 50), (16, 110), (17, 110)):
        script.sample(time_s, repaired=repaired)
    for due_s in (4, 6, 15, 17):
        script.read(due_s, 1)
    script.read(7, 1, error="unavailable")
    figures = script.figures()
    assert [figures["read_ms"][phase]["n"] for phase in ("before", "during", "after")] == [1, 3, 1]
    assert (figures["repair"]["started_s"], figures["repair"]["finished_s"]) == (3, 6)
    assert figures["errors"]["total"] == 1


@pytest.mark.parametrize(
    "after, settled",
    [
        ({"ms": 50}, 3),
        ({"ms": 200}, 1.5),
        ({"ms": 1, "error": "unavailable"}, None),
        (None, 3),
    ],
)
def test_a_settled_ratio_goes_by_the_slower_of_before_and_after(script, after, settled):
    script.fault("pause", "r7n0", 10, 30)
    script.read(5, 100)
    script.read(20, 300)
    if after:
        script.read(40, **after)
    assert script.figures()["ratios"]["read_during_settled"] == settled


def test_a_ratio_of_empty_spreads_neither_meets_nor_misses_a_bound(script):
    script.fault("pause", "r7n0", 10, 30)
    script.read(5, 100)
    keys = ("read_during", "resume_all_over_wire", "read_worst_5s")
    results = expectations.judge({f"ratios.{key}": {"max": 2} for key in keys}, script.figures())
    assert [(r.value, r.result) for r in results] == [(None, "empty"), (None, "empty"), (1, "met")]


def test_memory_is_held_against_the_bytes_that_are_live_before_the_first_fault(script):
    for index in range(3):
        script.call("host-0", "append", 1, 1 + index, {"bytes": 100}, index=index)
    script.call("host-0", "write", 3, 1, {"bytes": 50, "index": 0})
    script.call("host-0", "truncate", 4, 1, {"blocks": 2})
    script.fault("kill", "r7n0", 10)
    for time_s, memory in ((2, 390), (5, 225), (11, 9000)):
        script.sample(time_s, memory)
    assert script.figures()["memory_ratio"] == 1.5


def test_cpu_is_given_only_for_a_run_of_one_kind_and_the_preload_is_in_no_figure(script):
    script.call("host-0", "append", -1, 1, {"for": "preload", "bytes": MB}, index=0)
    script.line("host-0", 0, counters={"net.bytes_received": 500})
    script.read(1, 1, bytes=1 << 29)
    script.line("host-0", 2, counters={"net.bytes_received": 1600, "load.bytes_read": 1000})
    figures = script.figures()
    assert (figures["cpu_s_per_GiB"]["read"], figures["read_amplification"]) == (6, 1.1)
    script.call("host-0", "append", 3, 1, {"bytes": 6 * MB}, index=1)
    figures = script.figures()
    assert figures["cpu_s_per_GiB"] == {"append": None, "read": None}
    assert figures["throughput_MBps"]["append"] == pytest.approx(0.1)


def test_losses_are_those_of_the_read_back_and_unknown_without_one(tmp_path):
    script = Script(tmp_path, critical={"first": 1})
    assert script.figures()["sessions_whole"] is None
    script.run_dir.note("run", read_back=True)
    script.open("final-1", "r9n0", "open", "g-0", 70, 71)
    script.stream("final-1", "bulk", 71, 1, lost=2)
    for index in range(4):
        script.call("host-1", "append", 1, 1 + index, {"bytes": 100}, index=index)
    script.open("final-2", "r9n0", "open", "g-1", 70, 71, error="lost")
    figures = script.figures()
    assert (figures["blocks_lost"], figures["sessions_whole"]) == ({"critical": 1, "bulk": 5}, 0.5)


def test_a_bound_on_a_figure_that_does_not_exist_is_an_error(script):
    with pytest.raises(LabError, match="no figure 'ratios.resume'"):
        expectations.judge({"ratios.resume": {"max": 1}}, script.figures())


def test_each_phase_of_the_resumes_has_its_percentiles(script):
    for n in range(1, 21):
        script.resume(n % 4, at_s=n, critical_ms=10 * n, append_ms=150)
    phases = script.figures()["resume_phases_ms"]
    assert phases["critical"] == {"n": 20, "p50": 100, "p90": 180, "p99": 200, "max": 200}
    assert (phases["returned"]["max"], phases["appended"]["p90"]) == (0, 150)
    assert (phases["ready"]["p50"], phases["ready"]["p90"]) == (150, 180)


def test_resumes_are_held_to_their_own_replay_and_later_storms_are_left_out(script):
    script.resume(0, at_s=10, critical_ms=300, append_ms=10, all_ms=900)
    script.resume(1, at_s=10, critical_ms=200, append_ms=10, all_ms=800)
    script.resume(2, at_s=20, critical_ms=5000, append_ms=10, all_ms=9000)
    assert script.figures()["ratios"]["resume_over_bare"] is None
    script.run_dir.note("replay", process="resume-0-10", critical_s=0.15, all_s=0.6)
    script.run_dir.note("replay", process="resume-1-10", critical_s=0.05, all_s=0.5)
    figures = script.figures()
    expected = {"resume_over_bare": 2, "resume_p50_over_bare": 4, "resume_all_over_bare": 1.5}
    assert figures["groups"]["g"]["ratios"] == expected
    assert figures["ratios"].items() >= expected.items()
    assert figures["resume_bare_ms"] == {"n": 2, "p50": 50, "p99": 150, "max": 150}


def test_the_cores_time_in_a_storm_is_split_by_role_and_ends_with_the_last_resume(script):
    script.resume(0, at_s=10, critical_ms=50, append_ms=10)
    script.resume(1, at_s=10, critical_ms=150, append_ms=10)
    script.call("resume-1-10", "stream", 10, 100, {"for": None}, [{"content": "x"}])
    assert script.figures()["storm_cpu"]["until_last"]["busy"] is None
    cores = {"resume-0-10": 0.2, "resume-1-10": 0.4, "resume-9": 0.1, "host-2": 0.1}
    cores |= {"node-r0n0": 1, "node-r1n0": 0.5, "etcd-0": 0.3, "sampler": 0.4}
    for time_s in (9.9, 10, 10.1, 10.2, 10.3):
        so_far = ns(time_s)
        machine = {"idle": so_far, "iowait": 0, "softirq": so_far / 2, "steal": 0}
        times = {name: [share * so_far, 2 * share * so_far] for name, share in cores.items()}
        keys = {"until": so_far, "cores": 4, "machine": machine, "processes": times}
        script.run_dir.note("cores", t=so_far, **keys)
    figures = script.figures()
    usage = figures["storm_cpu"]["until_last"]
    assert (usage["span_ms"], usage["busy"]) == pytest.approx((150, 0.75))
    expected_ms = {"resuming": 45, "other_clients": 15, "nodes": 112.5, "etcd": 22.5}
    for role, cpu_ms in (expected_ms | {"lab": 30, "softirq": 37.5}).items():
        assert usage[role]["cpu_ms_per_resume"] == pytest.approx(cpu_ms)
    assert list(usage["nodes"].values()) == pytest.approx([112.5, 225, 0.225 * 2**30 / MB, 1])
    own = [row[key] for row in figures["resumes"] for key in ("cpu_ms", "core_wait_ms")]
    assert own == pytest.approx([10, 20, 60, 120])
