"""Adds chunks to packs, such that a search finds them. `_finder` has the rule.

Writers do not coordinate. One that meets a rival looks again at what is there, and takes the
rival's pack over only once that has stopped growing. At worst a chunk is stored or computed twice.
"""

from __future__ import annotations

import random
import time
from collections.abc import Sequence
from itertools import takewhile

from .._errors import Exists, Fenced, InDoubt, Lost, NotFound
from ._branch import seconds_until
from ._finder import Finder
from ._pack import Pack

_LEAST_PAUSE_S = 0.05  # In which a rival that is alive usually adds a block.


class Saving:
    """Chunks that may lie one after another. The first follows `previous`, unless that is empty."""

    def __init__(
        self,
        finder: Finder,
        previous: str | None,
        keys: Sequence[str],
        blocks: Sequence[memoryview],
        deadline: float,
    ):
        self._finder, self._link, self._index = finder, finder.link, finder.index
        self._previous, self._keys, self._blocks = previous or "", keys, blocks
        self._began, self._deadline = time.monotonic(), deadline
        self._done = 0
        #: The head of the pack of each key that is stored.
        self.heads: dict[str, str] = {}
        self._head = ""  # Of the pack that was tried last.

    def run(self) -> None:
        try:
            self._finder.renew(self._keys, self._deadline)
            while self._done < len(self._keys):
                try:
                    self._step()
                except (Exists, Fenced, InDoubt, Lost, NotFound):
                    if not seconds_until(self._deadline):
                        raise
                    self._link.outcomes.add("store", "raced")
                    self._let_rival_finish()
        except Exception as error:  # noqa: BLE001
            self._link.add_failure("store", error, len(self._keys) - self._done)

    def _step(self) -> None:
        homes, rest = self._index.homes, self._keys[self._done :]
        if home := homes.get(rest[0]):
            held = list(takewhile(home.places.__contains__, rest))
            self._finish(held, home)
            return
        previous = self._keys[self._done - 1] if self._done else self._previous
        pack = self._own_pack(previous, rest[0])
        with pack.writing:  # Another thread may have been quicker, and the next step looks again.
            if not pack.has_failed and (
                pack.ends_with(previous) if pack.length else pack.head == rest[0]
            ):
                self._append(pack, rest[: self._finder.layout.pack_chunks - pack.length])

    def _own_pack(self, previous: str, key: str) -> Pack:
        finder, pack = self._finder, self._index.homes.get(previous)
        if pack and self._may_extend(pack, previous):
            self._head = pack.head
            is_ours = pack.is_owned and not pack.has_failed
            return pack if is_ours else finder.resume(pack.head, self._deadline)
        is_abandoned, self._head = self._head == key, key
        return (finder.resume if is_abandoned else finder.create)(key, self._deadline)

    def _append(self, pack: Pack, keys: Sequence[str]) -> None:
        keys = keys[: [*map(self._index.homes.__contains__, keys), True].index(True)]
        if len(set(keys)) < len(keys):  # A session cannot have two blocks of one name.
            keys = keys[:1]
        blocks = self._blocks[self._finder.layout.span(self._done, len(keys))]
        try:
            pack.append(keys, blocks, self._deadline)
        except BaseException:
            pack.has_failed = True
            raise
        self._index.add(pack, keys)
        self._link.outcomes.add("store", "ok", len(keys))
        self._finish(keys, pack)

    def _may_extend(self, pack: Pack, previous: str) -> bool:
        return (
            pack.ends_with(previous)
            and pack.length < self._finder.layout.pack_chunks
            and (pack.options.ttl, pack.options.evictable) == (self._link.ttl, self._link.evictable)
        )

    def _let_rival_finish(self) -> None:
        length = -1
        while pack := self._finder.open(self._head, self._deadline):
            if pack.length == length or self._keys[-1] in pack.places:
                return
            length = pack.length
            # The pause grows with the time spent, so that rivals soon let each other finish.
            pause = _LEAST_PAUSE_S + random.random() * (time.monotonic() - self._began) / 2
            time.sleep(min(pause, seconds_until(self._deadline)))
        self._head = ""

    def _finish(self, keys: Sequence[str], pack: Pack) -> None:
        self.heads.update(dict.fromkeys(keys, pack.head))
        self._done += len(keys)
