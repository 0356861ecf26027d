"""The audit's judge of claims and followers accepts an honest record, and convicts each doctored one."""

import sys
from pathlib import Path

import pytest

sys.path.insert(0, str(Path(__file__).resolve().parents[2]))

from audit.ledgers import state_of
from audit.promises import Findings, judge

A, B = {"generation": 2, "owner": "a"}, {"generation": 3, "owner": "b"}
HONEST = {
    "a wins": {"op": "claim", "condition": 1, "label": "a"} | A,
    "x is late": {"op": "claim", "outcome": "conflict", "condition": 1, "label": "x"} | A,
    "a works": {"op": "step", "by": 2, "length": 2, "block": "2 first"},
    "told": {"op": "follow", "known": [1, 1], "length": 2, "indexes": [0, 1]} | A,
    "idle": {"op": "follow", "known": [2, 2], "length": 2, "indexes": None} | A,
    "b wins": {"op": "claim", "condition": 2, "label": "b"} | B,
    "a is fenced": {"op": "step", "outcome": "fenced", "by": 2, "length": 3, "block": "2 late"},
    "told of b": {"op": "follow", "known": [2, 2], "length": 2, "indexes": []} | B,
    "b works": {"op": "step", "by": 3, "length": 3, "block": "3 next"},
    "copy": {"op": "copy", "length": 3, "first": "3", "state": state_of(["2 first", "3 next"])},
    "end": {"op": "read_back", "steps": ["2 first", "3 next"]},
}
DOCTORED = {
    "two win": ("x is late", {"outcome": "ok"}, "claim", "met its condition"),
    "a fit claim is refused": ("x is late", {"condition": 2}, "claim", "its own condition"),
    "a refused label shows": ("told of b", {"owner": "x"}, "claim", "was refused"),
    "a refused claim fences": ("b wins", {"outcome": "unavailable"}, "claim", "have fenced it"),
    "a generation goes back": ("told of b", A, "claim", "had been passed"),
    "a step is lost": ("end", {"steps": ["2 first"]}, "claim", "says otherwise"),
    "a zombie writes": ("end", {"steps": ["3 next", "2 late"]}, "claim", "after its successor"),
    "a block is left out": ("told", {"indexes": [1]}, "follow", "not written"),
    "a new owner is missed": ("told of b", {"indexes": None}, "follow", "not written"),
    "a step is missed": ("told", {"length": 1, "indexes": []}, "follow", "known before"),
    "a commit is torn": ("copy", {"first": "2"}, "follow", "part of a commit"),
    "a buffer is stale": ("copy", {"state": state_of(["2 first", "2 late"])}, "follow", "other"),
}


def violations(script):
    usual = {"job": "j", "outcome": "ok"}
    calls = [usual | {"start": n, "end": n + 0.5} | call for n, call in enumerate(script.values())]
    findings = Findings()
    judge(calls, findings)
    return findings.violations


def test_an_honest_record_of_claims_and_followers_passes():
    assert not any(violations(HONEST).values())


@pytest.mark.parametrize("case", DOCTORED)
def test_a_doctored_record_of_claims_or_followers_is_convicted(case):
    call, change, promise, complaint = DOCTORED[case]
    found = violations(HONEST | {call: HONEST[call] | change})[promise]
    assert any(complaint in said for said, _ in found)
