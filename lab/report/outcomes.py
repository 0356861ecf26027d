"""Sorts every call of a run into the latencies, errors and losses of its session's group."""

import collections
import math
from dataclasses import dataclass, field

ERROR_KINDS = (
    *("fenced", "unavailable", "in_doubt", "not_found", "exists", "full", "invalid", "denied"),
    "unfinished",  # No answer came.
    "crashed",  # A process that no event had hit ended by itself.
)


@dataclass
class Outcomes:
    reads: list = field(default_factory=list)  # (due in seconds, milliseconds, bytes)
    appends: list = field(default_factory=list)
    lost_verdicts_ms: list = field(default_factory=list)
    errors: collections.Counter = field(default_factory=collections.Counter)
    blocks_lost: collections.Counter = field(default_factory=collections.Counter)
    not_whole: set = field(default_factory=set)

    def add(self, other):
        self.reads += other.reads
        self.appends += other.appends
        self.lost_verdicts_ms += other.lost_verdicts_ms
        self.errors += other.errors
        self.blocks_lost += other.blocks_lost
        self.not_whole |= other.not_whole


def sort_outcomes(records) -> dict[str, Outcomes]:
    groups = {group.name: Outcomes() for group in records.scenario.workload.groups}
    for history in records.histories:
        for call in history.calls:
            plan = records.scenario.plan_of(call.session)
            outcomes = groups[plan.group.name]
            if history.is_read_back:
                _add_read_back(outcomes, records, plan, call)
            elif not call.answer.get("expected") and not records.is_excused(
                history, plan.name, call.due_ns, call.ended_ns
            ):
                _add_call(outcomes, records, plan, call)
    return groups


def _add_call(outcomes, records, plan, call):
    taken_ms = (call.ended_ns - call.due_ns) / 1e6
    if call.is_loss and call.kind == "read":
        return outcomes.lost_verdicts_ms.append(taken_ms)
    if call.error and not call.is_loss:
        outcomes.errors[call.error] += 1
    if call.is_load and call.kind != "truncate" and plan.name not in records.resumed:
        size = call.keys.get("bytes") or call.answer.get("bytes")
        timed = (records.seconds(call.due_ns), math.inf if call.error else taken_ms, size)
        (outcomes.reads if call.kind == "read" else outcomes.appends).append(timed)


def _add_read_back(outcomes, records, plan, call):
    if call.error or call.lost_blocks():
        outcomes.not_whole.add(plan.name)
    if call.error and not call.is_loss:
        outcomes.errors[call.error] += 1
    if call.kind == "stream":
        outcomes.blocks_lost[call.keys["which"]] += call.lost_blocks()
    elif call.is_loss:
        outcomes.blocks_lost += _all_blocks(records, plan, call.session)


def _all_blocks(records, plan, name):
    """Of a session that cannot even be opened, as its acknowledged writes left it."""
    calls = [c for h in records.histories for c in h.calls if c.session == name and not c.error]
    pinned = []
    for call in sorted(calls, key=lambda call: call.ended_ns):
        if call.kind == "append":
            pinned[call.answer["index"] :] = [call.keys.get("critical", False)]
        elif call.kind == "truncate":
            del pinned[call.keys["blocks"] :]
    window = plan.group.critical
    return collections.Counter(
        "critical" if pin or i < window.first or i >= len(pinned) - window.last else "bulk"
        for i, pin in enumerate(pinned)
    )
