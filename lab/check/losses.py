"""Checks that a loss was reported only after more failures than the block tolerates, and that
*lost*, unlike *lost for now*, was final.

The failures are counted among the holders of the version that was asked for.
"""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

from .block_observations import BlockObservations
from .faults import Faults
from .fragment_timeline import FragmentTimeline
from .history import Call, Violation, before
from .holders import SessionObservations, promised_count
from .ledger import Record
from .log import Log, Version


def lost_reads(log: Log, seen: SessionObservations, faults: Faults) -> dict[Call, list[Version]]:
    """Each read that must be judged, with the versions that it may have been about."""
    return {
        call: _versions_asked_for(call, log)
        for call in lost_calls(log, faults)
        if call.kind == "read" and not _is_behind_a_gap(call, seen, faults)
    }


def check_lost_blocks(
    reads: dict[Call, list[Version]],
    records: dict[int, list[Record]],
    observed: dict[str, SessionObservations],
    faults: Faults,
) -> list[Violation]:
    """One violation for each block, however often it was reported."""
    found = {}
    for read, versions in reads.items():
        observations = BlockObservations(read, observed[read.session].observations)
        reasons = [
            _why_not_lost(read, version, records.get(version.checksum, []), observations, faults)
            or _why_not_lost(read, version, possible, observations, faults)
            for version, possible in _possible_records(versions, records, observations)
        ]
        if all(reasons):
            reason = reasons[0] if reasons else "there was no such block"
            violation = Violation("lost", read.session, f"{read} was answered lost, but {reason}")
            found.setdefault((read.session, read.index, *versions[:1]), violation)
    return list(found.values())


def lost_calls(log: Log, faults: Faults) -> Iterator[Call]:
    """To a client that is itself cut off, every holder is. But that proves nothing."""
    for call in log.calls:
        is_cut = call.is_loss and faults.is_cut(call.source.host, call.start, call.end)
        if call.is_loss and (call.error == "lost" or not is_cut):
            yield call


def check_finality(log: Log, faults: Faults) -> Iterator[Violation]:
    """No read that begins after *lost* finds the version that was meant, but from an old arena."""
    verdicts = defaultdict(list)
    for call in log.calls:
        if call.kind == "read" and call.error == "lost":
            meant = _versions_asked_for(call, log)
            if len(meant) == 1:
                verdicts[meant[0]].append(call)
    for read in log.reads if verdicts else ():
        for verdict in verdicts.get(log.versions.get(read.content), ()):
            if before(verdict, read) and not faults.rolls_back(verdict.start, read.end):
                message = f"{verdict} was answered lost, and {read} then found the block"
                yield Violation("final", log.session, message)
                return


def _nearest(lines: list[dict], call: Call) -> dict:
    return min(lines, key=lambda line: abs(line["t"] - call.end), default={})


def _is_behind_a_gap(read: Call, seen: SessionObservations, faults: Faults) -> bool:
    """A record of which no header is left could have overwritten the block (R9)."""
    observation = _nearest(seen.observations, read)
    return any(
        sum(faults.silences(node, read.start, read.end) for node in extent["nodes"])
        >= promised_count(extent, critical=False)
        for extent in (observation["extents"][gap] for gap in observation.get("gaps", []))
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
    versions: list[Version], records: dict[int, list[Record]], observations: BlockObservations
) -> Iterator[tuple[Version, list[Record]]]:
    """Each version with its records, less those that an observation shows too old or too new."""
    for version in sorted(versions, key=lambda version: version.position):
        possible = []
        for record in records.get(version.checksum, []):
            possible = [record] if observations.had_taken_effect(record) else [*possible, record]
            if observations.was_not_replaced(record):
                yield version, possible
                return
        yield version, possible


def _why_not_lost(
    read: Call,
    version: Version,
    records: list[Record],
    observations: BlockObservations,
    faults: Faults,
) -> str:
    """Empty if at some moment of the read it was lost, and to faults alone."""
    is_owed = _is_owed_a_promotion(version, records, read, faults)
    # After a truncation, a block that was bulk is shown as critical again.
    until = min([version.surely_bulk_from, *(p.cause.start for p in version.promotions)])
    timelines = []
    for record in reversed(records):
        if missed := observations.missed_by_the_ledger(record):
            return f"the ledger lacks record {record.name} on slots {sorted(missed)}"
        is_critical = (
            is_owed
            or _is_critical(version, record, read.end)
            or observations.was_still_critical(record, until)
        )
        promised = promised_count(record.code, is_critical)
        timelines.append(FragmentTimeline(record, promised, faults, read.source.host))
    if not timelines:
        return "no arena was seen to hold it"
    changes = {
        time for timeline in timelines for time in timeline.changes if read.start < time <= read.end
    }
    for time in (read.start, *changes):
        timeline = next(
            (timeline for timeline in timelines if timeline.is_accounted_for(time)), None
        )
        if timeline and len(timeline.serving(time)) < timeline.record.code["k"]:
            return ""
    return _describe(
        next((f for f in timelines if f.record.seen_at <= read.end), timelines[0]), read.end
    )


def _is_critical(version: Version, record: Record, time: float) -> bool:
    """By the history, or because it was stored anew since a truncation brought it back."""
    is_promoted = any(p.cause.start <= record.seen_at <= time < p.until for p in version.promotions)
    return version.critical_until > time or (is_promoted and record.written_as_critical)


def _is_owed_a_promotion(
    version: Version, records: list[Record], read: Call, faults: Faults
) -> bool:
    """A truncation may leave a block of the window short of parity only if it could not be read."""
    return any(
        FragmentTimeline(record, record.code["k"], faults, p.cause.source.host).is_whole_during(
            p.cause
        )
        for p in version.promotions
        if p.is_sure and before(p.cause, read) and read.end < p.until
        if not faults.is_cut(p.cause.source.host, p.cause.start, p.cause.end)
        for record in records
    )


def _describe(timeline: FragmentTimeline, time: float) -> str:
    serving, failed = sorted(timeline.serving(time)), sorted(timeline.failed(time))
    return (
        f"record {timeline.record.name}, which is promised {timeline.promised} slots, "
        f"had {serving} serving and {failed} failed"
    )
