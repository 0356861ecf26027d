"""*Lost* only beyond the tolerance, counted among the holders of the version that was asked for."""

from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace

from .faults import Fault, Faults
from .history import NEVER, Call, Violation
from .holders import Sightings, condition_of, full_count, tolerance_of
from .log import Log, Version
from .places import Places

# No look can show that an unseen version was repaired, so older damage is taken to have been.
REPAIRED_WITHIN_NS = 60_000_000_000


def check_lost_blocks(log: Log, seen: Sightings, faults: Faults) -> list[Violation]:
    """One violation for each block, however often it was reported."""
    found = {}
    places = Places(log, seen)
    for read in _verdicts(log, faults):
        if read.kind != "read":
            continue
        version = _version_answered(read, log)
        if (read.index, version) in found:
            continue
        if reason := _why_not_excused(read, log, places, seen, faults):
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


def _why_not_excused(read, log: Log, places: Places, seen: Sightings, faults: Faults) -> str:
    version = _version_answered(read, log)
    if looks := places.looks_at(read.index, version):
        reason = _why_not_by_looks(read, version, looks, seen, faults)
    else:
        reason = _why_not_unseen(read, version, places, seen, faults)
    # A successor that is still being written may have taken effect already.
    for newer in log.versions_of.get(read.index, []) if reason else []:
        if newer is not version and newer.write.start <= read.end < newer.write.end:
            looks = places.looks_at(read.index, newer)
            if looks and not _why_not_by_looks(read, newer, looks, seen, faults):
                return ""
    return reason


def _version_answered(read: Call, log: Log) -> Version | None:
    """The latest that was known to be written when the answer came, unless it had been cut off."""
    at_answer = log.version_at(read.index, log.frontier.at_call_of(replace(read, start=read.end)))
    return at_answer or log.version_at(read.index, log.frontier.at_call_of(read))


def _why_not_by_looks(read, version, looks: list[dict], seen: Sightings, faults: Faults) -> str:
    critical = version is not None and version.critical_until > read.end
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
    looks = [look for look in looks if whole_at <= look["t"] <= until] or [nearest]
    sighted = [look["blocks"][read.index] for look in looks]
    left = _handed_over(looks, nearest, block["extent"]) - set(block["held"]) - hit
    own = _own_slots(sighted, struck, unknown, empty, left, full_count(extent, critical))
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


def _handed_over(looks: list[dict], nearest: dict, extent: str) -> set[int]:
    """The slots that have another node now than at one of the looks."""
    return {
        slot
        for look in looks
        for slot, node in enumerate(look["extents"][extent]["nodes"])
        if node != nearest["extents"][extent]["nodes"][slot]
    }


def _own_slots(sighted, struck: set, unknown: set, empty: set, left: set, count: int) -> set[int]:
    """A failed slot's arena had the fragment (`struck`) or not (`empty`). If that is `unknown`, it
    is taken for a holder only as far as the others fall short of what an acknowledgement needs.
    A slot that the block has `left` yields only to one that is known to have held it."""
    own = struck | {slot for block in sighted for slot in block["held"]}
    own |= {slot for block in sighted for slot in block["freed"] if slot < count} - unknown
    own -= empty
    own |= set(sorted(unknown - own)[: max(0, count - len(own))])
    # A demotion frees the higher slots.
    return set(sorted(own)[:count]) | (struck & set(sorted(own - left)[:count]))


def _is_same_record(a: dict, b: dict) -> bool:
    return (a["extent"], a["record"]) == (b["extent"], b["record"])


def _why_not_unseen(read, version, places: Places, seen: Sightings, faults: Faults) -> str:
    """It is excused only if it would be in whichever place it can have had."""
    nearest = _nearest(seen.layouts, read)
    if not nearest:
        return "the inspector never saw the session"
    critical = version is not None and version.critical_until > read.end
    whole_at = _damaged_since(version.write, read) if version else -NEVER
    low, high = places.bounds(version, read) if version else ((-NEVER, 0), (NEVER, 0))
    ranks = {name: places.rank(name) for name in nearest["extents"]}
    names = [name for name, rank in ranks.items() if low[0] <= rank and (rank, 0) <= high]
    taken = places.of_other_blocks(read.index)
    is_struck, is_listed = False, version is not None and not nearest.get("gaps")
    for name in nearest.get("gaps") or names:
        extent = nearest["extents"][name]
        counts = []
        if version and not nearest.get("gaps"):
            struck, unlisted = _struck_records(name, version.write, read, seen, faults)
            is_listed &= not unlisted
            at = {(ranks[name], record): len(slots) for record, slots in struck.items()}
            counts = [at[place] for place in at.keys() - taken if low <= place <= high]
            if counts and min(counts) + len(unlisted) <= tolerance_of(extent, critical):
                return f"its holders were not seen, and a record that fits lost only {min(counts)}"
        failed = seen.excused_slots(name, faults, whole_at, read.start, read.end)
        usual = failed & set(range(full_count(extent, critical)))
        if min(counts, default=0) > tolerance_of(extent, critical):
            is_struck = True
        elif len(usual) <= tolerance_of(extent, critical):
            return f"its holders were not seen, and in extent {name} only {sorted(usual)} failed"
    if is_struck or (names and not is_listed):
        return ""
    return "its holders were not seen, and the victims held too little of a record that fits"


def _struck_records(extent: str, write: Call, read: Call, seen: Sightings, faults: Faults):
    """The slots on which faults found each record, and the failed nodes with no listing. A record
    that no silent node holds may have been freed since, so it is left out if there are others."""
    current, earlier, unlisted = defaultdict(set), [], set()
    since = _damaged_since(write, read)
    for node in seen.nodes_since(extent, since):
        for fault in faults.excusing(node, since, read.start, read.end):
            if fault.fragments is None:
                unlisted.add(node)
            found = _slots_by_record(fault, extent) if fault.start > write.start else {}
            if fault.silences(read.start, read.end):
                for record, slots in found.items():
                    current[record] |= slots
            else:
                earlier.append((fault, found))
    struck = defaultdict(set, {record: set(slots) for record, slots in current.items()})
    for fault, found in earlier:
        look = _nearest([look for look in seen.looks if look["t"] > fault.start], read)
        is_repaired = _shows_repaired(look, extent, found.keys(), current)
        for record, slots in found.items():
            struck[record] |= set() if is_repaired else slots
    return {record: struck[record] for record in current or struck}, unlisted


def _damaged_since(write: Call, read: Call) -> int:
    return max(write.start, read.start - REPAIRED_WITHIN_NS)


def _slots_by_record(fault: Fault, extent: str) -> dict[int, set[int]]:
    slots = defaultdict(set)
    for name, record, _, slot in (fragment.split("/") for fragment in fault.fragments or ()):
        if name == extent:
            slots[int(record)].add(int(slot))
    return slots


def _shows_repaired(look: dict, extent: str, records, silent: dict[int, set[int]]) -> bool:
    """Whether it has some of the records, and each would be whole but for its `silent` slots."""
    blocks = [b for b in look.get("blocks", []) if b["extent"] == extent and b["record"] in records]
    return bool(blocks) and all(
        len(silent.get(block["record"], set()) | set(block["held"]))
        >= full_count(look["extents"][extent], block["critical"])
        for block in blocks
    )
