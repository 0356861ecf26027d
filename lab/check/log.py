"""Derives the one order in which a session's writes can have taken effect, and what it implies.

No search is needed. A handle's writes take effect in the order of their calls, and owners follow
one another in the order of their takeovers. All that is open is which writes in doubt happened.
A *position* counts entries of that order. A create is a takeover that leaves no blocks, so the
sessions that have had one name form a single log.
"""

from bisect import bisect_left
from collections import defaultdict
from dataclasses import dataclass, field
from itertools import accumulate, pairwise

from .history import NEVER, WRITES, Call, Source, Violation, before, between, skew_between


@dataclass(slots=True)
class Promotion:
    """A truncation brought a block back into the critical window."""

    cause: Call
    is_sure: bool  # It was acknowledged, and had blocks to cut.
    until: float = NEVER


@dataclass(eq=False, slots=True)
class Version:
    """What one write put in a block."""

    write: Call
    position: int
    index: int | None  # Unknown for an append in doubt that nobody has read.
    gone_at: float = NEVER  # The position that surely replaced or cut it.
    critical_until: float = NEVER  # The time from which it may be bulk.
    surely_bulk_from: float = NEVER
    pinned: bool = False
    promotions: list[Promotion] = field(default_factory=list)

    @property
    def checksum(self) -> int | None:
        return self.write.options.get("checksum")


class Frontier:
    """How far the log is known to have come, at any time."""

    def __init__(self, facts: list[tuple[Call, int]]):
        by_clock = defaultdict(list)
        for call, position in facts:
            by_clock[call.source.clock].append((call.end, position, call.source))
        self._clocks: list[tuple[Source, list, list]] = []
        for rows in by_clock.values():
            rows.sort(key=lambda row: row[0])
            furthest = list(accumulate((row[1] for row in rows), max))
            self._clocks.append((rows[0][2], [row[0] for row in rows], furthest))

    def at_call_of(self, call: Call) -> int:
        position = -1
        for source, times, furthest in self._clocks:
            known = bisect_left(times, call.start - skew_between(source, call.source))
            if known and furthest[known - 1] > position:
                position = furthest[known - 1]
        return position


class Log:
    def __init__(self, session: str, calls: list[Call]):
        self.session = session
        self.calls = calls
        self.violations: list[Violation] = []
        self.reads = [call for call in calls if call.kind == "read" and call.ok]
        self._read_at = {read.content: read.index for read in self.reads}
        self.owners = self._owners_in_order()
        self._unplaced_creates = [
            call
            for call in calls
            if call.kind == "create" and (call.ok or call.in_doubt) and call not in self.owners
        ]
        self.entries = self._entries()
        self._overtaken = self._writes_overtaken()
        self.lengths: list[tuple[int, int]] = []  # Least and greatest, after each position.
        self.versions: dict[int, Version] = {}  # By content.
        self.versions_of: dict[int, list[Version]] = defaultdict(list)  # By index; sure ones only.
        self.doubtful_of: dict[int, list[Version]] = defaultdict(list)  # By each possible index.
        self._live: dict[int, Version] = {}
        self._top = 0  # Above every index in `_live`.
        self._replay()
        self.frontier = self._frontier()

    def happened(self, call: Call) -> bool:
        """Whether the call surely took effect: it was acknowledged, or its bytes were read."""
        return call.ok or (call.in_doubt and call.content in self._read_at)

    def lengths_during(self, call: Call) -> tuple[int, int]:
        """Bounds on the lengths that the session can have had while the call was under way."""
        first = self.frontier.at_call_of(call)
        bounds = [self.lengths[first] if first >= 0 else (0, 0)]
        if first >= 0 and self._may_be_created_again(self.entries[first], call):
            bounds.append((0, 0))
        for position in range(first + 1, len(self.entries)):
            entry = self.entries[position]
            if not before(call, entry):
                bounds.append(self.lengths[position])
            elif entry.ok:
                break
        return min(low for low, _ in bounds), max(high for _, high in bounds)

    def version_at(self, index: int, position: int) -> Version | None:
        versions = self.versions_of.get(index, [])
        earlier = bisect_left(versions, position + 1, key=lambda version: version.position)
        return (
            versions[earlier - 1] if earlier and versions[earlier - 1].gone_at > position else None
        )

    def _owners_in_order(self) -> list[Call]:
        """An owner that did anything had its answer before its successor did. One that did nothing
        while another takeover ran could be on either side of it, and is left out."""
        takeovers = [call for call in self.calls if call.kind in ("create", "resume") and call.ok]
        active = {call.handle for call in self.calls if self.happened(call)}

        def is_alone(owner: Call) -> bool:
            return all(o is owner or before(o, owner) or before(owner, o) for o in takeovers)

        return sorted((o for o in takeovers if o in active or is_alone(o)), key=lambda o: o.end)

    def _entries(self) -> list[Call]:
        writes = defaultdict(list)
        for call in self.calls:
            if call.kind in WRITES and (call.ok or call.in_doubt):
                writes[call.handle].append(call)
        placed = set(self.owners)
        entries = []
        for handle in sorted(
            [*self.owners, *(h for h in writes if h not in placed)], key=lambda h: h.end
        ):
            entries += [handle] if handle in placed else []
            entries += writes.get(handle, [])
        return entries

    def _writes_overtaken(self) -> set[Call]:
        """Writes in doubt behind which one was queued that took effect. If valid, so did they."""
        overtaken = set()
        for write, following in reversed(list(pairwise(self.entries))):
            is_queued = following.handle is write.handle and following.start <= write.end
            if not write.ok and is_queued and (self.happened(following) or following in overtaken):
                overtaken.add(write)
        return overtaken

    def _replay(self) -> None:
        # Each possibility is a length, and the time until which calls queued behind a write that
        # did not happen: those cannot have happened either, or there would be a hole.
        possible = {(0, -NEVER)}
        owner = None
        first = last = 0
        for position, entry in enumerate(self.entries):
            if entry.kind in WRITES:
                if entry.handle is not owner:  # Left out of the log, so it brings its own length.
                    possible.add((entry.handle.blocks or 0, -NEVER))
                possible = self._after_write(entry, possible)
            else:
                possible = self._after_takeover(entry, owner, possible)
                owner = entry
            if entry.kind == "create":
                first = entry.options.get("critical_first", 0)
                last = entry.options.get("critical_last", 0)
            self.lengths.append((min(possible)[0], max(possible)[0]))
            self._track_versions(entry, position, first, last)

    def _after_takeover(self, takeover: Call, previous: Call | None, possible: set) -> set:
        if takeover.kind == "create":
            return {(0, -NEVER)}
        lengths = {length for length, _ in possible}
        if previous and self._may_be_created_again(previous, takeover):
            lengths.add(0)
        if takeover.blocks is None:
            return {(length, -NEVER) for length in lengths}
        if takeover.blocks not in lengths:
            self._report(f"{takeover} found {takeover.blocks} blocks, not {_either(lengths)}")
        return {(takeover.blocks, -NEVER)}

    def _may_be_created_again(self, entry: Call, call: Call) -> bool:
        """Whether a create that has no place in the log can have come between the two."""
        owner = entry.handle or entry
        return any(between(owner, create, call) for create in self._unplaced_creates) and any(
            between(owner, delete, call) for delete in self.calls if delete.kind == "delete"
        )

    def _after_write(self, write: Call, possible: set) -> set:
        index = self._index_of(write)
        after = set()
        for length, hole_until in possible:
            lengths = _lengths_after(write, index, length)
            if write.start > hole_until:
                after.update((new, -NEVER) for new in lengths)
            if not self.happened(write):
                after.add((length, max(hole_until, write.end) if lengths else hole_until))
        if after:
            return after
        lengths = {length for length, _ in possible}
        if any(_lengths_after(write, index, length) for length in lengths):
            self._report(f"{write} took effect, but a write queued before it did not")
        else:
            place = f" at index {index}" if write.kind == "append" else ""
            self._report(f"{write} took effect{place} with {_either(lengths)} blocks there")
        return {(index + 1 if write.kind == "append" else max(lengths), -NEVER)}

    def _index_of(self, write: Call) -> int | None:
        return self._read_at.get(write.content) if write.index is None else write.index

    def _track_versions(self, entry: Call, position: int, first: int, last: int) -> None:
        shortest, longest = self.lengths[position]
        index = self._index_of(entry)
        for cut in range(longest, self._top):
            if cut in self._live:
                self._live.pop(cut).gone_at = position
        self._top = longest
        if entry.content is not None:
            self.versions[entry.content] = version = Version(entry, position, index)
            is_valid = index is not None and index < shortest
            indexes = range(self.lengths[position - 1][0], longest) if index is None else [index]
            self._classify(version, all(i < first or i >= longest - last for i in indexes))
            if self.happened(entry) or (entry in self._overtaken and is_valid):
                self._put(version)
            else:
                for possible in indexes:
                    self.doubtful_of[possible].append(version)
        if entry.kind == "append":
            self._unless_pinned(longest - last - 1, first, entry)
        elif entry.kind == "truncate":
            is_sure = entry.ok and entry.blocks < self.lengths[position - 1][0]
            for kept in self._live.keys() & range(entry.blocks - last, entry.blocks):
                self._live[kept].promotions.append(Promotion(entry, is_sure))
        elif index in self._live and (entry.kind == "demote" or not self.happened(entry)):
            self._live[index].pinned = False
            if index < longest - last:
                self._unless_pinned(index, first, entry)

    def _classify(self, version: Version, in_window: bool) -> None:
        old = self._live.get(version.index)
        kept = version.write.kind == "write" and old is not None and old.pinned
        asked = version.write.options.get("critical")
        version.pinned = kept if asked is None else asked
        if not version.pinned and not in_window:
            version.critical_until = -NEVER

    def _put(self, version: Version) -> None:
        if old := self._live.get(version.index):
            old.gone_at = version.position
        self._live[version.index] = version
        self.versions_of[version.index].append(version)

    def _unless_pinned(self, index: int, first: int, cause: Call) -> None:
        for version in (self._live.get(index), *self.doubtful_of.get(index, [])):
            if version and index >= first and not version.pinned:
                version.critical_until = min(version.critical_until, cause.start)
                if cause.ok:
                    version.surely_bulk_from = min(version.surely_bulk_from, cause.end)
                for promotion in version.promotions:
                    promotion.until = min(promotion.until, cause.start)

    def _frontier(self) -> Frontier:
        facts = [(entry, position) for position, entry in enumerate(self.entries) if entry.ok]
        for read in self.reads:
            version = self.versions.get(read.content)
            if version and not before(read, version.write):
                facts.append((read, version.position))
        return Frontier(facts)

    def _report(self, message: str) -> None:
        self.violations.append(Violation("order", self.session, message))


def _lengths_after(write: Call, index: int | None, length: int) -> list[int]:
    """Empty if the write cannot take effect in a session of this length."""
    if write.kind == "append":
        return [length + 1] if index in (None, length) else []
    if write.kind == "truncate":
        return [min(length, write.blocks)]
    return [length] if index < length else []


def _either(lengths: set) -> str:
    return " or ".join(map(str, sorted(lengths)))
