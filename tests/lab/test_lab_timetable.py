import collections

import pytest
from drafts import event, scenario

from lab.errors import LabError
from lab.scenario.targets import Observed

SEEDS = range(30)


def steps_of(drawn, **observed):
    return drawn.timetable().forecast(Observed(**observed))


def test_metadata_members_are_in_distinct_racks_and_zones():
    for seed in SEEDS:
        layout = scenario(seed=seed, cluster={"racks": 21, "racks_per_zone": 3}).layout
        assert len({host.zone for host in layout.member_hosts}) == 7


def test_targets_are_healthy_and_leave_the_metadata_store_its_majority():
    events = event(1, "power_off", racks=3), event(2, "cut", racks=3), event(3, "pause", nodes=4)
    for seed in SEEDS:
        faults = [step.begun[0] for step in steps_of(scenario(*events, seed=seed))]
        assert len({host for fault in faults for host in fault.hosts}) == 16
        assert sum(len(fault.members) for fault in faults) <= 3


def test_only_naming_its_members_takes_the_majority_and_a_signal_spares_their_nodes():
    (step,) = steps_of(scenario(event(1, "kill", metadata_members=5)))
    assert len(step.begun[0].members) == 5 and not step.begun[0].node_hosts
    with pytest.raises(LabError, match="majority"):
        steps_of(scenario(event(1, "kill", racks=9)))


def test_sessions_resume_as_the_power_returns_to_a_whole_site():
    off, on = steps_of(scenario(event(1, "power_off", 2, racks=12)))
    assert len(off.begun[0].members) == 7 and not off.moves
    assert on.moves and {move.wave_s for move in on.moves} == {3}


def test_adjacent_racks_are_one_zone():
    for seed in SEEDS:
        fault = event(1, "power_off", racks=3, pick="adjacent")
        (step,) = steps_of(scenario(fault, seed=seed, cluster={"racks_per_zone": 3}))
        assert len({host.zone for host in step.begun[0].hosts}) == 1


def test_the_busiest_node_and_the_leaders_rack_are_taken_as_observed():
    drawn = scenario(
        event(1, "pause", 1, nodes=1, pick="busiest"),
        event(3, "pause", racks=2, pick="metadata_leader"),
    )
    first, _, second = steps_of(drawn, leader=4, fragment_bytes={"r3n1": 9, "r5n0": 8})
    assert [host.name for host in first.begun[0].hosts] == ["r3n1"]
    assert 4 in second.begun[0].members and len(second.begun[0].hosts) == 4


def test_the_leader_is_left_to_the_event_that_asks_for_it_at_the_same_instant():
    freeze = event(1, "pause", metadata_members=1, pick="metadata_leader")
    for seed in SEEDS:
        (step,) = steps_of(scenario(event(1, "power_off", racks=3), freeze, seed=seed), leader=2)
        assert step.begun[1].members == (2,) and len(step.begun[0].members) <= 2


def test_repetitions_and_previous_hit_the_same_targets_and_the_end_undoes_them():
    flap = event(10, "kill", 15, racks=1, every="20s", times=9)
    steps = steps_of(scenario(flap, event(27, "pause", 1, racks=1, pick="previous")))
    assert [step.at_s for step in steps] == [10, 25, 27, 28, 30, 45, 50, 60]
    assert len({fault.hosts for step in steps for fault in step.begun + step.undone}) == 1


def test_a_partial_cut_parts_the_hosts_from_that_share_of_the_others():
    (step,) = steps_of(scenario(event(1, "cut", racks=1, share=0.5)))
    cut = step.begun[0]
    assert len(cut.cut_from) == 11 and not set(cut.cut_from) & set(cut.hosts)
    assert len(step.moves) == 4 and all(move.zombie for move in step.moves)


def test_resumes_are_dealt_evenly_over_healthy_hosts_and_never_to_their_own():
    events = event(5, "power_off", racks=2), event(5, "pause", nodes=1)
    for seed in SEEDS:
        (step,) = steps_of(scenario(*events, event(5, "resume", group="g", read="all"), seed=seed))
        assert len({move.session for move in step.moves}) == len(step.moves) == 48
        assert all(move.host != move.source and move.read_all for move in step.moves)
        per_host = collections.Counter(move.host for move in step.moves)
        assert not set(per_host) & {host for fault in step.begun for host in fault.hosts}
        assert len(per_host) == 19 and set(per_host.values()) == {2, 3}


def test_in_a_spread_resume_the_displaced_go_first_and_only_once():
    steps = steps_of(
        scenario(event(5, "power_off", racks=1), event(5, "resume", group="g", over="4s"))
    )
    assert sum(len(step.moves) for step in steps) == 48
    assert sum(move.source in steps[0].begun[0].hosts for move in steps[0].moves) == 4
    assert 8.5 < steps[-1].at_s < 9


def test_a_forecast_does_not_change_what_then_happens():
    timetable = scenario(
        event(1, "power_off", 2, racks=1), event(2, "resume", group="g")
    ).timetable()
    foreseen = timetable.forecast(Observed())
    assert [timetable.advance(Observed()) for _ in foreseen] == foreseen
    assert timetable.next_time_s() is None
