"""Which record holds a version of a block. Histories speak of versions, and nodes of records.

A *place* is an extent's rank in its session and a record's number. Writes take places in the order
of the log, so a version that no look saw lies between its neighbours that some look did see.
"""

from functools import cached_property
from itertools import accumulate

from .history import NEVER, Call
from .holders import Sightings
from .log import Log, Version

Place = tuple[float, float]


class Places:
    def __init__(self, log: Log, seen: Sightings):
        self._log = log
        self._seen = seen

    def of(self, block: dict) -> Place:
        return self.rank(block["extent"]), block["record"]

    def rank(self, extent: str) -> int:
        return self._ranks[extent]

    def looks_at(self, index: int, version: Version | None) -> list[dict]:
        """Those that show this version. One that was still being taken when the block began to be
        replaced counts only if its record is too early to be the successor's."""
        looks = [
            look
            for look in self._seen.looks
            if index < len(look["blocks"])
            and look["blocks"][index]["extent"] is not None
            and (version is None or look["t"] >= version.write.start)
        ]
        if version is None or version.gone_at == NEVER:
            return looks
        replaced = self._replaced_from(version)
        older = [self.of(look["blocks"][index]) for look in looks if look["until"] <= replaced]
        older += [
            place
            for other, place, time in self._known
            if self._last_stored(other, time) < version.gone_at
        ]
        last = max(older, default=(-NEVER, 0))
        return [look for look in looks if self.of(look["blocks"][index]) <= last]

    def bounds(self, version: Version, read: Call) -> tuple[Place, Place]:
        """The first and the last place that the version can have had during the read."""
        stored = self._last_stored(version, read.end)
        highs = [
            (extent, number - self._writes_between(stored, other.position))
            for other, (extent, number), _ in self._known
            if other.position > stored
        ]
        highs += [
            (self.rank(list(line["extents"])[-1]), NEVER)
            for line in self._seen.layouts
            if line["t"] > self._log.entries[stored].end
        ]
        high = min(highs, default=(NEVER, 0))
        lows = [
            (extent, number + self._writes_between(position, version.position))
            for other, (extent, number), time in self._known
            if (position := self._last_stored(other, time)) < version.position
        ]
        # One that lies beyond `high` was moved there by compaction.
        return max((low for low in lows if low <= high), default=(-NEVER, 0)), high

    def of_other_blocks(self, index: int) -> set[Place]:
        return {
            self.of(block)
            for look in self._seen.looks
            for other, block in enumerate(look["blocks"])
            if other != index and block["extent"] is not None
        }

    @cached_property
    def _ranks(self) -> dict[str, int]:
        names = dict.fromkeys(name for line in self._seen.layouts for name in line["extents"])
        return {name: rank for rank, name in enumerate(names)}

    @cached_property
    def _known(self) -> list[tuple[Version, Place, int]]:
        """Each version that was current all through some look, where the first saw it, and when."""
        known = {}
        for look in self._seen.looks:
            for index, block in enumerate(look["blocks"]):
                for version in self._log.versions_of.get(index, []) if block["extent"] else []:
                    is_written = version.write.ok and version.write.end < look["t"]
                    if is_written and look["until"] <= self._replaced_from(version):
                        known.setdefault(version, (version, self.of(block), look["until"]))
        return list(known.values())

    def _replaced_from(self, version: Version) -> float:
        return NEVER if version.gone_at == NEVER else self._log.entries[version.gone_at].start

    def _last_stored(self, version: Version, time: float) -> int:
        """The last position at which, by then, it may have been given a record."""
        again = [at for at in version.promoted_at if self._log.entries[at].start <= time]
        return max(again, default=version.position)

    def _writes_between(self, first: int, last: int) -> int:
        """At least how far apart the records of two positions are."""
        return self._writes_up_to[last - 1] - self._writes_up_to[first] + 1

    @cached_property
    def _writes_up_to(self) -> list[int]:
        return list(accumulate(int(e.ok and e.content is not None) for e in self._log.entries))
