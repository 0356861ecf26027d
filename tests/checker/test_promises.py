"""Doctored histories. Each is honest up to a point, and then breaks one promise."""

import pytest

from lab.check import BadHistory


@pytest.mark.parametrize("content", [0, 2, 99], ids=["garbled", "another block", "foreign"])
def test_bytes_that_were_not_written_to_the_block_are_caught(run, content):
    owner = run.create(1, 2)
    run.read(owner, 0, content=1)
    assert run.broken() == []
    run.read(owner, 0, content=content)
    assert run.broken() == ["exact"]


def test_bytes_from_a_write_not_yet_called_are_caught(run):
    owner = run.create(1)
    run.read(owner, 0, content=2)
    run.write(owner, 0, 2)
    assert run.broken() == ["exact"]


def test_old_bytes_are_allowed_only_until_the_overwrite_is_acknowledged(run):
    owner = run.create(1)
    write = run.begin("write", handle=owner, index=0, content=2)
    run.read(owner, 0, content=1)
    run.answer(write)
    assert run.broken() == []
    run.read(owner, 0, content=1)
    assert run.broken() == ["latest"]


def test_an_owner_may_not_read_older_bytes_than_a_read_only_handle_saw(run):
    owner = run.create(1)
    reader = run.open(blocks=1)
    run.begin("write", handle=owner, index=0, content=2)
    run.read(reader, 0, content=2)
    assert run.broken() == []
    run.read(owner, 0, content=1)
    assert run.broken() == ["latest"]


def test_a_truncated_block_that_comes_back_is_caught(run):
    owner = run.create(1, 2)
    run.truncate(owner, 1)
    run.read(owner, 1, error="invalid")
    assert run.broken() == []
    run.read(owner, 1, content=2)
    assert run.broken() == ["latest"]


@pytest.mark.parametrize("error", ["not_found", "invalid"])
def test_a_block_that_is_said_not_to_exist_is_caught(run, error):
    run.read(run.create(1), 0, error=error)
    assert run.broken() == ["order"]


@pytest.mark.parametrize("call", ["resume", "open"])
@pytest.mark.parametrize("blocks, broken", [(1, ["order"]), (2, []), (3, []), (4, ["order"])])
def test_a_new_handle_sees_every_acknowledged_append_and_no_invented_one(run, call, blocks, broken):
    run.begin("append", handle=run.create(1, 2), content=3)
    getattr(run, call)(blocks=blocks)
    assert run.broken() == broken


def test_pipelined_appends_that_swap_places_are_caught(run):
    owner = run.create()
    first, second = (run.begin("append", handle=owner, content=content) for content in (1, 2))
    run.answer(first, index=1)
    run.answer(second, index=0)
    assert "order" in run.broken()


def test_a_hole_among_appends_in_doubt_is_caught(run):
    owner = run.create(1)
    run.begin("append", handle=owner, content=2)
    run.begin("append", handle=owner, content=3)
    run.read(run.resume(blocks=2), 1, content=3)
    assert run.broken() == ["order"]


@pytest.mark.parametrize("error", ["unavailable", "fenced", "full", "invalid"])
def test_a_write_that_failed_definitely_never_appears(run, error):
    run.write(run.create(1), 0, 2, error=error)
    run.read(run.resume(blocks=1), 0, content=2)
    assert "failed_write" in run.broken()


def test_a_write_in_doubt_may_appear_late_but_not_after_a_later_one(run):
    owner = run.create(1)
    run.write(owner, 0, 2, error="in_doubt")
    run.read(owner, 0, content=1)
    run.read(owner, 0, content=2)
    run.write(owner, 0, 3)
    assert run.broken() == []
    run.read(owner, 0, content=2)
    assert run.broken() == ["latest"]


def test_a_write_in_doubt_is_settled_by_the_resume(run):
    run.write(run.create(1), 0, 2, error="in_doubt")
    owner = run.resume(blocks=1)
    run.read(owner, 0, content=1)
    assert run.broken() == []
    run.read(owner, 0, content=2)
    assert run.broken() == ["latest"]


@pytest.mark.parametrize("deposed_by", ["resume", "delete"])
def test_a_deposed_owner_that_reads_is_caught(run, deposed_by):
    old = run.create(1)
    overlapping = run.begin("read", handle=old, index=0)
    getattr(run, deposed_by)()
    run.answer(overlapping, content=1)
    assert run.broken() == []
    run.read(old, 0, content=1)
    assert run.broken() == ["fenced"]


def test_a_deposed_owners_write_is_caught_even_if_it_was_never_acknowledged(run):
    old = run.create(1)
    new = run.resume(blocks=1)
    run.write(old, 0, 2, error="in_doubt")
    assert run.broken() == []
    run.read(new, 0, content=2)
    assert run.broken() == ["fenced"]


def test_of_two_racing_resumers_either_may_win_but_not_both(run):
    run.create(1)
    first, second = (run.begin("resume", session="s") for _ in range(2))
    run.answer(first, blocks=1)
    run.answer(second, blocks=1)
    run.append(first, 2, index=1)
    assert run.broken() == []
    run.read(second, 0, content=1)
    assert "fenced" in run.broken()


def test_an_owner_fenced_by_nobody_is_caught(run):
    owner = run.create(1)
    run.open(blocks=1)
    run.read(owner, 0, error="fenced")
    assert run.broken() == ["fenced"]


def test_a_fenced_owner_that_comes_back_is_caught(run):
    owner = run.create(1)
    run.resume(error="unavailable")
    run.read(owner, 0, error="fenced")
    assert run.broken() == []
    run.read(owner, 0, content=1)
    assert run.broken() == ["fenced"]


def test_a_name_created_again_starts_empty(run):
    run.create(1)
    run.delete()
    run.resume(error="not_found")
    owner = run.create(2)
    assert run.broken() == []
    run.read(owner, 0, content=1)
    assert run.broken() == ["latest"]


def test_a_session_that_vanishes_is_caught(run):
    run.create(1)
    run.resume(error="not_found")
    assert run.broken() == ["existence"]


def test_a_session_created_twice_is_caught(run):
    run.create(1)
    run.create()
    assert run.broken() == ["existence"]


def test_a_deleted_session_that_returns_is_caught(run):
    run.create(1)
    run.delete()
    run.resume(blocks=1)
    assert run.broken() == ["existence"]


def test_a_create_in_doubt_may_have_happened(run):
    run.create(1)
    run.delete()
    run.answer(run.begin("create", session="s"), error="unavailable")
    run.append(run.resume(blocks=0), 2, index=0)
    assert run.broken() == []


@pytest.mark.parametrize(
    "streams, broken",
    [
        ({"all": {0: 1, 1: 2, 2: 3}}, []),
        ({"all": {0: 1, 1: 2}}, ["stream"]),
        ({"all": {0: 1, 2: 3, 1: 2}}, ["stream"]),
        ({"all": {0: 1, 1: 0, 2: 3}}, ["exact"]),
        ({"critical": {0: 1, 2: 3}, "bulk": {1: 2}}, []),
        ({"critical": {0: 1}}, ["stream"]),
        ({"critical": {0: 1, 2: 3}, "bulk": {}}, ["stream"]),
    ],
)
def test_a_stream_gives_all_its_blocks_in_order(run, streams, broken):
    run.create(1, 2, 3, critical_first=1, critical_last=1)
    owner = run.resume(blocks=3)
    for which, blocks in streams.items():
        run.stream(owner, which, blocks)
    assert run.broken() == broken


@pytest.mark.parametrize("skew_ms, broken", [(1, ["latest"]), (50, [])])
def test_across_machines_only_what_is_earlier_despite_the_skew_counts(run, skew_ms, broken):
    run.write(run.create(1), 0, 2)
    run.file = "elsewhere"
    run.note(clock="other", offset_ns=-(10**9), skew_ns=skew_ms * 10**6)
    run.wait(1)
    run.read(run.open(blocks=1), 0, content=1)
    assert run.broken() == broken


@pytest.mark.parametrize("tail", [b'{"t": 99000000, "id', b"\0" * 4096])
def test_what_a_killed_client_leaves_at_the_end_is_ignored(run, tail):
    run.create(1)
    with (run.folder / "history/client.jsonl").open("ab") as file:
        file.write(tail)
    assert run.verdict()["operations"] == 2


def test_a_run_with_no_history_does_not_pass(run):
    with pytest.raises(BadHistory, match="no history"):
        run.verdict()


def test_a_read_that_does_not_say_what_it_got_does_not_pass(run):
    run.read(run.create(1), 0)
    with pytest.raises(BadHistory, match="content"):
        run.verdict()
