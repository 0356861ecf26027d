"""Judges a call that reads no block and was answered *lost*, by the extents that it can have asked.

The end of a log is lost only if more slots of the open extent have failed than a critical block
bears. Which extent that was comes from etcd's own changes and from the arenas, and never from
anything that happened after the answer: a session rolls to sound nodes as soon as it can.
"""

from collections.abc import Iterator
from pathlib import Path

from .catalog import Catalog, Extent
from .faults import Faults
from .history import NEVER, WRITES, Call, Violation
from .ledger import first_fragments
from .log import Log
from .losses import lost_calls

# These read no block, so nothing but the end of the log can be lost for them.
NEED_ONLY_THE_END = ("resume", "open", "refresh", "delete", *WRITES)


def lost_ends(log: Log, faults: Faults) -> list[Call]:
    return [call for call in lost_calls(log, faults) if call.kind in NEED_ONLY_THE_END]


def check_lost_ends(
    run: Path, calls: list[Call], catalog: Catalog, faults: Faults
) -> Iterator[Violation]:
    first_fragment = first_fragments(run) if calls else {}
    for call in calls:
        extents = [
            (extent, min(extent.seen_at, first_fragment.get(extent.id, NEVER)))
            for extent in sorted(catalog.of_session[call.session], key=lambda e: e.place)
        ]
        in_use = [(extent, since) for extent, since in extents if since <= call.end]
        if reason := _why_not_lost(call, in_use, catalog, faults):
            yield Violation("lost", call.session, f"{call} was answered lost, but {reason}")


def _why_not_lost(
    call: Call, in_use: list[tuple[Extent, float]], catalog: Catalog, faults: Faults
) -> str:
    """Empty if the answer is right. `in_use` has the extents in order, each with its beginning."""
    reason = "no extent of the session was seen to be open"
    for extent, since in in_use:
        if catalog.sealed_at(call.session, extent) <= call.end:
            continue  # The verdict follows a linearizable read of the manifest (R8).
        failed = [
            slot
            for slot, node in enumerate(extent.nodes)
            if faults.excuses(node, max(call.start, since), call.end, since)
        ]
        if extent is in_use[-1][0]:
            is_lost = len(failed) > extent.code["tolerance"]
        else:
            # It is closed, and etcd has not been told. Any majority would name its successor.
            is_lost = 2 * len(failed) >= len(extent.nodes)
        if is_lost:
            return ""
        reason = f"of the {len(extent.nodes)} slots of extent {extent.id}, only {failed} had failed"
    return reason
