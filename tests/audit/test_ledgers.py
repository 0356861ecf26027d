"""The audit's judge of commits accepts an honest record, and convicts each doctored one."""

import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from audit.ledgers import state_of
from audit.promises import Findings, judge

EMPTY = state_of([])
HONEST = {
    "too early": {"op": "see", "outcome": "not_found"},
    "empty": {"op": "see", "state": EMPTY},
    "first": {"op": "commit", "before": EMPTY, "state": "a"},
    "refused": {"op": "commit", "outcome": "unavailable", "before": "a", "state": "b"},
    "killed early": {"op": "commit", "outcome": "unfinished", "before": "a", "state": "c"},
    "sees the first": {"op": "see", "state": "a"},
    "killed late": {"op": "commit", "outcome": "unfinished", "before": "a", "state": "d"},
    "adopts it": {"op": "see", "state": "d"},
    "next": {"op": "commit", "before": "d", "state": "e"},
    "last": {"op": "see", "state": "e"},
}
DOCTORED = {
    "a part is seen": ("adopts it", {"state": "half of d"}, "torn"),
    "a refused one is seen": ("sees the first", {"state": "b"}, "failed"),
    "one is seen before it began": ("sees the first", {"state": "d"}, "not begun"),
    "an acknowledged one is undone": ("last", {"state": "d"}, "known before"),
    "one that was seen is undone": ("sees the first", {"state": "c"}, "later state lacks"),
    "the indexes are wrong": ("next", {"has_right_indexes": False}, "indexes"),
    "it is lost": ("last", {"outcome": "lost"}, "destroyed"),
    "it is gone": ("last", {"outcome": "not_found"}, "deleted"),
}


def complaints(script):
    usual = {"ledger": "l", "outcome": "ok", "has_right_indexes": True}
    calls = [usual | {"start": n, "end": n + 0.5} | call for n, call in enumerate(script.values())]
    findings = Findings()
    judge(calls, findings)
    return [complaint for complaint, _ in findings.violations["commit"]]


def test_an_honest_record_of_commits_passes():
    assert complaints(HONEST) == []


@pytest.mark.parametrize("case", DOCTORED)
def test_a_doctored_record_of_commits_is_convicted(case):
    call, change, complaint = DOCTORED[case]
    assert any(complaint in said for said in complaints(HONEST | {call: HONEST[call] | change}))
