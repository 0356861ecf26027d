"""What one process remembers of a space's packs. It saves searching, and may be out of date."""

from __future__ import annotations

import threading
from collections.abc import Sequence

from ._pack import Pack

# A handle keeps a header for each block, so these limits come to some tens of MB.
_MOST_PACKS = 2048
_MOST_BLOCKS = 1 << 17
_MOST_AWAITED = 1 << 16


class Index:
    """Any thread may use it."""

    def __init__(self, blocks_of_a_chunk: int) -> None:
        #: The pack that holds each key. Reading it needs no lock.
        self.homes: dict[str, Pack] = {}
        self._most_keys = _MOST_BLOCKS // blocks_of_a_chunk
        self._packs: dict[str, Pack] = {}  # By head, in the order in which they were opened.
        self._predecessors: tuple[dict[str, str], dict[str, str]] = {}, {}  # The newer first.
        self._lock = threading.Lock()

    def add(self, pack: Pack, appended: Sequence[str] = ()) -> None:
        """The pack replaces another handle on its session, unless that has overtaken it."""
        with self._lock:
            pack.add(appended)
            old = self._packs.get(pack.head)
            if old and old.grown_at > pack.used_at and old.length > pack.length:
                return
            self._packs.pop(pack.head, None)
            self._packs[pack.head] = pack
            self.homes.update(dict.fromkeys(appended if old is pack else pack.places, pack))
            if old and old is not pack:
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

    def note_predecessors(self, of_keys: dict[str, str]) -> None:
        """Remembers what came before keys that were not found, since they may soon be saved."""
        with self._lock:
            if len(newer := self._predecessors[0]) > _MOST_AWAITED:
                self._predecessors = {}, newer
            self._predecessors[0].update(of_keys)

    def predecessor(self, key: str) -> str | None:
        """It is empty for the first key of a search, and None for a key that was in none."""
        newer, older = self._predecessors
        return newer.get(key, older.get(key))

    def _drop(self, pack: Pack) -> None:
        if self._packs.get(pack.head) is pack:
            del self._packs[pack.head]
        for key in pack.places:
            if self.homes.get(key) is pack:
                del self.homes[key]
