"""The audit's judge accepts an honest record, and convicts each doctored one of the right thing."""

import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from audit.cli import report
from audit.latency import judge_latency
from audit.promises import PROMISES, Findings, judge
from audit.record import Recorder

LOST = {"outcome": "lost", "lost": [0]}


def put(op, handle, digest, **fields):
    return {"op": op, "handle": handle, "digest": digest, "size": len(digest), **fields}


def read(handle, index, **fields):
    return {"op": "read", "handle": handle, "index": index, **fields}


def honest() -> dict[str, dict]:
    """By id, each call ending before the next starts."""
    return {
        "a": {"op": "create", "critical_last": 1},
        "first": put("append", "a", "x", index=0, batch=1),
        "second": put("append", "a", "yy", index=1, batch=1),
        "scales": {"op": "weigh", "sessions": ["s"], "between": [3, 3]},
        "overwrite": put("write", "a", "z", index=0),
        "doubtful": put("append", "a", "ddd", outcome="in_doubt", batch=2),
        "behind": put("append", "a", "eeee", outcome="in_doubt", batch=2),
        "watcher": {"op": "open", "table": [[1, False], [2, True]]},
        "b": {"op": "resume", "table": [[1, False], [2, False], [3, True]]},
        "zombie": read("a", 0, outcome="fenced"),
        "refused": put("append", "b", "f", outcome="full", batch=3),
        "refused too": put("append", "b", "g", outcome="full", batch=3),
        "glance": read("watcher", 0, digest="z"),
        "scan": {"op": "scan", "handle": "b", "blocks": [[0, "z"], [1, "yy"], [2, "ddd"]]},
        "copy": {"op": "scan", "handle": "b", "blocks": [[0, "z"], [1, "yy"]], "versions": [1, 2]},
        "disaster": {"op": "damage", "racks": 3, "end": 100},
        "loss": read("b", 0, **LOST, left_bytes=False),
        "kill": {"op": "fault"},
        "canary": {"op": "watch", "touched_later": False},
        "tally": {"op": "counters", "counters": {"net.evictions": 1}},
        "proof": {"op": "require", "promise": "connections", "counter": "net.evictions"},
        "delete": {"op": "delete"},
        "gone": {"op": "resume", "outcome": "not_found"},
        "mortal": {"op": "create", "session": "t", "ttl": 1},
        "expired": {"op": "list", "session": "t", "found": False},
        "setting": {"op": "setting", "min_idle_s": 1},
        "cached": {"op": "create", "session": "e", "evictable": True},
        "entry": put("append", "cached", "x", index=0, session="e"),
        "hit": {"op": "open", "session": "e", "table": [[1, False]]},
        "miss": read("hit", 0, session="e", outcome="not_found"),
        "too late": put("append", "cached", "y", session="e", outcome="fenced"),
    }


def broken(script: dict[str, dict]) -> set[str]:
    usual = {"session": "s", "outcome": "ok"}
    calls = [
        usual | {"id": name, "number": n, "start": n, "end": n + 0.5} | call
        for n, (name, call) in enumerate(script.items(), 1)
    ]
    for call in calls:
        if call["op"] in (
            "damage",
            "fault",
            "death",
            "weigh",
            "watch",
            "counters",
            "require",
            "setting",
        ):
            del call["session"]
    findings = Findings()
    judge(calls, findings)
    return {promise for promise, found in findings.violations.items() if found}


def test_an_honest_record_passes():
    assert broken(honest()) == set()


DOCTORED = {
    "stale bytes": ("glance", {"digest": "x"}, "exact"),
    "a block is wrongly skipped": ("copy", {"blocks": [[0, "x"], [1, "yy"]]}, "exact"),
    "a version is used twice": ("copy", {"versions": [1, 1]}, "versions"),
    "swapped blocks": ("scan", {"blocks": [[0, "yy"], [1, "z"]]}, "exact"),
    "a refused write shows": ("scan", {"blocks": [[3, "f"]]}, "exact"),
    "a block is denied": ("glance", {"outcome": "not_found"}, "exact"),
    "an append is missing": ("b", {"table": [[1, True]]}, "resume"),
    "a hole among doubts": ("b", {"table": [[1, False], [2, False], [4, True]]}, "resume"),
    "the window is bulk": ("b", {"table": [[1, False], [2, False], [3, False]]}, "resume"),
    "a deleted session resumes": ("gone", {"outcome": "ok", "table": []}, "resume"),
    "a stream ends early": ("scan", {"listed": [0, 1, 2, 3]}, "resume"),
    "an index is given twice": ("second", {"index": 0}, "order"),
    "deleted twice": ("gone", {"op": "delete", "outcome": "ok"}, "order"),
    "a hole": ("refused too", {"outcome": "ok", "index": 3}, "pipeline"),
    "a zombie reads": ("zombie", {"outcome": "ok", "digest": "z"}, "fencing"),
    "fenced by nobody": ("overwrite", {"outcome": "fenced"}, "fencing"),
    "bulk lost to two racks": ("disaster", {"racks": 2}, "tolerance"),
    "critical lost to three": ("loss", {"index": 2, "lost": [2]}, "tolerance"),
    "the end lost to three": ("loss", {"lost": []}, "tolerance"),
    "the end lost for now to three": ("loss", {"outcome": "lost_for_now", "lost": []}, "tolerance"),
    "a lost block returns": ("kill", read("b", 0, digest="z"), "final"),
    "lost for good in a power cut": ("disaster", {"is_passing": True}, "power-cut"),
    "bytes of a lost block": ("loss", {"left_bytes": True}, "lost"),
    "a quota is exceeded": ("scales", {"between": [0, 2]}, "quota"),
    "a quota bites early": ("scales", {"between": [4, 9]}, "quota"),
    "an early expiry": ("mortal", {"ttl": 5}, "ttl"),
    "an early eviction": ("setting", {"min_idle_s": 3}, "evict"),
    "an eviction despite a touch": ("hit", {"touch": True, "start": 29.7, "end": 29.9}, "evict"),
    "an eviction unasked": ("cached", {"evictable": False}, "exact"),
    "an eviction in part": ("hit", {"table": []}, "resume"),
    "an eviction shows as a loss": ("miss", LOST | {"start": 200, "end": 201}, "tolerance"),
    "an evicted session returns": (
        "too late",
        {"op": "open", "outcome": "ok", "table": [[1, False]]},
        "resume",
    ),
    "a late write to a buffer": ("canary", {"touched_later": True}, "buffers"),
    "a path that nobody took": ("tally", {"counters": {}}, "connections"),
    "a crash": ("kill", {"op": "death"}, "alive"),
}


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_record_is_caught(name):
    call, change, promise = DOCTORED[name]
    script = honest()
    script[call] |= change
    assert promise in broken(script)


@pytest.mark.parametrize(
    "deletion, afterwards, verdict",
    [
        ("ok", {"op": "create"}, set()),
        ("ok", {"op": "list", "found": False}, set()),
        ("in_doubt", {"op": "list", "found": False}, set()),
        ("in_doubt", {"op": "list", "found": True}, {"order"}),
    ],
)
def test_only_a_deletion_that_happened_excuses_a_block_not_found(deletion, afterwards, verdict):
    script = {
        "a": {"op": "create"},
        "first": put("append", "a", "x", index=0),
        "watcher": {"op": "open", "table": [[1, False]]},
        "delete": {"op": "delete", "outcome": deletion},
        "denied": read("watcher", 0, outcome="not_found"),
        "afterwards": afterwards,
        "denied again": read("watcher", 0, outcome="not_found"),
    }
    assert broken(script) == verdict


@pytest.mark.parametrize("until, is_honest", [(6.7, False), (7.7, True)])
def test_a_truncation_leaves_blocks_short_of_parity_only_while_three_racks_are_out(
    until, is_honest
):
    script = {
        "a": {"op": "create", "critical_last": 1},
        **{f"block {i}": put("append", "a", "x", index=i) for i in range(3)},
        "disaster": {"op": "damage", "racks": 3, "end": until},
        "cut": {"op": "truncate", "handle": "a", "index": 2},
        "cut again": {"op": "truncate", "handle": "a", "index": 1},
    }
    assert broken(script | {"b": {"op": "resume", "table": [[1, False]]}}) == {"resume"}
    script["b"] = {"op": "resume", "table": [[1, True]]}
    script["next"] = {"op": "damage", "racks": 3, "end": 99}
    script["read"] = {"op": "read", "handle": "b", "index": 0, "outcome": "lost", "lost": [0]}
    assert (not broken(script)) == is_honest


@pytest.mark.parametrize("end, verdict", [(2.5, {"order"}), (3.2, set())])
def test_two_deletions_both_succeed_only_if_they_race(end, verdict):
    script = {"a": {"op": "create"}, "one": {"op": "delete", "end": end}, "two": {"op": "delete"}}
    assert broken(script) == verdict


@pytest.mark.parametrize("promise", PROMISES)
def test_an_outcome_that_a_script_did_not_expect_is_caught(promise):
    script = honest()
    script["refused"]["expect"] = [promise, ["ok"]]
    assert broken(script) == {promise}


@pytest.mark.parametrize("message, verdict", [("quota used up", set()), ("too late", {"quota"})])
def test_an_error_that_does_not_give_the_expected_cause_is_caught(message, verdict):
    script = honest()
    script["refused"] |= {"expect": ["quota", ["full"], "quota"], "message": message}
    assert broken(script) == verdict


@pytest.mark.parametrize(
    "from_s, until_s, taken_s, is_kept",
    [
        (12, 14, 0.003, True),
        (12, 12.02, 0.1, True),
        (17, 17.2, 0.01, False),
        (12, 12.01, 0.5, False),
        (10, 20, 100, False),
    ],
)
def test_calls_that_a_failure_slows_too_much_are_caught(from_s, until_s, taken_s, is_kept):
    calls = [{"op": op, "start": at, "end": at + 10} for op, at in [("calm", 0), ("failure", 10)]]
    for n in range(2000):
        start = n / 100
        end = start + (taken_s if from_s <= start < until_s else 0.002)
        calls += [{"op": "paced", "kind": op, "due": start, "end": end} for op in ("read", "write")]
    findings = Findings()
    judge_latency(calls, findings)
    assert findings.checks["latency"] > 0
    assert (not findings.violations["latency"]) == is_kept


def test_a_record_that_tests_nothing_does_not_pass(tmp_path):
    (tmp_path / "scene").mkdir()
    Recorder(tmp_path / "scene", "director").note("create", session="s")
    assert (report(tmp_path, is_complete=False), report(tmp_path, is_complete=True)) == (0, 1)


@pytest.mark.parametrize(
    "after_the_cut, listed, streamed, is_honest",
    [
        ([], [1], [1], True),
        ([], [1], [], False),
        ([], [], [1], False),
        ([], [1], [0, 1], False),
        ([], [1], [1, 1], False),
        ([{"op": "demote", "handle": "a", "index": 1}], [1], [1], True),
    ],
)
def test_a_critical_stream_has_exactly_the_blocks_that_are_listed_as_critical(
    after_the_cut, listed, streamed, is_honest
):
    blocks = [[index, "xy"[index]] for index in streamed]
    calls = [
        *(put("append", "a", digest, index=index) for index, digest in enumerate("xyz")),
        put("append", "a", "w", outcome="full"),
        {"op": "truncate", "handle": "a", "index": 2},
        *after_the_cut,
        {
            "op": "scan",
            "handle": "a",
            "which": "critical_blocks",
            "blocks": blocks,
            "listed": listed,
        },
    ]
    script = {"a": {"op": "create", "critical_last": 1}}
    assert (not broken(script | {f"call {i}": call for i, call in enumerate(calls)})) == is_honest
