"""What one process remembers of a space's packs. It saves searching, and may be out of date."""

from __future__ import annotations

import threading
from collections import deque
from collections.abc import Sequence
from typing import Generic, TypeVar

from ._pack import Pack

# A handle keeps a header for each block, so these limits come to some tens of MB.
_MOST_PACKS = 2048
_MOST_BLOCKS = 1 << 17
_MOST_NOTES = 1 << 16
# The two lookups of one sequence have fewer than this many of other sequences between them.
_NEAR_LOOKUPS = 8

T = TypeVar("T")


class Notes(Generic[T]):
    """Something about each of the latest keys. Any thread may use it."""

    def __init__(self) -> None:
        self._generations: tuple[dict[str, T], dict[str, T]] = {}, {}  # The newer first.
        self._lock = threading.Lock()

    def update(self, notes: dict[str, T]) -> None:
        with self._lock:
            if notes and len(newer := self._generations[0]) > _MOST_NOTES:
                self._generations = {}, newer
            self._generations[0].update(notes)

    def get(self, key: str) -> T | None:
        newer, older = self._generations
        return newer.get(key, older.get(key))


class Index:
    """Any thread may use it."""

    def __init__(self, blocks_of_a_chunk: int) -> None:
        #: The pack that holds each key. Reading it needs no lock.
        self.homes: dict[str, Pack] = {}
        #: What came before keys that were not found, since they may soon be saved. It is empty for
        #: the first key of a search.
        self.predecessors = Notes[str]()
        #: When all the packs of a stretch were last renewed, by its last key.
        self.renewals = Notes[float]()
        #: The heads of the packs of keys that a search has found, and for which there was no room.
        self.overflow = Notes[str]()
        # For each of the last lookups, its last key and those of its neighbours.
        self._lookups: deque[tuple[Sequence[str], set[str]]] = deque(maxlen=_NEAR_LOOKUPS)
        self._beside = Notes[set[str]]()  # The latter, by the lookup's first key.
        self._most_keys = _MOST_BLOCKS // blocks_of_a_chunk
        self._packs: dict[str, Pack] = {}  # By head, in the order of their last use.
        self._lock = threading.Lock()

    def pack(self, head: str) -> Pack | None:
        with self._lock:
            return self._packs.get(head)

    def prefer(self, pack: Pack, keys: Sequence[str]) -> None:
        """A search has found these keys in this pack, so the next one should go on from there."""
        with self._lock:
            if self._packs.get(pack.head) is pack:
                self._packs[pack.head] = self._packs.pop(pack.head)
                self.homes.update(dict.fromkeys(keys, pack))

    def add(self, pack: Pack, appended: Sequence[str] = ()) -> None:
        """The pack replaces another handle on its session, unless that has overtaken it."""
        with self._lock:
            pack.add(appended)
            old = self._packs.get(pack.head)
            if old and old.grown_at > pack.used_at and old.length > pack.length:
                return
            self._packs.pop(pack.head, None)
            self._packs[pack.head] = pack
            if old is not pack:  # A key that another pack has too stays where it was last found.
                own = (key for key in pack.places if self.homes.get(key, pack).head == pack.head)
                self.homes.update(dict.fromkeys(own, pack))
            self.homes.update(dict.fromkeys(appended, pack))
            if old and old is not pack:
                pack.signposts = old.signposts
                self._drop(old)
            while len(self._packs) > (1 if len(self.homes) > self._most_keys else _MOST_PACKS):
                self._drop(next(iter(self._packs.values())))

    def remove(self, head: str, as_of: float) -> None:
        """Forgets a pack, unless another thread has had news of it since that time."""
        with self._lock:
            if (pack := self._packs.get(head)) and pack.grown_at < as_of:
                self._drop(pack)

    def clear(self) -> None:
        with self._lock:
            self._packs.clear()
            self.homes.clear()

    def note_lookup(self, keys: Sequence[str]) -> None:
        with self._lock:
            own, beside = keys[-1:], set[str]()
            for theirs, beside_theirs in self._lookups:
                beside.update(theirs)
                beside_theirs.update(own)
            self._lookups.append((own, beside))
            self._beside.update({key: beside for key in keys[:1] if key not in self.homes})

    def heads_beside(self, key: str) -> set[str]:
        """The packs that a lookup which began with this key may be going on from."""
        with self._lock:
            ends = ((last, self.homes.get(last)) for last in self._beside.get(key) or ())
            return {pack.head for last, pack in ends if pack and pack.ends_with(last)}

    def way_to(self, key: str | None) -> list[str]:
        """This key and its predecessors, from the earliest at which a search can begin, if any."""
        way: dict[str, None] = {}
        usable = 0
        while key and key not in way:
            way[key], previous = None, self.predecessors.get(key)
            if previous == "" or key in self.homes:
                usable = len(way)
            key = previous
        return list(way)[:usable][::-1]

    def _drop(self, pack: Pack) -> None:
        if self._packs.get(pack.head) is pack:
            del self._packs[pack.head]
        for key in pack.places:
            if self.homes.get(key) is pack:
                del self.homes[key]
