import collections
import re
import statistics
import tomllib

import pytest
from drafts import PROJECT, document, event, scenario

from lab.errors import LabError
from lab.scenario import soak, storms, traces, workload
from lab.scenario.scenario import Scenario
from lab.scenario.targets import Observed
from lab.scenario.units import MiB

WORKLOADS = PROJECT / "workloads"


@pytest.mark.parametrize("path", sorted(WORKLOADS.glob("*.toml")), ids=lambda path: path.stem)
def test_the_projects_workloads_parse(path):
    assert workload.parse(workload.read_document(path)).name == path.stem


def test_every_key_in_the_format_is_understood():
    text = re.search(r"```toml\n(.*?)```", (WORKLOADS / "FORMAT.md").read_text(), re.DOTALL)[1]
    example = tomllib.loads(text)
    del example["group"][0]["trace"]
    parsed = workload.parse(example)
    assert parsed.cluster == workload.Cluster(
        24, 2, 512 * MiB, 62.5e6, 93.75e6, 3, 0.002, True, 0.002, node_disk=4096 * MiB
    )
    (group,), (fault,) = parsed.groups, parsed.events
    assert (group.size, group.append_rate, group.lifetime_s) == ((16 * MiB, 128 * MiB), 8e5, 40)
    assert (fault.at_s, fault.unit, fault.targets, fault.for_s) == (20, "racks", 3, 15)


@pytest.mark.parametrize(
    "draft, complaint",
    [
        (document() | {"duraton": "1s"}, "unknown key 'duraton'; did you mean 'duration'"),
        (document(cluster={"link": "500MB/s"}), "link: '500MB/s' should be like \"500Mbit\""),
        (document(sessions=True), "sessions: True should be a whole number"),
        (document(size=["2MiB", "1MiB"]), "the smaller first"),
        (document(block="17MiB"), "between 8B and 16MiB"),
        (document(overwrite=1.5), "between 0 and 1"),
        (document(critical={"first": 1, "share": 0.5}), "either first and last, or share"),
        (document(critical={"newest": 1}), "unknown key 'newest'"),
        (document(event(1, "explode")), "one of power_off"),
        (document(event(1, "kill")), "give one of racks, nodes"),
        (document(event(1, "kill", racks=1, nodes=1)), "give one of racks, nodes"),
        (document(event(1, "kill", racks=1, one_way=True)), "unknown key 'one_way'"),
        (document(event(1, "kill", racks=1, every="2s")), "every and times go together"),
        (document(event(1, "slow", racks=1)), "needs link or loss"),
        (document(event(1, "corrupt", racks=1)), "'count' is missing"),
        (document(event(1, "delay")), "'round_trip' is missing"),
        (document(event(1, "busy", threads_per_core=1, racks=1)), "unknown key 'racks'"),
        (document(cluster={"zone_round_trip": "1ms"}), "set racks_per_zone"),
        (document(event(1, "resume", group="h")), "no group is called 'h'"),
        (document(event(60, "resume", group="g")), "within the duration"),
        (document() | {"expect": {"violations": {"most": 0}}}, "unknown key 'most'"),
    ],
)
def test_a_mistake_is_named(draft, complaint):
    with pytest.raises(LabError, match=re.escape(complaint)):
        workload.parse(draft)


def test_delay_and_busy_have_no_targets_and_previous_looks_past_them():
    drawn = scenario(
        event(1, "pause", 1, racks=1),
        event(3, "delay", 5, round_trip="1500us"),
        event(3, "busy", threads_per_core=2),
        event(4, "kill", pick="previous"),
    )
    steps = drawn.timetable().forecast(Observed())
    pause, delay, busy, kill = (fault for step in steps for fault in step.begun)
    assert (delay.event.round_trip_s, busy.event.threads_per_core) == (0.0015, 2)
    assert delay.hosts == busy.hosts == () and kill.hosts == pause.hosts
    assert (steps[-1].at_s, steps[-1].undone) == (8, [delay])


def test_overrides_reach_groups_by_name_and_events_by_number():
    overrides = ["duration=30s", "group.storm.sessions=8", "event.0.racks=2", "cluster.link="]
    parsed = workload.parse(workload.read_document(WORKLOADS / "storm.toml", overrides))
    assert (parsed.duration_s, parsed.groups[0].sessions, parsed.events[0].targets) == (30, 8, 2)
    assert parsed.cluster.link is None
    with pytest.raises(LabError, match="no such place"):
        workload.read_document(WORKLOADS / "storm.toml", ["group.calm.sessions=8"])


def test_a_seed_draws_the_same_sessions_and_another_seed_others():
    def drawn(seed):
        return [plan.as_json() for plan in scenario(seed=seed, size=["1MiB", "9MiB"]).sessions]

    assert drawn(5) == drawn(5) != drawn(6)


def test_sessions_are_spread_evenly_over_the_hosts():
    per_host = collections.Counter(plan.first_host for plan in scenario(sessions=60).sessions)
    assert len(per_host) == 24 and set(per_host.values()) == {2, 3}


def test_sizes_follow_a_truncated_pareto():
    plans = scenario(sessions=5000, size=["16MiB", "128MiB"]).sessions
    sizes = [plan.preload_bytes / MiB for plan in plans]
    assert 16 <= min(sizes) and max(sizes) <= 128
    assert statistics.median(sizes) == pytest.approx(
        16 / ((1 + 8**-1.2) / 2) ** (1 / 1.2), rel=0.03
    )


def test_skew_and_bursts_keep_the_mean_rate():
    plans = scenario(append_rate="2MB/s", burst=8, skew=1.0, block=["1MiB", "4MiB"]).sessions
    bursts = sorted(plan.as_json()["bursts_per_s"] for plan in plans)
    assert statistics.mean(bursts) * 8 * 2.164 * MiB == pytest.approx(2e6, rel=0.001)
    assert bursts[-1] / bursts[-2] == pytest.approx(2)


def test_lives_have_the_mean_length():
    plans = scenario(sessions=1000, lifetime="10s").sessions
    assert statistics.mean(len(plan.recreated_at_s) for plan in plans) == pytest.approx(6, rel=0.05)


def test_a_trace_is_scaled_in_bytes_and_in_time(tmp_path):
    rows = "session,at_s,kept_tokens,context_tokens\n1,0,0,100\n1,40,90,120\n1,9000,0,5\n"
    (tmp_path / "t.csv").write_text(rows)
    draft = document(trace={"file": "t.csv", "bytes_per_token": 10, "speed": 20})
    del draft["group"][0]["size"]
    plan = Scenario(draft, 1, [tmp_path]).sessions[-1]
    assert (plan.preload_bytes, plan.turns) == (1000, [(2, 900, 1200)])
    with pytest.raises(LabError, match="--traces"):
        Scenario(draft, 1)


def test_a_workload_and_a_trace_may_be_saved_on_windows(tmp_path):
    path, clean = tmp_path / "saved", WORKLOADS / "storm.toml"
    path.write_text(clean.read_text(), encoding="utf-8-sig", newline="\r\n")
    assert workload.read_document(path) == workload.read_document(clean)
    rows = "Session, at_s, kept_tokens, context_tokens\n,,,\na, 1.5, 0, 100.0\n \n"
    path.write_text(rows, encoding="utf-8-sig", newline="\r\n")
    assert traces.read_trace(path) == {"a": [[1.5, 0, 100]]}


@pytest.mark.parametrize(
    ("row", "cause"),
    [("a,NaN,0,1", "at_s: 'NaN'"), ("a,0,,1", "kept_tokens: ''"), ("a,0,0,1,200", "the row has")],
)
def test_a_bad_row_of_a_trace_is_named(tmp_path, row, cause):
    (tmp_path / "t.csv").write_text(",".join(traces.COLUMNS) + "\n" + row)
    with pytest.raises(LabError, match=f"t.csv:2: {cause}"):
        traces.read_trace(tmp_path / "t.csv")


@pytest.mark.parametrize("seed", range(5))
def test_an_hours_soak_can_be_played_and_has_every_kind_of_event(seed):
    drawn = soak.scenario_of(soak.draw_workload(seed, 3600))
    steps = drawn.timetable().forecast(Observed())
    assert {fault.kind for step in steps for fault in step.begun} == set(workload.FAULTS)
    assert any(move.zombie and move.by_event for step in steps for move in step.moves)


def test_random_storms_can_be_played_and_differ_in_all_that_they_draw():
    texts = [storms.draw_workload(seed) for seed in range(40)]
    assert texts[0] == storms.draw_workload(0)
    for text in texts:
        steps = soak.scenario_of(text).timetable().forecast(Observed())
        assert any(move.by_event for step in steps for move in step.moves)
    drawn = [tomllib.loads(text) for text in texts]
    for key in ("link", "queue"):
        assert len({storm["cluster"][key] for storm in drawn}) > 15
    for key in ("block", "sessions"):
        assert len({storm["group"][1][key] for storm in drawn}) > 15
    assert 0 < sum('"busy"' in text for text in texts) < len(texts)
