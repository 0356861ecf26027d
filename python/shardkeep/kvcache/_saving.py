"""Adds chunks to packs, such that a search finds them. `_search` has the rule.

Writers do not coordinate. One that meets a rival looks again at what is there, and takes the
rival's pack over only once that has stopped growing. At worst a chunk is stored or computed twice.
"""

from __future__ import annotations

import random
import time
from collections.abc import Iterable, Sequence
from itertools import repeat, takewhile

from .._errors import Exists, Fenced, InDoubt, Lost, NotFound
from ._branch import seconds_until
from ._finder import Finder
from ._pack import Pack
from ._search import Search

_LEAST_PAUSE_S = 0.05  # In which a rival that is alive usually adds a block.


class Saving:
    """Chunks that may lie one after another. `lead` has the keys by which a search comes to them.

    It looks for `patience` of them before it concludes that they are new.
    """

    def __init__(
        self,
        finder: Finder,
        lead: Sequence[str],
        keys: Sequence[str],
        blocks: Sequence[memoryview],
        patience: int,
        deadline: float,
    ):
        self._finder, self._link, self._index = finder, finder.link, finder.index
        self._lead, self._keys, self._blocks, self._patience = lead, keys, blocks, patience
        self._began, self._deadline = time.monotonic(), deadline
        self._done = 0
        #: The pack of each key that is stored.
        self.homes: dict[str, Pack] = {}
        #: The keys without whose signposts another process would not find those, and their packs.
        self.turns: dict[str, Pack] = {}
        #: The keys that it has stored behind a missing one, which no way leads to yet.
        self.behind_a_hole: list[str] = []
        self._head = ""  # Of the pack that was tried last.

    def run(self) -> None:
        try:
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
        search = self._search(rest := self._keys[self._done :])
        if held := list(takewhile(search.homes.__contains__, rest)):
            self._finish(held, map(search.homes.__getitem__, held))
            return
        previous = self._lead[-1] if self._lead else ""
        pack = search.homes.get(previous)
        if previous and not pack and not self.behind_a_hole:
            self.behind_a_hole = list(rest)
        if pack and self._may_extend(pack, previous):
            pack = self._take_over(pack)
        elif pack and rest[0] in pack.places:  # Another thread has added it since the search.
            return
        else:
            pack = self._begin(rest[0])
        with pack.writing:  # Another thread may have been quicker, and the next step looks again.
            if not pack.has_failed and (
                pack.ends_with(previous) if pack.length else pack.head == rest[0]
            ):
                self._append(pack, rest[: self._finder.layout.pack_chunks - pack.length])

    def _search(self, rest: Sequence[str]) -> Search:
        search = Search(self._finder, self._began, self._deadline, expects_new=True)
        search.follow(rest, self._patience, self._lead)
        self.turns |= search.turns
        if pack := search.starts.get(rest[0]):
            self.turns[rest[0]] = pack
        return search

    def _take_over(self, pack: Pack) -> Pack:
        self._head, is_ours = pack.head, pack.is_owned and not pack.has_failed
        return pack if is_ours else self._finder.resume(pack.head, self._deadline)

    def _begin(self, key: str) -> Pack:
        is_abandoned, self._head = self._head == key, key
        return (self._finder.resume if is_abandoned else self._finder.create)(key, self._deadline)

    def _append(self, pack: Pack, keys: Sequence[str]) -> None:
        # It stops at a key that may be stored, which the next step looks for.
        keys = keys[: [False, *map(self._index.homes.__contains__, keys[1:]), True].index(True)]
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
        self._finish(keys, repeat(pack))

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

    def _finish(self, keys: Sequence[str], packs: Iterable[Pack]) -> None:
        self.homes.update(zip(keys, packs))
        self._lead = keys[-1:]
        self._done += len(keys)
