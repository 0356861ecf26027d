"""Doctored evidence: what the victims' arenas held tells a wrong trim from a right one."""

import pytest

SEEN = [1, *range(5, 14)]


def losses_within_tolerance(run, owner) -> int:
    run.read(owner, 0, error="lost")
    return run.verdict()["blocks_lost_within_tolerance"]


@pytest.mark.parametrize("kind", ["power_off", "rollback", "kill", "pause"])
@pytest.mark.parametrize("seen_before", [True, False])
@pytest.mark.parametrize("holding, within", [((0, 8, 11), 0), ((8, 11), 1)])
def test_a_trim_is_wrong_unless_repair_had_filled_a_lower_slot(
    run, kind, seen_before, holding, within
):
    owner = run.create(1)
    if seen_before:
        run.look(SEEN)
    run.wait(30)
    run.strike(kind, 0, 8, 11, holding=holding)
    run.look([1, 5, 6, 7, 9, 10, 12], silent=(0, 8, 11))
    assert losses_within_tolerance(run, owner) == within


@pytest.mark.parametrize("kind", ["power_off", "kill", "corrupt"])
@pytest.mark.parametrize("holding, within", [((7, 8, 9), 0), ((7, 8), 1)])
def test_a_fault_does_not_excuse_a_fragment_that_was_gone_before_it(run, kind, holding, within):
    owner = run.create(1)
    run.look(range(10))
    run.wait(30)
    run.strike(kind, 7, 8, 9, holding=holding)
    run.look(range(7))
    assert losses_within_tolerance(run, owner) == within


def test_a_fragment_that_one_fault_destroyed_is_excused_though_the_next_finds_none(run):
    owner = run.create(1)
    run.look(range(10))
    run.strike("power_off", 9, holding=[9])
    run.undo("power_off", 9)
    run.wait(10)
    run.strike("power_off", 7, 8, 9, holding=(7, 8))
    assert losses_within_tolerance(run, owner) == 0


def test_a_fault_that_is_over_and_destroyed_nothing_lends_no_listing_to_a_later_one(run):
    owner = run.create(1)
    run.look(range(10))
    run.strike("kill", 9, holding=[9])
    run.undo("kill", 9)
    run.wait(10)
    run.strike("kill", 7, 8, 9, holding=(7, 8))
    assert losses_within_tolerance(run, owner) == 1


@pytest.mark.parametrize("kind, returns", [("cut", False), ("pause", True)])
def test_a_node_that_has_run_since_its_listing_may_have_become_a_holder(run, kind, returns):
    run.strike(kind, 9, holding=())
    if returns:
        run.undo(kind, 9)
    owner = run.create(1)
    run.look(range(10))
    run.strike("kill", 7, 8, holding=(7, 8))
    assert losses_within_tolerance(run, owner) == 0


@pytest.mark.parametrize("named, holds, within", [([9], 1, 0), ([9], 0, 1), ([], 1, 1)])
def test_an_incoming_holder_counts_if_it_is_named_and_had_the_fragment(run, named, holds, within):
    owner = run.create(1)
    run.strike("kill", 7, 8, holding=(7, 8))
    run.line("faults", fault="kill", nodes=["new9"])
    run.line("victims", node="new9", faults=["kill"], fragments=["7/0/0/9"] * holds)
    run.look(range(7), silent=(7, 8), incoming=named, steady=False)
    assert losses_within_tolerance(run, owner) == within


@pytest.mark.parametrize("seen_before", [True, False])
def test_a_fragment_that_only_a_listing_shows_excuses_nothing_while_enough_are_left(
    run, seen_before
):
    owner = run.create(1)
    if seen_before:
        run.look(SEEN)
    run.wait(30)
    run.strike("kill", 0, 8, 11, holding=(0, 8, 11))
    run.look([1, 5, 6, 7, 9, 10, 12, 13], silent=(0, 8, 11))
    assert losses_within_tolerance(run, owner) == 1


def test_the_death_of_an_incoming_holder_excuses_nothing_while_the_old_one_serves(run):
    owner = run.create(1)
    run.look(range(10), incoming=[9])
    run.strike("kill", 7, 8, holding=(7, 8))
    run.line("faults", fault="kill", nodes=["new9"])
    run.line("victims", node="new9", faults=["kill"], fragments=["7/0/0/9"])
    run.look([*range(7), 9], silent=(7, 8), incoming=[9])
    assert losses_within_tolerance(run, owner) == 1
