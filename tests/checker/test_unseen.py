"""Doctored evidence: a verdict is judged by the record that it was about, even if no look saw that."""

import pytest
from scripted import CODE

BULK = range(10)


def look(run, *blocks, extents="7", lasting_s=0, new_at=()) -> None:
    """Each block is (extent, record, held). Extent 8 is not on the nodes that the tests fail."""
    layouts = {
        name: CODE
        | {
            "nodes": [f"n{s}" if name != "8" and s not in new_at else f"new{s}" for s in range(14)],
            "racks": [f"r{slot}" for slot in range(14)],
            "silent": [],
        }
        for name in extents
    }
    same = {"ballot": "0", "critical": False, "freed": []}
    shown = [same | {"extent": e, "record": r, "held": list(held)} for e, r, held in blocks]
    keys = {"extents": layouts, "blocks": shown, "gaps": [], "steady": False}
    run.line("holders", session="s", until=run.now + 1_000_001 + lasting_s * 10**9, **keys)


def strike(run, kind: str, records_by_slot: dict) -> None:
    run.fault(kind, *records_by_slot)
    for slot, records in records_by_slot.items():
        fragments = [f"7/{record}/0/{slot}" for record in records]
        run.line("victims", node=f"n{slot}", faults=[kind], fragments=fragments)


def losses(run) -> int:
    return run.verdict()["blocks_lost_within_tolerance"]


@pytest.mark.parametrize("kind", ["cut", "power_off"])
@pytest.mark.parametrize("by_truncation", [False, True])
@pytest.mark.parametrize("overlaps_the_read", [False, True])
@pytest.mark.parametrize("third_holds, within", [([0, 1], 0), ([0], 1)])
def test_a_look_that_shows_the_successor_does_not_judge_the_old_version(
    run, kind, by_truncation, overlaps_the_read, third_holds, within
):
    owner = run.create(1, 2)
    strike(run, kind, {1: [0, 1], 8: [0, 1], 10: third_holds})
    read = run.begin("read", handle=owner, index=1)
    if not overlaps_the_read:
        run.answer(read, error="lost")
        look(run, ("7", 0, [0, *range(2, 8)]), ("8", 0, BULK), extents="78", lasting_s=3)
    if by_truncation:
        calls = [run.begin("truncate", handle=owner, blocks=1)]
        calls.append(run.begin("append", handle=owner, content=3))
    else:
        calls = [run.begin("write", handle=owner, index=1, content=3)]
    if overlaps_the_read:
        run.answer(read, error="lost")
    for call in calls:
        run.answer(call, index=1)
    look(run, ("7", 0, [0, *range(2, 8)]), ("8", 0, BULK), extents="78")
    assert losses(run) == within


def test_a_slow_look_that_shows_the_old_version_whole_still_counts(run):
    owner = run.create(1, 2)
    run.write(owner, 0, 3)
    run.append(owner, 4, index=2)
    strike(run, "kill", {slot: [0, 2] for slot in (0, 1, 2)})
    run.read(owner, 0, error="lost")
    look(run, ("7", 2, range(3, 13)), ("7", 1, range(3, 13)), ("7", 3, range(3, 13)), lasting_s=3)
    run.write(owner, 0, 5)
    assert losses(run) == 1


@pytest.mark.parametrize("third_holds, within", [([1, 2, 3], 0), ([2, 3], 1), ([3], 1)])
def test_an_unseen_version_lies_between_its_neighbours_and_not_in_a_later_extent(
    run, third_holds, within
):
    owner = run.create(1, 2, 3, 4)
    strike(run, "cut", {2: [1, 2, 3], 6: [1, 2, 3], 7: third_holds})
    run.read(owner, 1, error="lost")
    run.write(owner, 1, 5)
    run.write(owner, 3, 6)
    look(run, ("7", 0, BULK), ("8", 0, BULK), ("7", 2, BULK), ("8", 1, BULK), extents="78")
    assert losses(run) == within


def test_an_unseen_version_in_a_healthy_extent_is_not_excused_by_an_earlier_one(run):
    owner = run.create(1, 2, 3)
    strike(run, "kill", {slot: [0, 1] for slot in (0, 1, 2)})
    run.read(owner, 2, error="lost")
    run.truncate(owner, 1)
    look(run, ("7", 0, range(3, 10)), extents="78")
    assert losses(run) == 1


@pytest.mark.parametrize("third_holds, within", [([1, 2], 0), ([2], 1)])
def test_an_unseen_version_is_excused_only_if_every_record_that_fits_is(run, third_holds, within):
    owner = run.create(1, 2, 3)
    strike(run, "kill", {0: [1, 2], 1: [1, 2], 2: third_holds})
    run.read(owner, 1, error="lost")
    run.truncate(owner, 1)
    look(run, ("7", 0, range(3, 13)))
    assert losses(run) == within


@pytest.mark.parametrize("third_holds, within", [([4], 0), ([], 1)])
def test_a_version_that_a_truncation_brought_back_into_the_window_has_a_later_record(
    run, third_holds, within
):
    owner = run.create(1, 2, 3, critical_last=1)
    run.write(owner, 0, 4)
    run.truncate(owner, 2)
    strike(run, "kill", {0: [4], 1: [4], 2: third_holds})
    run.read(owner, 1, error="lost")
    run.write(owner, 1, 5)
    look(run, ("7", 3, range(3, 13)), ("8", 0, BULK), extents="78")
    assert losses(run) == within


@pytest.mark.parametrize("waited_s, within", [(30, 0), (90, 1)])
def test_old_damage_does_not_excuse_an_unseen_version(run, waited_s, within):
    look(run)
    owner = run.create(1)
    strike(run, "power_off", {0: [0]})
    run.undo("power_off", 0)
    run.wait(waited_s)
    strike(run, "kill", {1: [0], 2: [0]})
    run.read(owner, 0, error="lost")
    assert losses(run) == within


@pytest.mark.parametrize(
    "spare_holds, new_at, held_later, within",
    [([0], [11], [], 0), ([], [11], [], 1), ([0], [11], [11], 1), ([0], [], [], 1)],
)
def test_a_slot_that_was_handed_over_empty_makes_room_for_a_holder_that_a_listing_shows(
    run, spare_holds, new_at, held_later, within
):
    left = [0, 2, 3, 4, 5, 7, 8]
    owner = run.create(1)
    look(run, ("7", 0, [*left, 6, 9, 11]))
    run.wait(60)
    strike(run, "cut", {6: [0], 9: [0], 12: spare_holds})
    run.read(owner, 0, error="lost")
    look(run, ("7", 0, left + held_later), new_at=new_at)
    assert losses(run) == within


@pytest.mark.parametrize("repaired, within", [([], 0), ([0], 1), ([10], 1)])
def test_recent_damage_does_not_excuse_an_unseen_version_once_its_neighbour_is_seen_repaired(
    run, repaired, within
):
    look(run)
    owner = run.create(1, 2)
    strike(run, "power_off", {0: [0, 1]})
    run.undo("power_off", 0)
    run.wait(30)
    strike(run, "kill", {1: [0, 1], 2: [0, 1]})
    run.read(owner, 1, error="lost")
    run.truncate(owner, 1)
    look(run, ("7", 0, [*repaired, *range(3, 10)]))
    assert losses(run) == within


@pytest.mark.parametrize("third_holds, within", [([0, 1], 0), ([0], 1)])
def test_a_record_that_fits_and_was_spared_outweighs_one_that_was_struck_in_another_extent(
    run, third_holds, within
):
    owner = run.create(1, 2)
    run.fault("kill", 0, 1, 2)
    for slot, records in enumerate([[0, 1], [0, 1], third_holds]):
        fragments = [f"7/{record}/0/{slot}" for record in records] + [f"9/0/0/{slot}"]
        run.line("victims", node=f"n{slot}", faults=["kill"], fragments=fragments)
    run.read(owner, 1, error="lost")
    run.truncate(owner, 1)
    look(run, ("7", 0, range(3, 10)), extents="79")
    assert losses(run) == within
