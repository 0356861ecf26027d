"""Judges the record of replacer.py: at every moment, a name has one whole edition."""

import math
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from .record import UNDECIDED

Call = dict[str, Any]
Check = tuple[bool, Call, str]  # Whether it holds, the call, and the complaint if it does not.


def check_editions(calls: list[Call]) -> Iterator[Check]:
    by_target = defaultdict(list)
    for call in calls:
        if "target" in call:
            by_target[call["target"]].append(call)
    for own in by_target.values():
        yield from check_answers(own)
        yield from check_succession(own)


def check_answers(calls: list[Call]) -> Iterator[Check]:
    offers = {call["edition"]: call for call in calls if call["op"] == "publish"}
    taken_at = min((c["end"] for c in offers.values() if c["outcome"] == "ok"), default=math.inf)
    for call in calls:
        yield call["outcome"] != "lost", call, "no fault has destroyed that much"
        if call.get("is_cut"):
            yield call["outcome"] != "ok", call, "a file that was cut short was imported"
        if call["op"] == "look" and call["start"] > taken_at:
            yield "opened" in call or call["outcome"] != "not_found", call, "the name is free"
        if (call["op"], call["outcome"]) == ("look", "ok"):
            offer = offers.get(call["edition"], {})
            is_public = offer.get("outcome") in UNDECIDED | {"ok"} and not offer.get("is_cut")
            yield is_public and offer["start"] < call["opened"], call, "nobody had published it"
            yield call["digests"] == offer.get("digests"), call, "it is not whole"


def check_succession(calls: list[Call]) -> Iterator[Check]:
    """An edition had the name at some moment of each call that succeeded. No two take turns."""
    uses = defaultdict(list)
    for call in calls:
        if "edition" in call and call["outcome"] == "ok":
            uses[call["edition"]].append(call)
    reigns = [(min(map(known_at, own)), own[-1]) for own in uses.values()]
    for since, last in reigns:
        has_rival = any(
            other is not last and other_since < last["start"] and since < other["start"]
            for other_since, other in reigns
        )
        yield not has_rival, last, "it and another edition had the name in turns"


def known_at(call: Call) -> float:
    return float(call["opened" if call["op"] == "look" else "end"])
