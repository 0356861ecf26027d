"""Doctored looks: blocks in too few racks, and a log whose end is lost within the tolerance."""

import pytest
from scripted import CODE

BULK = range(10)


@pytest.mark.parametrize("failed, broken", [(3, ["lost"]), (7, [])])
def test_the_end_of_the_log_is_not_lost_within_the_tolerance(run, failed, broken):
    run.create(1)
    run.look(BULK)
    run.fault("power_off", *range(failed))
    run.resume(error="lost")
    assert run.broken() == broken


@pytest.mark.parametrize("is_still_listed", [True, False])
def test_the_end_of_the_log_is_not_lost_to_faults_that_are_older_than_its_extent(
    run, is_still_listed
):
    def note_manifest(*extents):
        layout = CODE | {"nodes": [f"n{slot}" for slot in range(14)], "racks": [*range(14)]}
        run.line("holders", session="s", extents=dict.fromkeys(extents, layout))

    run.create(1)
    run.fault("power_off", *range(7))
    run.undo("power_off", *range(7))
    run.wait(10)
    note_manifest("7")
    note_manifest(*["7"] * is_still_listed, "8")
    run.resume(error="lost")
    assert run.broken() == ["lost"]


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
