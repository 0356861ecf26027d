"""Which branch holds, or is to hold, each position of one request's tokens. Nothing here does IO.

Every request with a given prefix must find it in the same branch, whatever was stored first. So a
branch only grows at its far end. What lies between two of its positions belongs to another branch,
named by the prefix at which that gap begins, just as what diverges from it does.

Say that "a" holds "ab", and a request with "abcdXY" stores "XY" before "cd". A request with "abcdPQ"
cannot tell from hashes that "XY" follows its own "cd", so it begins the branch "abc". The first one
puts its "cd" there too, or finds that it is there already.

A position is the number of tokens that a prefix has. A branch goes by the position that names it.
"""

from __future__ import annotations

from bisect import bisect_right
from collections.abc import Mapping, Sequence

from ._branch import Key


class Route:
    def __init__(self, ends: Mapping[bytes, int], branches: Mapping[int, Sequence[Key | None]]):
        """`ends` has the position of each of the request's prefixes, and `branches` their keys."""
        self._positions = sorted(ends.values())
        self._held = {
            start: [ends.get(key.prefix) for key in keys if key]  # None is another request's.
            for start, keys in sorted(branches.items())
        }
        self._homes = {end: at for at, held in self._held.items() for end in (at, *held) if end}
        self._homed = sorted(self._homes)

    def after(self, position: int) -> int:
        """The request's next position, or 0."""
        place = bisect_right(self._positions, position)
        return self._positions[place] if place < len(self._positions) else 0

    def nearest(self, position: int) -> tuple[int, int]:
        """The last position up to this one that has a branch, and that branch. Zeros if none."""
        place = bisect_right(self._homed, position)
        return (end := self._homed[place - 1], self._homes[end]) if place else (0, 0)

    def reach(self, start: int) -> int:
        """The furthest position at which the branch agrees with the request."""
        return max([start, *filter(None, self._held[start])])

    def turns(self) -> set[int]:
        """The positions that may name a branch: the first, and wherever a known one leaves off.

        Release 0.2.0 filled gaps in the same branch. So a position that came after a later one, or
        after another request's, counts as a gap too, and a branch may begin behind it.
        """
        turns = {self.after(0)}
        for start, held in self._held.items():
            in_order = [start]
            for end in held:
                if end is None:
                    break
                if end > in_order[-1]:
                    in_order.append(end)
            turns |= set(map(self.after, in_order)).difference(in_order)
            turns |= set(map(self.after, filter(None, held))).difference(held)
        return turns - {0}
