"""*Lost* only beyond the tolerance, counted among the holders of the version that was asked for."""

from collections.abc import Iterator
from dataclasses import replace

from .fate import Fate
from .faults import Faults
from .history import Call, Violation
from .holders import Sightings, promised_count
from .ledger import Record
from .log import Log, Version


def lost_reads(log: Log, seen: Sightings, faults: Faults) -> dict[Call, list[Version]]:
    """Each read that must be judged, with the versions that it may have been about."""
    return {
        call: _versions_asked_for(call, log)
        for call in _verdicts(log, faults)
        if call.kind == "read" and not _is_behind_a_gap(call, seen, faults)
    }


def check_lost_blocks(
    reads: dict[Call, list[Version]], records: dict[int, list[Record]], faults: Faults
) -> list[Violation]:
    """One violation for each block, however often it was reported."""
    found = {}
    for read, versions in reads.items():
        reasons = [_why_not_lost(read, v, records.get(v.checksum, []), faults) for v in versions]
        if all(reasons):
            reason = reasons[0] if reasons else "there was no such block"
            violation = Violation("lost", read.session, f"{read} was answered lost, but {reason}")
            found.setdefault((read.session, read.index, *versions[:1]), violation)
    return list(found.values())


def check_lost_sessions(log: Log, seen: Sightings, faults: Faults) -> Iterator[Violation]:
    """The end of the log is lost only with more of an extent's slots than a critical block bears."""
    for call in _verdicts(log, faults):
        if call.kind in ("resume", "open", "refresh") and not any(
            len(seen.excused_slots(name, faults, call.start, call.end)) > extent["tolerance"]
            for name, extent in _nearest(seen.layouts, call).get("extents", {}).items()
        ):
            yield Violation("lost", log.session, f"{call} was answered lost within the tolerance")


def _verdicts(log: Log, faults: Faults) -> Iterator[Call]:
    """To a client that is itself cut off, every holder is."""
    for call in log.calls:
        if call.error == "lost" and not faults.is_cut(call.source.host, call.start, call.end):
            yield call


def _nearest(lines: list[dict], call: Call) -> dict:
    return min(lines, key=lambda line: abs(line["t"] - call.end), default={})


def _is_behind_a_gap(read: Call, seen: Sightings, faults: Faults) -> bool:
    """A record of which no header is left could have overwritten the block (R9)."""
    look = _nearest(seen.looks, read)
    return any(
        sum(faults.silences(node, read.start, read.end) for node in extent["nodes"])
        >= promised_count(extent, critical=False)
        for extent in (look["extents"][gap] for gap in look.get("gaps", []))
    )


def _versions_asked_for(read: Call, log: Log) -> list[Version]:
    """The latest that was known to be written when the answer came, unless it had been cut off;
    and its successors that were under way or in doubt, and so may have taken effect."""
    at_answer = log.frontier.at_call_of(replace(read, start=read.end))
    known = log.version_at(read.index, at_answer)
    known = known or log.version_at(read.index, log.frontier.at_call_of(read))
    successors = [
        version
        for version in log.versions_of.get(read.index, []) + log.doubtful_of.get(read.index, [])
        if version.write.start <= read.end
        if version.position > (known.position if known else -1) and version.gone_at > at_answer
    ]
    return [known, *successors] if known else successors


def _why_not_lost(read: Call, version: Version, records: list[Record], faults: Faults) -> str:
    """Empty if at some moment of the read it was lost, and to faults alone."""
    fates = []
    for record in reversed(records):
        promised = promised_count(record.code, _is_critical(version, record, read.end))
        fates.append(Fate(record, promised, faults, read.source.host))
    if not fates:
        return "no arena was seen to hold it"
    changes = {time for fate in fates for time in fate.changes if read.start < time <= read.end}
    for time in (read.start, *changes):
        fate = next((fate for fate in fates if fate.is_accounted_for(time)), None)
        if fate and len(fate.serving(time)) < fate.record.code["k"]:
            return ""
    return _describe(next((f for f in fates if f.record.seen_at <= read.end), fates[0]), read.end)


def _is_critical(version: Version, record: Record, time: float) -> bool:
    """A truncation makes a block critical again only if it could be stored anew."""
    is_promoted = any(start <= record.seen_at <= time < end for start, end in version.promotions)
    return version.critical_until > time or (is_promoted and record.written_as_critical)


def _describe(fate: Fate, time: float) -> str:
    serving, failed = sorted(fate.serving(time)), sorted(fate.failed(time))
    return (
        f"record {fate.record.name}, which is promised {fate.promised} slots, "
        f"had {serving} serving and {failed} failed"
    )
