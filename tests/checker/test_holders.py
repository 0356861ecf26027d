"""Doctored evidence: losses within the tolerance, and blocks in too few racks."""

import pytest

BULK, CRITICAL = range(10), range(12)


def lose(run, owner) -> int:
    run.read(owner, 0, error="lost")
    return run.verdict()["blocks_lost_within_tolerance"]


def without(slots, *failed):
    return [slot for slot in slots if slot not in failed]


@pytest.mark.parametrize("seen_before", [True, False])
@pytest.mark.parametrize(
    "critical, failed, within",
    [(False, (0, 5), 1), (False, (0, 5, 9), 0), (True, (0, 5, 11), 1), (True, (0, 5, 9, 11), 0)],
)
def test_a_loss_is_excused_only_beyond_the_tolerance(run, seen_before, critical, failed, within):
    slots = CRITICAL if critical else BULK
    owner = run.create()
    run.append(owner, 1, critical=critical, index=0)
    if seen_before:
        run.look(slots, critical)
    run.fault("power_off", *failed)
    run.look(without(slots, *failed), critical, silent=failed)
    assert lose(run, owner) == within
    assert run.broken() == ["lost"] * within


@pytest.mark.parametrize("seen_before", [True, False])
def test_failed_slots_that_never_held_the_block_excuse_nothing(run, seen_before):
    owner = run.create(1)
    if seen_before:
        run.look(BULK)
    run.fault("power_off", 0, 10, 11, 12)
    run.look(without(BULK, 0), silent=(0, 10, 11, 12))
    assert lose(run, owner) == 1


@pytest.mark.parametrize("kind, within", [("slow", 1), ("pause", 0), ("cut", 0), ("corrupt", 0)])
def test_only_a_slow_holder_excuses_nothing(run, kind, within):
    owner = run.create(1)
    run.look(BULK)
    run.fault(kind, 0, 1, 2)
    assert lose(run, owner) == within


@pytest.mark.parametrize("kind, within", [("pause", 1), ("kill", 1), ("power_off", 0)])
def test_a_fault_that_is_over_counts_only_if_it_destroyed_memory(run, kind, within):
    owner = run.create(1)
    run.look(BULK)
    run.fault(kind, 0, 1, 2)
    run.undo(kind, 0, 1, 2)
    run.wait(10)
    assert lose(run, owner) == within


@pytest.mark.parametrize("repaired, within", [(True, 1), (False, 0)])
def test_failures_count_from_when_the_block_was_last_whole(run, repaired, within):
    owner = run.create(1)
    run.look(BULK)
    run.fault("power_off", 0, 1)
    run.look(BULK if repaired else without(BULK, 0, 1), moved=(0, 1))
    run.fault("power_off", 2)
    assert lose(run, owner) == within


def test_a_block_that_left_the_window_is_judged_as_bulk(run):
    owner = run.create(1, critical_last=1)
    run.look(CRITICAL, critical=True)
    run.append(owner, 2, index=1)
    run.fault("power_off", 0, 1, 2)
    assert lose(run, owner) == 0


def test_a_block_in_the_window_is_judged_as_critical_whatever_the_nodes_say(run):
    owner = run.create(1, critical_last=1)
    run.look(BULK)
    run.fault("power_off", 0, 1, 2)
    assert lose(run, owner) == 1


def test_a_loss_without_evidence_is_reported_once(run):
    owner = run.create(1)
    run.fault("power_off", 0, 1, 2, 3)
    lose(run, owner)
    assert lose(run, owner) == 1


def test_a_client_that_is_cut_off_may_lose_everything(run):
    run.note(host="n13")
    owner = run.create(1)
    run.look(BULK)
    run.fault("cut", 13)
    assert lose(run, owner) == 0


@pytest.mark.parametrize("failed, broken", [(3, ["lost"]), (7, [])])
def test_the_end_of_the_log_is_not_lost_within_the_tolerance(run, failed, broken):
    run.create(1)
    run.look(BULK)
    run.fault("power_off", *range(failed))
    run.resume(error="lost")
    assert run.broken() == broken


@pytest.mark.parametrize(
    "critical, held, broken",
    [(False, 10, []), (False, 9, ["placement"]), (True, 11, []), (True, 10, ["placement"])],
)
def test_a_block_sits_in_the_promised_number_of_racks(run, critical, held, broken):
    run.create(1)
    run.look(range(held), critical)
    assert run.broken() == broken


def test_a_fault_explains_only_its_own_missing_fragment(run):
    run.create(1)
    run.fault("power_off", 9)
    run.look(range(9))
    assert run.broken() == []
    run.look(range(8))
    assert run.broken() == ["placement"]


def test_two_slots_in_one_rack_are_caught(run):
    run.create(1)
    run.look(BULK, racks=[*range(13), 12])
    assert run.broken() == ["placement"]


def test_the_last_inspection_at_the_end_gives_the_degraded_blocks(run):
    run.create(1)
    run.fault("power_off", 7, 8, 9)
    assert run.verdict()["blocks_degraded_at_end"] is None
    for inspection, (held, degraded) in enumerate([(9, 1), (7, 0), (8, 1), (10, 0)]):
        run.look(range(held), inspection=inspection)
        run.line("holders", inspected=inspection, when="end")
        assert run.verdict()["blocks_degraded_at_end"] == degraded


@pytest.mark.parametrize("failed, within", [((8, 11, 13), 0), ((0, 8, 11), 1)])
def test_a_block_is_judged_by_the_holders_that_it_had_and_not_by_later_ones(run, failed, within):
    slots = [2, 3, 4, 6, 8, 9, 10, 11, 12, 13]
    owner = run.create(1)
    run.look(slots)
    run.fault("pause", *failed)
    run.look(without(slots, *failed), silent=failed)
    run.read(owner, 0, error="lost")
    for _ in range(2):
        run.read(owner, 0, error="unavailable")  # Time passes.
    run.look([0, *without(slots, 11, 13)], silent=(11, 13))
    assert run.verdict()["blocks_lost_within_tolerance"] == within


@pytest.mark.parametrize("failed, within", [((0, 6, 10), 0), ((0, 1, 10), 1)])
def test_a_look_after_a_holder_has_returned_does_not_add_holders(run, failed, within):
    owner = run.create(1)
    run.look([0, *range(2, 11)])
    run.wait(20)
    run.fault("power_off", *failed[:2])
    run.fault("pause", failed[2])
    run.read(owner, 0, error="lost")
    run.undo("pause", failed[2])
    run.look(without(range(11), *failed[:2]), silent=failed[:2])
    assert run.verdict()["blocks_lost_within_tolerance"] == within


@pytest.mark.parametrize(
    "failed, acknowledged_first, within",
    [((0, 1, 2), False, 0), ((0, 1), False, 1), ((0, 1, 2), True, 1)],
)
def test_a_block_may_be_lost_until_its_overwrite_is_acknowledged(
    run, failed, acknowledged_first, within
):
    owner = run.create(1)
    run.look(BULK)
    run.wait(10)
    run.fault("power_off", *failed)
    read = run.begin("read", handle=owner, index=0)
    write = run.begin("write", handle=owner, index=0, content=2)
    answers = [lambda: run.answer(read, error="lost"), lambda: run.answer(write)]
    for answer in reversed(answers) if acknowledged_first else answers:
        answer()
    newer = {"extent": "7", "record": 1, "critical": False, "held": [*range(3, 13)], "freed": []}
    run.look([], silent=failed, blocks=[newer])
    assert run.verdict()["blocks_lost_within_tolerance"] == within


def test_an_overwrite_under_way_does_not_hide_that_the_block_was_repaired(run):
    owner = run.create(1)
    run.look(BULK)
    run.fault("power_off", 0, 1)
    write = run.begin("write", handle=owner, index=0, content=2)
    run.wait(10)
    run.look(BULK, moved=(0, 1))
    run.wait(10)
    run.fault("power_off", 2)
    run.read(owner, 0, error="lost")
    run.answer(write)
    assert run.verdict()["blocks_lost_within_tolerance"] == 1
