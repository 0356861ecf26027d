"""The audit's judge of replacements accepts an honest record, and convicts each doctored one."""

import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from audit.promises import Findings, judge

OLD, NEW, REFUSED, CUT = ({"edition": label, "digests": [label, "x"]} for label in "abcd")
HONEST = {
    "too early": {"op": "look", "outcome": "not_found"},
    "first": {"op": "publish", **OLD},
    "sees the first": {"op": "look", **OLD},
    "refused": {"op": "publish", "outcome": "unavailable", **REFUSED},
    "cut": {"op": "publish", "outcome": "invalid", "is_cut": True, **CUT},
    "second": {"op": "publish", "outcome": "in_doubt", **NEW},
    "overtaken": {"op": "look", "outcome": "not_found", "opened": 6.2},
    "sees the second": {"op": "look", **NEW},
    "old owner": {"op": "rewrite", "outcome": "fenced", "edition": "a"},
    "last": {"op": "look", **NEW},
}
DOCTORED = {
    "a draft is seen": ("sees the first", NEW, "nobody had published it"),
    "a refused one is seen": ("last", REFUSED, "nobody had published it"),
    "a part is seen": ("last", {"digests": ["b"]}, "not whole"),
    "a short file is taken": ("cut", {"outcome": "ok"}, "cut short"),
    "the name is free": ("last", {"outcome": "not_found"}, "free"),
    "the old one returns": ("last", OLD, "in turns"),
    "the old owner writes": ("old owner", {"outcome": "ok"}, "in turns"),
    "it is lost": ("last", {"outcome": "lost"}, "destroyed"),
}


def complaints(script):
    calls = [
        {"target": "t", "outcome": "ok", "start": n, "end": n + 0.5} | call
        for n, call in enumerate(script.values())
    ]
    for call in calls:
        if (call["op"], call["outcome"]) == ("look", "ok"):
            call["opened"] = call["end"]
    findings = Findings()
    judge(calls, findings)
    return [complaint for complaint, _ in findings.violations["replace"]]


def test_an_honest_record_of_replacements_passes():
    assert complaints(HONEST) == []


@pytest.mark.parametrize("name", DOCTORED)
def test_a_doctored_record_of_replacements_is_caught(name):
    call, change, words = DOCTORED[name]
    assert any(words in each for each in complaints(HONEST | {call: HONEST[call] | change}))
