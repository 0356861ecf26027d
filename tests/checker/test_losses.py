"""Doctored ledgers: a *lost* answer passes only if faults alone had left too few fragments."""

import pytest
from arenas import Arenas
from scripted import checksum_of

BULK, CRITICAL = range(10), range(12)
WINDOW = 1
FAILURES = ["power_off", "rollback", "kill", "pause", "cut", "corrupt"]


@pytest.fixture
def arenas(run) -> Arenas:
    return Arenas(run)


@pytest.fixture
def owner(run, arenas) -> int:
    """Of one bulk block, on the first ten slots."""
    handle = run.create(1)
    arenas.store(BULK)
    return handle


def flagged(run) -> int:
    count = run.verdict()["blocks_lost_within_tolerance"]
    assert run.broken() == ["lost"] * count
    return count


def lose(run, owner, index=0) -> int:
    run.read(owner, index, error="lost_for_now")
    return flagged(run)


@pytest.mark.parametrize("kind", FAILURES)
@pytest.mark.parametrize(
    "critical, slots, failed, within",
    [(False, 10, 2, 1), (False, 10, 3, 0), (True, 11, 3, 1), (True, 11, 4, 0), (True, 12, 5, 0)],
)
def test_a_loss_is_excused_only_beyond_the_tolerance(
    run, arenas, kind, critical, slots, failed, within
):
    owner = run.create()
    run.append(owner, 1, critical=critical, index=0)
    arenas.store(range(slots))
    arenas.strike(kind, *range(failed))
    assert lose(run, owner) == within


@pytest.mark.parametrize("error", ["lost", "lost_for_now"])
def test_both_errors_are_judged(run, owner, error):
    run.fault("kill", 0, 1)
    run.read(owner, 0, error=error)
    assert flagged(run) == 1


@pytest.mark.parametrize(
    "error, kind, broken",
    [("lost", "pause", ["final"]), ("lost_for_now", "pause", []), ("lost", "rollback", [])],
)
def test_a_block_that_was_called_lost_comes_back_only_from_an_old_arena(
    run, arenas, owner, error, kind, broken
):
    arenas.strike(kind, 0, 1, 2)
    run.read(owner, 0, error=error)
    run.read(owner, 0, content=1)
    assert run.broken() == broken


def test_a_loss_is_not_excused_while_enough_fragments_are_in_reach(run, arenas, owner):
    arenas.store([13])
    run.fault("kill", 0, 1, 2)
    assert lose(run, owner) == 1


def test_a_read_is_not_excused_while_the_ledger_is_unsure_of_the_fragments(run, arenas):
    owner = run.create(1)
    since, names = run.now, [f"7/0/0/{slot}" for slot in BULK]
    read = run.begin("read", handle=owner, index=0)
    for slot, name in enumerate(names):
        run.line("arenas", since=since, node=f"n{slot}", gone=[], came={name: [checksum_of(1), 0]})
    since = run.now
    for slot, name in enumerate(names):
        run.line("arenas", since=since, node=f"n{slot}", gone=[name], came={})
    run.answer(read, error="lost")
    assert flagged(run) == 1


def test_failed_slots_that_never_held_the_block_excuse_nothing(run, owner):
    run.fault("power_off", 0, 10, 11, 12)
    assert lose(run, owner) == 1


def test_a_slow_holder_excuses_nothing(run, owner):
    run.fault("slow", 0, 1, 2)
    assert lose(run, owner) == 1


@pytest.mark.parametrize("kind", FAILURES)
@pytest.mark.parametrize("failed", [(0, 1), (0, 1, 9), (0, 1, 2)])
@pytest.mark.parametrize("filled", [True, False])
def test_a_block_that_was_trimmed_too_far_is_caught(run, arenas, owner, kind, failed, filled):
    arenas.store([12] * filled)
    arenas.free([9])
    arenas.strike(kind, *failed)
    assert lose(run, owner) == (0 if filled and failed == (0, 1, 2) else 1)


def test_a_trim_while_holders_are_silent_is_caught(run, arenas, owner):
    run.fault("pause", 0, 1)
    arenas.free([9])
    assert lose(run, owner) == 1


def test_a_holder_that_fails_as_a_surplus_is_trimmed_counts(run, arenas, owner):
    arenas.store([12])
    run.fault("pause", 0)
    arenas.free([12])
    run.fault("pause", 1, 2)
    assert lose(run, owner) == 0


@pytest.mark.parametrize("kind", ["pause", "kill", "cut", "rollback"])
@pytest.mark.parametrize("waited_s, within", [(1, 0), (10, 1)])
def test_a_holder_that_is_back_with_its_fragment_soon_stops_counting(
    run, owner, kind, waited_s, within
):
    run.fault(kind, 0, 1, 2)
    run.undo(kind, 0, 1, 2)
    run.wait(waited_s)
    assert lose(run, owner) == within


def test_silences_must_be_at_the_same_time(run, owner):
    read = run.begin("read", handle=owner, index=0)
    run.fault("pause", 0, 1)
    run.undo("pause", 0, 1)
    run.wait(10)
    run.fault("pause", 2)
    run.answer(read, error="lost")
    assert flagged(run) == 1


@pytest.mark.parametrize("before_the_answer", [True, False])
def test_a_fault_counts_only_if_it_came_before_the_answer(run, owner, before_the_answer):
    read = run.begin("read", handle=owner, index=0)
    steps = [lambda: run.answer(read, error="lost"), lambda: run.fault("kill", 0, 1, 2)]
    for step in reversed(steps) if before_the_answer else steps:
        step()
    assert flagged(run) == (not before_the_answer)


@pytest.mark.parametrize("kind", ["power_off", "rollback"])
@pytest.mark.parametrize("refilled, within", [([], 0), ([0], 1), ([12], 1)])
def test_a_destroyed_fragment_counts_until_it_is_repaired(
    run, arenas, owner, kind, refilled, within
):
    arenas.wipe(0, kind=kind)
    run.wait(600)
    arenas.store(refilled)
    run.fault("kill", 1, 2)
    assert lose(run, owner) == within


def test_damage_that_was_repaired_does_not_cover_for_a_later_trim(run, arenas, owner):
    arenas.wipe(0)
    arenas.store([12])
    run.wait(1)
    arenas.free([9])
    run.fault("kill", 1, 2)
    assert lose(run, owner) == 1


@pytest.mark.parametrize("first, within", [("power_off", 0), ("kill", 1)])
def test_a_fragment_that_a_second_fault_does_not_find_is_excused_only_if_the_first_destroyed_it(
    run, arenas, owner, first, within
):
    if first == "power_off":
        arenas.wipe(9)
    else:
        run.fault(first, 9)
        run.undo(first, 9)
        run.wait(10)
        arenas.free([9])
    run.fault(first, 7, 8, 9)
    assert lose(run, owner) == within


def test_an_overwrite_under_way_does_not_hide_that_the_block_was_repaired(run, arenas, owner):
    arenas.wipe(0, 1)
    run.begin("write", handle=owner, index=0, content=2)
    for slot in (0, 1):
        arenas.name(slot, 20 + slot)
        arenas.store([slot], on=20 + slot)
    run.fault("power_off", 2)
    assert lose(run, owner) == 1


@pytest.mark.parametrize("named, holds, within", [(1, 1, 0), (1, 0, 1), (0, 1, 1)])
def test_an_incoming_holder_counts_if_it_is_named_and_had_the_fragment(
    run, arenas, named, holds, within
):
    owner = run.create(1)
    arenas.store(range(9))
    arenas.name(9, 9, *[20] * named)
    arenas.store([9] * holds, on=20)
    run.fault("kill", 7, 8, 20)
    assert lose(run, owner) == within


def test_a_fragment_that_came_as_its_node_returned_was_not_destroyed(run, arenas, owner):
    run.fault("power_off", 0)
    arenas.free([0])
    arenas.store([0])
    run.undo("power_off", 0)
    run.wait(10)
    run.fault("kill", 1, 2)
    assert lose(run, owner) == 1


@pytest.mark.parametrize("found, rebuilt, within", [([], [], 0), ([0], [], 0), ([0], [0], 1)])
def test_a_corrupt_fragment_counts_until_it_is_rebuilt(run, arenas, owner, found, rebuilt, within):
    arenas.strike("corrupt", 0)
    run.wait(600)
    arenas.free(found)
    arenas.store(rebuilt)
    run.fault("kill", 1, 2)
    assert lose(run, owner) == within


def test_corruption_excuses_only_the_fragments_that_it_hit(run, owner):
    run.fault("corrupt", 0)
    run.line("victims", node="n0", faults=["corrupt"], fragments=["7/1/0/0"])
    run.fault("kill", 1, 2)
    assert lose(run, owner) == 1


@pytest.mark.parametrize("failed, within", [((20,), 1), ((0,), 1), ((0, 20), 0)])
def test_a_slot_that_is_being_moved_is_out_only_with_both_its_nodes(
    run, arenas, owner, failed, within
):
    arenas.name(0, 0, 20)
    arenas.store([0], on=20)
    run.fault("kill", 1, 2, *failed)
    assert lose(run, owner) == within


def test_a_fragment_on_a_retired_holder_does_not_serve(run, arenas, owner):
    arenas.name(0, 0, 20)
    arenas.store([0], on=20)
    arenas.name(0, 20)
    run.fault("kill", 1, 2, 20)
    assert lose(run, owner) == 0


def test_a_holder_that_was_retired_before_the_copy_excuses_nothing(run, arenas, owner):
    arenas.name(0, 20)
    run.fault("kill", 0, 1, 2)
    assert lose(run, owner) == 1


@pytest.mark.parametrize("wiped, within", [((0, 1, 2), 0), ((0, 1), 1)])
def test_a_silent_holder_may_be_given_up_only_if_it_could_not_bring_the_block_back(
    run, arenas, owner, wiped, within
):
    arenas.wipe(*wiped)
    run.fault("cut", 9)
    run.wait(5)
    arenas.name(9, 20)
    run.undo("cut", 9)
    run.wait(10)
    assert lose(run, owner) == within


@pytest.mark.parametrize("cut_from, within", [(["n25"], 0), (["n26"], 1)])
def test_a_cut_counts_only_for_the_clients_beyond_it(run, owner, cut_from, within):
    run.note(host="n25")
    run.fault("cut", 0, 1, 2, **{"from": cut_from})
    assert lose(run, owner) == within


def test_a_client_that_is_cut_off_may_lose_everything(run, owner):
    run.note(host="n13")
    run.fault("cut", 13)
    assert lose(run, owner) == 0
    run.read(owner, 0, error="lost")  # But not for good.
    assert flagged(run) == 1


@pytest.mark.parametrize("slots, within", [(BULK, 0), (range(1, 11), 1), ([], 1)])
def test_a_short_lived_version_is_judged_by_its_own_record_and_not_its_neighbours(
    run, arenas, owner, slots, within
):
    run.append(owner, 2, index=1)
    arenas.store(slots, content=2, record=1)
    run.append(owner, 3, index=2)
    arenas.store(BULK, content=3, record=2)
    run.fault("kill", 0, 1, 2)
    run.read(owner, 1, error="lost")
    run.delete()
    arenas.delete_session()
    assert flagged(run) == within


@pytest.mark.parametrize("acknowledged_first", [True, False])
def test_a_block_may_be_lost_until_its_overwrite_is_acknowledged(
    run, arenas, owner, acknowledged_first
):
    run.fault("power_off", 0, 1, 2)
    read = run.begin("read", handle=owner, index=0)
    write = run.begin("write", handle=owner, index=0, content=2)
    arenas.store(range(3, 13), content=2, record=1)
    answers = [lambda: run.answer(read, error="lost"), lambda: run.answer(write)]
    for answer in reversed(answers) if acknowledged_first else answers:
        answer()
    assert flagged(run) == acknowledged_first


@pytest.mark.parametrize(
    "stored, abandoned, within",
    [(range(3, 13), [], 0), ([10, 11, 12], [], 1), (range(3, 13), [3], 1)],
)
def test_an_overwrite_in_doubt_may_be_what_was_lost_if_it_was_stored_and_kept(
    run, arenas, owner, stored, abandoned, within
):
    run.write(owner, 0, 2, error="in_doubt")
    arenas.store(stored, content=2, record=1)
    arenas.free(abandoned, record=1)
    run.fault("kill", 10, 11, 12)
    assert lose(run, run.resume(blocks=1)) == within


@pytest.mark.parametrize("index, within", [(1, 0), (0, 1)])
def test_an_append_in_doubt_excuses_only_its_own_index(run, arenas, owner, index, within):
    run.append(owner, 2, error="in_doubt")
    arenas.store(range(3, 13), content=2, record=1)
    run.fault("kill", 10, 11, 12)
    assert lose(run, run.resume(blocks=2), index) == within


@pytest.mark.parametrize(
    "moved_to, failed, within",
    [(range(3, 13), (10, 11, 12), 0), (range(3, 13), (0, 1, 2), 1), (range(3, 6), (0, 1, 2), 0)],
)
def test_a_block_that_was_stored_again_is_judged_by_its_latest_finished_record(
    run, arenas, owner, moved_to, failed, within
):
    arenas.store(moved_to, record=1)
    run.fault("kill", *failed)
    assert lose(run, owner) == within


@pytest.mark.parametrize("left_the_window", [True, False])
def test_the_history_says_whether_a_block_is_critical(run, arenas, left_the_window):
    owner = run.create(1, critical_last=1)
    arenas.store(BULK)
    if left_the_window:
        run.append(owner, 2, index=1)
    run.fault("power_off", 0, 1, 2)
    assert lose(run, owner) == (not left_the_window)


@pytest.mark.parametrize(
    "promoted, left_again, within", [(0, 0, 1), (0, 1, 0), (1, 0, 1), (1, 1, 0)]
)
def test_a_truncation_makes_a_block_critical_whether_or_not_it_was_stored_anew(
    run, arenas, promoted, left_again, within
):
    owner = run.create(1, critical_last=1)
    arenas.store(BULK, tier=WINDOW)
    run.append(owner, 2, index=1)
    run.truncate(owner, 1)
    if promoted:
        arenas.store(CRITICAL, record=1, tier=WINDOW)
        arenas.free(BULK)
        arenas.free([10, 11], record=1)
    if left_again:
        run.append(owner, 3, index=1)
    run.fault("kill", 0, 1, 2)
    assert lose(run, owner) == within


@pytest.mark.parametrize("was_lost, answer", [(True, {}), (False, {"error": "in_doubt"})])
def test_a_block_that_was_lost_stays_bulk_and_so_may_one_whose_truncation_is_in_doubt(
    run, arenas, was_lost, answer
):
    owner = run.create(1, critical_last=1)
    arenas.store(BULK, tier=WINDOW)
    run.append(owner, 2, index=1)
    run.fault("kill", 0, 1, *[2] * was_lost)
    run.truncate(owner, 1, **answer)
    run.fault("kill", 2)
    assert lose(run, owner) == 0


@pytest.mark.parametrize("still_critical", [True, False])
@pytest.mark.parametrize("answer", [{"error": "in_doubt"}, {"index": 1}])
def test_a_look_settles_whether_an_append_demoted_a_block_only_if_that_is_in_doubt(
    run, arenas, still_critical, answer
):
    owner = run.create(1, critical_last=1)
    arenas.store(BULK, tier=WINDOW)
    run.append(owner, 2, **answer)
    run.fault("kill", 0, 1, 2)
    run.read(owner, 0, error="lost")
    run.observe(range(3, 10), critical=still_critical, steady=False)
    assert flagged(run) == (still_critical and "error" in answer)


@pytest.mark.parametrize("kind", ["power_off", "rollback", "kill", "pause", "cut"])
@pytest.mark.parametrize("stalled_s", [0, 60])
def test_a_fault_excuses_no_fragment_that_was_last_seen_before_it(
    run, arenas, owner, kind, stalled_s
):
    since = run.now
    run.wait(stalled_s)
    run.fault(kind, 7, 8, 9)
    run.line("arenas", since=since, node="n9", gone=["7/0/0/9"], came={})
    assert lose(run, owner) == 1


@pytest.mark.parametrize("blind", ["ledger", "catalog", None])
def test_a_repair_that_only_a_look_saw_fails_the_record(run, arenas, owner, blind):
    arenas.wipe(0)
    arenas.store([0] * (blind == "catalog"), on=20)
    run.fault("kill", 1, 2)
    run.read(owner, 0, error="lost")
    run.observe([*[0] * bool(blind), *range(3, 10)], steady=False)
    assert flagged(run) == bool(blind)


@pytest.mark.parametrize("witness", ["read", "look"])
def test_an_overwrite_in_doubt_excuses_nothing_if_it_never_took_effect(run, arenas, owner, witness):
    run.write(owner, 0, 2, error="in_doubt")
    arenas.store(range(3, 13), content=2, record=1)
    run.fault("kill", 10, 11, 12)
    owner = run.resume(blocks=1)
    assert lose(run, owner) == 0
    run.read(owner, 0, content=1) if witness == "read" else run.observe(BULK)
    assert flagged(run) == 1


def test_a_second_record_excuses_nothing_if_it_never_took_effect(run, arenas, owner):
    arenas.store(range(3, 13), record=1)
    run.fault("kill", 10, 11, 12)
    assert lose(run, owner) == 0
    run.observe(BULK)
    assert flagged(run) == 1


def test_a_look_excuses_nothing_that_the_ledger_does_not(run, arenas, owner):
    arenas.store(range(3, 13), record=1)
    run.fault("kill", 0, 1, 2)
    run.read(owner, 0, error="lost")
    run.observe(range(3, 10))
    assert flagged(run) == 1


def test_a_replaced_record_does_not_cover_for_a_trim_of_its_successor(run, arenas, owner):
    arenas.store(range(3, 13), record=1)
    run.observe(range(3, 13), record=1)
    arenas.free([10, 11, 12], record=1)
    run.fault("kill", 0, 1, 2)
    assert lose(run, owner) == 1


@pytest.mark.parametrize("gaps, failed, within", [(["7"], 10, 0), (["7"], 9, 1), ([], 10, 1)])
def test_a_header_is_lost_only_with_all_the_slots_that_must_have_had_it(run, gaps, failed, within):
    owner = run.create(1)
    run.fault("kill", *range(failed))
    run.observe([], gaps=gaps, steady=False)
    assert lose(run, owner) == within


def test_a_gap_is_not_explained_by_failures_that_are_long_over(run, arenas):
    owner = run.create(1)
    for node in BULK:
        arenas.wipe(node)
    run.observe([], gaps=["7"], steady=False)
    assert lose(run, owner) == 1


def test_a_watcher_that_starts_again_voids_what_it_had_listed(run, arenas, owner):
    run.fault("power_off", 0)
    run.line("arenas", since=0, node="n0", gone=[], came={})
    run.undo("power_off", 0)
    run.wait(10)
    run.fault("kill", 1, 2)
    assert lose(run, owner) == 0


def test_a_watcher_that_starts_again_does_not_void_an_earlier_outage(run, arenas, owner):
    run.fault("pause", 0, 1, 2)
    run.read(owner, 0, error="lost")
    run.line("arenas", since=0, node="n0", gone=[], came={})
    assert flagged(run) == 0


def test_a_watcher_that_starts_again_blames_no_earlier_fault(run, arenas):
    arenas.wipe(0)
    owner = run.create(1)
    arenas.store(BULK)
    run.line("arenas", since=0, node="n0", gone=[], came={})
    run.fault("kill", 1, 2)
    assert lose(run, owner) == 1


def test_a_loss_without_evidence_is_reported_once(run):
    owner = run.create(1)
    run.fault("power_off", 0, 1, 2, 3)
    lose(run, owner)
    assert lose(run, owner) == 1
