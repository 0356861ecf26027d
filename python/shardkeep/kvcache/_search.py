"""Follows a sequence of keys through its packs, by a way that any other process would find too.

A pack is named by its first key, its head. A key that was saved after a known predecessor lies just
behind that one, or is a head. So a search follows a pack for as long as that agrees, and then opens
the pack of the next key. To enter a pack at any other key takes a signpost: an empty session named
"key>head". The index can stand in for one, and the search then sees to it that there is one.
"""

from __future__ import annotations

from collections.abc import Iterable, Sequence
from functools import partial
from itertools import takewhile

from .._errors import Error
from ._finder import Finder
from ._pack import NEVER, Pack


class Search:
    """It holds its packs itself, so it may pass more of them than the index keeps.

    It believes no handle that has not heard from the cluster `since` that time. If it
    `expects_new` keys, it opens only the packs that a listing has shown, which saves a call.
    """

    def __init__(self, finder: Finder, since: float, deadline: float, expects_new: bool = False):
        self._finder, self._index, self._link = finder, finder.index, finder.link
        self._since, self._deadline, self._expects_new = since, deadline, expects_new
        #: The pack of each key that has been found.
        self.homes: dict[str, Pack] = {}
        #: The keys at which the way needs a signpost, and the packs that it enters there.
        self.turns: dict[str, Pack] = {}
        #: Likewise where it began within a pack. Others may come there from further back.
        self.starts: dict[str, Pack] = {}
        self._packs: dict[str, Pack | Error | None] = {}  # By head.

    def follow(self, keys: Sequence[str], patience: int, lead: Sequence[str] = ()) -> None:
        """Finds the keys, and those that `lead` to them, until `patience` in a row are missing."""
        self._walk([*lead, *keys], patience, goes_on=bool(lead))
        if lead and self.homes.keys().isdisjoint([lead[-1], *keys[:1]]):  # It has met a hole.
            self._walk(keys, patience)

    def _walk(self, keys: Sequence[str], patience: int, goes_on: bool = False) -> None:
        """If it `goes_on`, it begins in the pack in which the last search met the first key."""
        self._fetch(pack.head for pack in set(map(self._index.homes.get, keys)) if pack)
        # Packs may overlap, so it looks wherever one leaves off, even at a key that another has.
        places, asked_until = {0}, 0
        while places and (at := min(places)) < len(keys):
            places.remove(at)
            if pack := self._pack_at(keys[at], not at, goes_on and not at):
                places.add(self._enter(pack, keys, at))
                continue
            # It looks ahead only from a hole, or it would find packs that others pass by.
            for count in (1, patience):
                first, asked_until = max(at, asked_until), max(at + count, asked_until)
                places |= self._follow_signposts(keys, first, asked_until)
                if keys[at] in self.homes:
                    break

    def _pack_at(self, key: str, is_start: bool, goes_on: bool) -> Pack | None:
        hint = self._index.homes.get(key)
        # Others try the pack of this name before any signpost, so a new one would not help them.
        is_tried = not (is_start or key in hint.signposts) if hint else not self._expects_new
        heads = [key] if is_tried or self._index.pack(key) else []
        if hint:
            heads.insert(0 if goes_on else 1, hint.head)
        elif head := self._index.overflow.get(key):
            heads.append(head)
        packs = map(self._pack_named, heads)
        return next((pack for pack in packs if pack and key in pack.places), None)

    def _follow_signposts(self, keys: Sequence[str], first: int, end: int) -> set[int]:
        """Returns the places at which their packs leave off."""
        listed, places = self._finder.list_heads(keys[first:end], self._deadline), set()
        for key, heads in listed.items():
            if key in heads and not self._packs.get(key):  # It has appeared since it was tried.
                self._packs.pop(key, None)
        self._fetch(head for heads in listed.values() for head in heads)
        for at, key in enumerate(keys[first:end], first):
            for pack in map(self._pack_named, listed[key]):
                if pack and key in pack.places:
                    if key != pack.head:
                        pack.signposts.setdefault(key, NEVER)
                    if self.homes.get(key) is not pack:
                        places.add(self._enter(pack, keys, at))
        return places

    def _enter(self, pack: Pack, keys: Sequence[str], at: int) -> int:
        """Returns the place at which the pack leaves off."""
        held = list(takewhile(pack.places.__contains__, keys[at : at + len(pack.places)]))
        self.homes.update(dict.fromkeys(held, pack))
        self._index.prefer(pack, held)
        has_grown = at and self.homes.get(keys[at - 1]) is pack
        if keys[at] != pack.head and not has_grown:
            (self.turns if at else self.starts)[keys[at]] = pack
        return at + len(held)

    def _pack_named(self, head: str) -> Pack | None:
        self._fetch([head])
        if isinstance(pack := self._packs[head], Error):
            raise pack
        return pack

    def _fetch(self, heads: Iterable[str]) -> None:
        """It works side by side. An error ends the search only once that has come to its pack."""

        def fetch(head: str) -> None:
            try:
                self._packs[head] = self._finder.use(head, self._since, self._deadline)
            except Error as error:
                self._packs[head] = error

        self._link.run_all([partial(fetch, head) for head in set(heads) if head not in self._packs])
