"""Judges the record of committer.py: a ledger is always in the state after some whole commit."""

import hashlib
import math
from collections import defaultdict
from collections.abc import Iterator

from .editions import Call, Check
from .record import UNDECIDED


def state_of(digests: list[str]) -> str:
    return hashlib.sha256(" ".join(digests).encode()).hexdigest()[:24]


def check_ledgers(calls: list[Call]) -> Iterator[Check]:
    by_ledger = defaultdict(list)
    for call in calls:
        if "ledger" in call:
            by_ledger[call["ledger"]].append(call)
    for own in by_ledger.values():
        commits = {call["state"]: call for call in own if call["op"] == "commit"}
        yield from check_answers(own, commits)
        yield from check_history([call for call in own if call["outcome"] == "ok"], commits)


def check_answers(calls: list[Call], commits: dict[str, Call]) -> Iterator[Check]:
    made_at = min((call["end"] for call in calls if call["outcome"] == "ok"), default=math.inf)
    for call in calls:
        yield call["outcome"] != "lost", call, "no fault has destroyed that much"
        if call["start"] > made_at and call.get("how") != "export":
            yield call["outcome"] != "not_found", call, "nobody has deleted it"
        if call["outcome"] != "ok" or call["state"] == state_of([]):
            continue
        if call["op"] == "commit":
            yield call["has_right_indexes"], call, "it returned wrong indexes"
        elif commit := commits.get(call["state"]):
            is_possible = commit["outcome"] in UNDECIDED | {"ok"} and commit["start"] < call["end"]
            yield is_possible, call, "it shows a commit that failed, or had not begun"
        else:
            yield False, call, "it is torn: no commit has made that state"


def check_history(successes: list[Call], commits: dict[str, Call]) -> Iterator[Check]:
    """All states that were seen or acknowledged are on one line of commits, and none goes back."""
    depths = {state_of([]): 0}
    for state, commit in commits.items():  # They are in the order of their starts.
        depths[state] = depths.get(commit["before"], 0) + 1
    known = [call for call in successes if call["state"] in depths]
    line = {state_of([])}
    state = max((call["state"] for call in known), key=depths.__getitem__, default="")
    while state in commits and state not in line:
        line.add(state)
        state = commits[state]["before"]
    ended, reached = sorted(known, key=lambda call: call["end"], reverse=True), 0
    for call in known:
        while ended[-1]["end"] < call["start"]:
            reached = max(reached, depths[ended.pop()["state"]])
        yield call["state"] in line, call, "a later state lacks this commit"
        yield depths[call["state"]] >= reached, call, "it lacks a commit that was known before"


def kills_in_mid_commit(calls: list[Call]) -> int:
    return sum((call["op"], call["outcome"]) == ("commit", "unfinished") for call in calls)
