"""Doctored records: a *lost* resume is judged by the extents that it can have been looking at."""

import pytest
from arenas import Arenas
from scripted import CODE

# Three extents with no node in common. The session begins in the first.
A, B, C = (7, range(14)), (8, range(14, 28)), (9, range(28, 43))
RIGHT, WRONG = [], ["lost"]


@pytest.fixture
def arenas(run) -> Arenas:
    return Arenas(run)


@pytest.fixture(autouse=True)
def owner(run, arenas) -> int:
    handle = run.create(1)
    arenas.store(range(10))
    return handle


def fail(run, extent, count: int, kind="pause") -> None:
    run.fault(kind, *extent[1][:count])


def look_at(run, *listed, unlisted=()) -> None:
    extents = {
        str(extent): CODE
        | {"nodes": [f"n{node}" for node in nodes], "racks": [*nodes], "silent": []}
        | {"unlisted": (extent, nodes) in unlisted}
        for extent, nodes in (*listed, *unlisted)
    }
    run.observe([], extents=extents, blocks=[], steady=False)


@pytest.mark.parametrize("kind", ["resume", "open"])
@pytest.mark.parametrize("failed, verdict", [(0, WRONG), (3, WRONG), (4, RIGHT), (7, RIGHT)])
def test_the_end_of_the_log_is_not_lost_within_the_tolerance(run, kind, failed, verdict):
    fail(run, A, failed, "power_off")
    getattr(run, kind)(error="lost")
    assert run.broken() == verdict


@pytest.mark.parametrize("kind", ["append", "write", "truncate", "delete"])
@pytest.mark.parametrize("failed, verdict", [(3, WRONG), (7, RIGHT)])
def test_a_write_or_a_deletion_is_judged_like_a_resume(run, owner, kind, failed, verdict):
    fail(run, A, failed, "power_off")
    arguments = {"append": (owner, 2), "write": (owner, 0, 2), "truncate": (owner, 0), "delete": ()}
    getattr(run, kind)(*arguments[kind], error="lost")
    assert run.broken() == verdict


@pytest.mark.parametrize("frozen, verdict", [(A, RIGHT), (B, WRONG)])
def test_a_roll_after_the_answer_neither_accuses_nor_excuses(run, arenas, frozen, verdict):
    look_at(run, A)
    run.wait(10)
    fail(run, frozen, 8)
    run.resume(error="lost")
    arenas.publish(A, B)
    look_at(run, A, B)
    assert run.broken() == verdict


@pytest.mark.parametrize("frozen, verdict", [(A, WRONG), (B, RIGHT)])
def test_a_roll_before_the_call_counts_although_no_look_saw_it(run, arenas, frozen, verdict):
    look_at(run, A)
    arenas.publish(A, B)
    fail(run, frozen, 8)
    run.resume(error="lost")
    assert run.broken() == verdict


def test_a_roll_that_only_a_look_saw_counts_too(run):
    look_at(run, A, B)
    fail(run, A, 8)
    run.resume(error="lost")
    assert run.broken() == WRONG


@pytest.mark.parametrize("frozen, verdict", [(A, WRONG), (B, RIGHT)])
def test_a_call_must_follow_a_roll_that_etcd_showed_before_the_answer(run, arenas, frozen, verdict):
    fail(run, frozen, 8)
    resume = run.begin("resume", session="s")
    arenas.publish(A, B)
    run.answer(resume, error="lost")
    assert run.broken() == verdict


def test_failures_in_two_extents_are_not_added_up(run, arenas):
    arenas.publish(A, reserved=[B, C])
    arenas.store_in(*B)
    fail(run, A, 3)
    fail(run, B, 3)
    run.resume(error="lost")
    arenas.publish(A, B)
    assert run.broken() == WRONG


def test_failures_after_the_answer_excuse_nothing(run):
    run.resume(error="lost")
    fail(run, A, 14)
    assert run.broken() == WRONG


@pytest.mark.parametrize("is_still_listed", [True, False])
def test_the_end_of_the_log_is_not_lost_to_faults_that_are_older_than_its_extent(
    run, arenas, is_still_listed
):
    arenas.wipe(*range(7))
    later = (8, A[1])
    arenas.publish(A, later) if is_still_listed else arenas.publish(later, first_position=1)
    run.resume(error="lost")
    assert run.broken() == WRONG


def test_memory_that_was_lost_while_the_extent_was_open_counts_for_good(run, arenas):
    arenas.wipe(*range(7))
    run.resume(error="lost")
    assert run.broken() == RIGHT


def test_nodes_that_repair_gave_the_slots_later_excuse_nothing(run, arenas):
    fail(run, B, 7)
    run.resume(error="lost")
    arenas.publish((7, B[1]), C)
    assert run.broken() == WRONG


@pytest.mark.parametrize("frozen, verdict", [(A, WRONG), (B, WRONG), (C, RIGHT)])
def test_a_name_that_was_created_again_is_judged_by_its_new_session(run, arenas, frozen, verdict):
    arenas.publish(A, B)
    run.delete()
    arenas.delete_session()
    run.create()
    arenas.publish(C)
    fail(run, frozen, 8)
    run.resume(error="lost")
    assert run.broken() == verdict


def test_an_answer_about_a_session_that_the_catalog_never_showed_is_reported(run):
    (run.folder / "catalog.jsonl").unlink()
    fail(run, A, 14)
    run.resume(error="lost")
    assert run.broken() == WRONG


@pytest.mark.parametrize("is_ever_listed", [True, False])
@pytest.mark.parametrize(
    "in_a, in_b, verdict", [(0, 4, RIGHT), (0, 3, WRONG), (7, 0, RIGHT), (6, 0, WRONG)]
)
def test_an_extent_is_open_from_its_first_fragment_although_etcd_hears_of_it_later(
    run, arenas, is_ever_listed, in_a, in_b, verdict
):
    arenas.publish(A, reserved=[B, C])
    arenas.store_in(*B)
    fail(run, A, in_a)
    fail(run, B, in_b)
    run.resume(error="lost")
    if is_ever_listed:
        arenas.publish(A, B)
    assert run.broken() == verdict


def test_an_empty_extent_is_open_once_a_look_has_found_it_in_a_closed_mark(run, arenas):
    arenas.publish(A, reserved=[B])
    look_at(run, A, unlisted=[B])
    fail(run, B, 7)
    run.resume(error="lost")
    assert run.broken() == RIGHT


def test_a_successor_that_was_only_reserved_at_the_answer_excuses_nothing(run, arenas):
    arenas.publish(A, reserved=[B])
    fail(run, B, 14)
    run.resume(error="lost")
    arenas.store_in(*B)
    look_at(run, A, unlisted=[B])
    assert run.broken() == WRONG


@pytest.mark.parametrize("is_ever_listed", [True, False])
@pytest.mark.parametrize("failed, verdict", [(2, WRONG), (3, RIGHT)])
def test_a_block_in_an_unlisted_extent_is_judged_as_any_other(
    run, arenas, owner, is_ever_listed, failed, verdict
):
    run.append(owner, 2, index=1)
    arenas.publish(A, reserved=[B, C])
    arenas.store_in(*B)
    fail(run, B, failed)
    run.read(owner, 1, error="lost")
    if is_ever_listed:
        arenas.publish(A, B)
    assert run.broken() == verdict
