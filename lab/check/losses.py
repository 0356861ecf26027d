"""*Lost* only beyond the tolerance, counted among the holders of the version that was asked for."""

from collections.abc import Iterator
from dataclasses import replace

from .fate import Fate
from .faults import Faults
from .history import Call, Violation, before
from .holders import Sightings, promised_count
from .ledger import Record
from .log import Log, Version
from .looks import Looks


def lost_reads(log: Log, seen: Sightings, faults: Faults) -> dict[Call, list[Version]]:
    """Each read that must be judged, with the versions that it may have been about."""
    return {
        call: _versions_asked_for(call, log)
        for call in lost_calls(log, faults)
        if call.kind == "read" and not _is_behind_a_gap(call, seen, faults)
    }


def check_lost_blocks(
    reads: dict[Call, list[Version]],
    records: dict[int, list[Record]],
    sightings: dict[str, Sightings],
    faults: Faults,
) -> list[Violation]:
    """One violation for each block, however often it was reported."""
    found = {}
    for read, versions in reads.items():
        looks = Looks(read, sightings[read.session].looks)
        reasons = [
            _why_not_lost(read, version, records.get(version.checksum, []), looks, faults)
            or _why_not_lost(read, version, possible, looks, faults)
            for version, possible in _possible_records(versions, records, looks)
        ]
        if all(reasons):
            reason = reasons[0] if reasons else "there was no such block"
            violation = Violation("lost", read.session, f"{read} was answered lost, but {reason}")
            found.setdefault((read.session, read.index, *versions[:1]), violation)
    return list(found.values())


def lost_calls(log: Log, faults: Faults) -> Iterator[Call]:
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
        if not _was_passed_over(version, read, log)
    ]
    return [known, *successors] if known else successors


def _was_passed_over(version: Version, read: Call, log: Log) -> bool:
    """Whether the block was still read as an older version after the answer."""
    return any(
        later.index == read.index and log.versions[later.content].position < version.position
        for later in log.reads
        if later.content in log.versions and before(read, later)
    )


def _possible_records(
    versions: list[Version], records: dict[int, list[Record]], looks: Looks
) -> Iterator[tuple[Version, list[Record]]]:
    """Each version with its records, less those that a look shows too old or too new."""
    for version in sorted(versions, key=lambda version: version.position):
        possible = []
        for record in records.get(version.checksum, []):
            possible = [record] if looks.had_taken_effect(record) else [*possible, record]
            if looks.was_not_replaced(record):
                yield version, possible
                return
        yield version, possible


def _why_not_lost(
    read: Call, version: Version, records: list[Record], looks: Looks, faults: Faults
) -> str:
    """Empty if at some moment of the read it was lost, and to faults alone."""
    is_owed = _is_owed_a_promotion(version, records, read, faults)
    fates = []
    for record in reversed(records):
        if missed := looks.missed_by_the_ledger(record):
            return f"the ledger lacks record {record.name} on slots {sorted(missed)}"
        is_critical = (
            is_owed
            or _is_critical(version, record, read.end)
            or looks.was_still_critical(record, until=version.surely_bulk_from)
        )
        promised = promised_count(record.code, is_critical)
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
    """By the history, or because it was stored anew for a truncation."""
    is_promoted = any(p.cause.start <= record.seen_at <= time < p.until for p in version.promotions)
    return version.critical_until > time or (is_promoted and record.written_as_critical)


def _is_owed_a_promotion(
    version: Version, records: list[Record], read: Call, faults: Faults
) -> bool:
    """A truncation may leave a block in the window as bulk only if it could not be read."""
    return any(
        Fate(record, record.code["k"], faults, p.cause.source.host).is_whole_during(p.cause)
        for p in version.promotions
        if p.is_sure and before(p.cause, read) and read.end < p.until
        if not faults.is_cut(p.cause.source.host, p.cause.start, p.cause.end)
        for record in records
    )


def _describe(fate: Fate, time: float) -> str:
    serving, failed = sorted(fate.serving(time)), sorted(fate.failed(time))
    return (
        f"record {fate.record.name}, which is promised {fate.promised} slots, "
        f"had {serving} serving and {failed} failed"
    )
