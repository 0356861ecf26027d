"""Checks that a deposed owner achieves nothing, and that only calls create or delete sessions."""

from collections import defaultdict
from collections.abc import Iterator

from .history import WRITES, Call, Violation, before, between
from .log import Log


def check_fencing(log: Log) -> Iterator[Violation]:
    rivals = [call for call in log.calls if call.kind in ("create", "resume", "delete")]
    by_handle = defaultdict(list)
    for call in log.calls:
        if call.handle:
            by_handle[call.handle].append(call)
    for handle, calls in by_handle.items():
        successor = _first_successor(handle, rivals, log)
        for call in calls:
            if call.kind == "stream" or not log.happened(call):
                continue
            if handle.kind == "open" and call.kind in WRITES:
                yield Violation("fenced", log.session, f"{call} took effect on a read-only handle")
            elif successor and before(successor, call):
                yield Violation("fenced", log.session, f"{call} took effect after {successor}")
        yield from _check_verdict(handle, calls, rivals, log.session)


def _first_successor(handle: Call, rivals: list[Call], log: Log) -> Call | None:
    """The first call to be answered after which this handle must do nothing."""
    later = [rival for rival in rivals if rival.ok and before(handle, rival)]
    if handle.kind == "open":
        later = [rival for rival in later if rival.kind != "resume"]
    elif handle in log.owners:
        later += log.owners[log.owners.index(handle) + 1 :]
    return min(later, key=lambda rival: rival.end, default=None)


def _check_verdict(handle: Call, calls: list, rivals: list, session: str) -> Iterator[Violation]:
    """*Fenced* needs a cause, and is final."""
    verdict = min((c for c in calls if c.error == "fenced"), key=lambda c: c.end, default=None)
    if verdict is None:
        return
    causes = ("delete",) if handle.kind == "open" else ("delete", "resume")
    if not any(
        r.kind in causes and r is not handle and between(handle, r, verdict) for r in rivals
    ):
        yield Violation("fenced", session, f"{verdict} was fenced, though nobody took over")
    for call in calls:
        if call.ok and call.kind != "stream" and before(verdict, call):
            yield Violation("fenced", session, f"{call} succeeded after {verdict} was fenced")


def check_existence(log: Log) -> Iterator[Violation]:
    calls = [call for call in log.calls if call.handle is None]
    creates = [call for call in calls if call.kind == "create"]
    deletes = [call for call in calls if call.kind == "delete"]
    there = [call for call in calls if call.ok and call.kind != "delete"]
    gone = [call for call in deletes if call.ok]
    for call in calls:
        saw_none = call.ok if call.kind == "create" else call.error == "not_found"
        saw_one = call.error == "exists" if call.kind == "create" else call.ok
        if saw_none and call.kind != "delete":  # A hedged delete may lose to its own first copy.
            proof = _latest_before(call, there)
            if proof and not any(between(proof, delete, call) for delete in deletes):
                yield Violation("existence", log.session, f"{call} found no session after {proof}")
        elif saw_one:
            proof = _latest_before(call, gone)
            causes = [c for c in creates if (c.ok or c.in_doubt) and not before(call, c)]
            if not any(proof is None or between(proof, create, call) for create in causes):
                since = f"after {proof}" if proof else "that nobody created"
                yield Violation("existence", log.session, f"{call} found a session {since}")


def _latest_before(call: Call, others: list[Call]) -> Call | None:
    return max((o for o in others if before(o, call)), key=lambda o: o.start, default=None)
