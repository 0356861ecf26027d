"""Judges the record of rivals.py: who had each job, and what its followers were told."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .editions import Call, Check
from .ledgers import state_of
from .record import UNDECIDED


def by_job(calls: list[Call]) -> list[list[Call]]:
    jobs = defaultdict(list)
    for call in calls:
        if "job" in call:
            jobs[call["job"]].append(call)
    return list(jobs.values())


def with_highest_before(calls: list[Call], key: str) -> Iterator[tuple[Call, int]]:
    """Each call that has learned that value, and the highest that was known when it began."""
    known = [call for call in calls if key in call and call["outcome"] in ("ok", "conflict")]
    ended, highest = sorted(known, key=lambda call: call["end"], reverse=True), 0
    for call in known:
        while ended[-1]["end"] < call["start"]:
            highest = max(highest, ended.pop()[key])
        yield call, highest


def check_claims(calls: list[Call]) -> Iterator[Check]:
    claims = {call["label"]: call for call in calls if call["op"] == "claim"}
    winners = Counter(call["condition"] for call in claims.values() if call["outcome"] == "ok")
    possible = [call for call in claims.values() if call["outcome"] in UNDECIDED | {"ok"}]
    labels: dict[int, str | None] = {}
    for call, highest in with_highest_before(calls, "generation"):
        generation, label = call["generation"], call["owner"]
        yield generation >= highest, call, "its generation had been passed"
        yield labels.setdefault(generation, label) == label, call, "that had another owner"
        if label:
            may_have_won = label in claims and claims[label]["outcome"] in UNDECIDED | {"ok"}
            yield may_have_won, call, "it shows the label of a claim that was refused"
        if call["op"] == "claim" and call["outcome"] == "ok":
            yield winners[call["condition"]] == 1, call, "another claim has met its condition"
            yield generation > call["condition"] >= highest, call, "its condition was out of date"
        elif call["op"] == "claim":
            yield generation != call["condition"], call, "it was refused with its own condition"
    for call in calls:
        yield call["outcome"] not in ("lost", "not_found"), call, "nothing has destroyed the job"
        if (call["op"], call["outcome"]) == ("step", "fenced"):
            rivals = (c for c in possible if c["condition"] == call["by"])
            is_deposed = any(rival["start"] < call["end"] for rival in rivals)
            yield is_deposed, call, "only claims that were refused have fenced it"
    if steps := final_steps(calls):
        yield from check_steps(calls, steps)


def final_steps(calls: list[Call]) -> list[str] | None:
    return next((call["steps"] for call in calls if "steps" in call), None)


def check_steps(calls: list[Call], steps: list[str]) -> Iterator[Check]:
    for call in calls:
        if call["op"] == "step" and call["outcome"] not in UNDECIDED:
            is_there = steps[call["length"] - 2 :][:1] == [call["block"]]
            yield is_there == (call["outcome"] == "ok"), call, "the job says otherwise in the end"
        if call["op"] == "read_back":
            owners = [int(step.split()[0]) for step in steps]
            yield owners == sorted(owners), call, "an owner has written after its successor"


def check_followers(calls: list[Call]) -> Iterator[Check]:
    steps = final_steps(calls)
    for call, highest in with_highest_before(calls, "length"):
        if call["op"] == "step":
            continue
        yield call["length"] >= highest, call, "it lacks a step that was known before"
        if call["op"] == "follow":
            length, generation = call["known"]
            written = [0, *range(length, call["length"])] if call["length"] > length else []
            has_changed = written or call["generation"] != generation
            yield (
                call["indexes"] == (written if has_changed else None),
                call,
                "those were not written",
            )
        else:
            yield call["first"] == str(call["length"]), call, "it shows a part of a commit"
            if steps is not None:
                is_a_prefix = call["state"] == state_of(steps[: call["length"] - 1])
                yield is_a_prefix, call, "the standby's buffer has other blocks than the job"
