"""*Lost* only beyond the tolerance, counted among the block's own holders."""

from collections.abc import Iterator

from .faults import Faults
from .history import NEVER, Call, Violation, before
from .holders import Sightings, condition_of, full_count, tolerance_of
from .log import Log, Version


def check_lost_blocks(log: Log, seen: Sightings, faults: Faults) -> list[Violation]:
    """One violation for each block, however often it was reported."""
    found = {}
    for read in _verdicts(log, faults):
        if read.kind != "read":
            continue
        version = log.version_at(read.index, log.frontier.at_call_of(read))
        if (read.index, version) in found:
            continue
        if reason := _why_not_excused(read, version, log, seen, faults):
            message = f"{read} was answered lost, but {reason}"
            found[read.index, version] = Violation("lost", log.session, message)
    return list(found.values())


def check_lost_sessions(log: Log, seen: Sightings, faults: Faults) -> Iterator[Violation]:
    """The end of the log is lost only with more of an extent's slots than a critical block bears."""
    for call in _verdicts(log, faults):
        if call.kind in ("resume", "open", "refresh") and not any(
            len(seen.excused_slots(name, faults, -NEVER, call.start, call.end))
            > extent["tolerance"]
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


def _why_not_excused(read, version, log: Log, seen: Sightings, faults: Faults) -> str:
    looks = _looks_at(read, version, log, seen)
    reason = _why_not_by_looks(read, version, looks, seen, faults)
    # While an overwrite is under way, the block may still be the version that came before it.
    if reason and version and version.gone_at != NEVER:
        overwrite = log.entries[version.gone_at]
        old = _looks_at_old_record(looks, read.index, overwrite)
        if overwrite.end > read.end and not _why_not_by_looks(read, version, old, seen, faults):
            return ""
    return reason


def _looks_at_old_record(looks: list[dict], index: int, overwrite: Call) -> list[dict]:
    """Those from before the overwrite, and later ones that still show it: repair goes on."""
    earlier = [look["blocks"][index] for look in looks if look["t"] <= overwrite.start]
    return [
        look
        for look in looks
        if any(_is_same_record(look["blocks"][index], block) for block in earlier)
    ]


def _why_not_by_looks(read, version, looks: list[dict], seen: Sightings, faults: Faults) -> str:
    critical = version is not None and version.critical_until > read.end
    if not looks:
        return _why_not_by_layout(read, version, critical, seen, faults)
    nearest = _nearest(looks, read)
    block = nearest["blocks"][read.index]
    extent = nearest["extents"][block["extent"]]
    critical = critical or (block["critical"] and nearest["t"] >= read.end)
    looks = [look for look in looks if _is_same_record(look["blocks"][read.index], block)]
    whole_at = version.write.start if version else -NEVER
    for look in looks:
        if look["until"] < read.start and condition_of(look["blocks"][read.index], look) == "full":
            whole_at = max(whole_at, look["t"])
    hit = seen.excused_slots(block["extent"], faults, whole_at, read.start, read.end)
    struck, unknown = seen.victims(block, faults, whole_at, read.start, read.end)
    empty = hit - struck - unknown
    # What repair adds after the verdict, once a silent holder is back, was not the block's then.
    until = max(read.end, nearest["t"])
    if any(faults.returned(extent["nodes"][slot], read.end, until) for slot in hit):
        until = read.end
    elif len(set(block["held"]) - hit) >= extent["k"]:
        # Enough are in sight, so no trim has made the block depend on a holder that no look saw.
        struck, unknown = set(), hit - empty
    failed = struck | unknown
    sighted = [look["blocks"][read.index] for look in looks if whole_at <= look["t"] <= until]
    sighted = sighted or [block]
    own = _own_slots(sighted, struck, unknown, empty, full_count(extent, critical))
    if len(own & failed) > tolerance_of(extent, critical):
        return ""
    # A record without a header could have overwritten this block (R9).
    if any(
        len(seen.excused_slots(gap, faults, -NEVER, read.start, read.end)) > extent["tolerance"]
        for gap in nearest["gaps"]
    ):
        return ""
    tier = "critical" if critical else "bulk"
    return f"the block is {tier}, on slots {sorted(own)}, of which {sorted(own & failed)} failed"


def _own_slots(sighted: list[dict], struck: set, unknown: set, empty: set, count: int) -> set[int]:
    """A failed slot's arena had the fragment (`struck`) or not (`empty`). If that is `unknown`, it
    is taken for a holder only as far as the others fall short of what an acknowledgement needs."""
    own = struck | {slot for block in sighted for slot in block["held"]}
    own |= {slot for block in sighted for slot in block["freed"] if slot < count} - unknown
    own -= empty
    own |= set(sorted(unknown - own)[: max(0, count - len(own))])
    return set(sorted(own)[:count])  # A demotion frees the higher slots.


def _looks_at(read: Call, version: Version | None, log: Log, seen: Sightings) -> list[dict]:
    """Those that can have seen the version that the read asked for."""
    first = version.write.start if version else -NEVER
    last = NEVER
    if version and version.gone_at != NEVER and before(read, log.entries[version.gone_at]):
        last = log.entries[version.gone_at].start
    return [
        look
        for look in seen.looks
        if first <= look["t"] <= last
        and read.index < len(look["blocks"])
        and look["blocks"][read.index]["extent"] is not None
    ]


def _is_same_record(a: dict, b: dict) -> bool:
    return (a["extent"], a["record"]) == (b["extent"], b["record"])


def _why_not_by_layout(read, version, critical: bool, seen: Sightings, faults: Faults) -> str:
    """Nobody saw the block, so it is excused only if it would be in whichever extent it was."""
    nearest = _nearest(seen.layouts, read)
    if not nearest:
        return "the inspector never saw the session"
    whole_at = version.write.start if version else -NEVER
    # The open extent may have been placed since, to get away from the very nodes that failed.
    names = [name for name in nearest["extents"] if not _is_newer(name, version, seen)]
    for name in nearest.get("gaps") or names:
        extent = nearest["extents"][name]
        failed = seen.excused_slots(name, faults, whole_at, read.start, read.end)
        usual = failed & set(range(full_count(extent, critical)))
        if len(usual) <= tolerance_of(extent, critical):
            return f"its holders were not seen, and in extent {name} only {sorted(usual)} failed"
    return "" if names else "its holders were not seen"


def _is_newer(extent: str, version: Version | None, seen: Sightings) -> bool:
    """Whether a manifest from after the write was acknowledged did not have the extent yet."""
    return version is not None and any(
        line["t"] > version.write.end and extent not in line["extents"] for line in seen.layouts
    )
