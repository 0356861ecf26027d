"""Finds and extends the branches that hold one stretch of a request's tokens.

A branch is named by the prefix at which it begins. If "a" holds "abc" and a request has "abXY", the
request follows that branch up to "ab", and goes on in the branch "abX", which it creates if there
is none. So a shared prefix is stored once, and no index is needed. `_route` has the exact rule.

Tokens are divided into stretches of a fixed length, and a branch stays within one. All stretches
can then be searched at once, and a prefix that is in use keeps only a short tail from eviction.

Requests do not coordinate, even within a process. They read through read-only handles, and take a
branch over only to change it. One that is fenced looks again at what is there.
"""

from __future__ import annotations

import asyncio
import random
import time
from collections.abc import Sequence
from contextlib import suppress
from itertools import takewhile
from typing import Any, NamedTuple

from .. import aio
from .._errors import Exists, Fenced, InDoubt, Lost, NotFound
from .._handles import BlockInfo
from ._branch import Branch, Chunk, Key, Rows, needs_renewal, seconds_until
from ._outcomes import Outcomes
from ._route import Route


class Shared(NamedTuple):
    """What all the requests of a store have in common."""

    client: aio.Client
    rows: Rows
    outcomes: Outcomes
    namespace: str
    stretch_tokens: int
    ttl: float | None  # As a handle shows it.
    evictable: bool


async def _describe_blocks(session: aio.Session, deadline: float) -> Sequence[BlockInfo]:
    """A block whose name is lost is given none, so that its chunk is cut off and stored again."""
    try:
        return await session.list(timeout=seconds_until(deadline))
    except Lost as lost:
        if not (hidden := set(lost.blocks)):
            raise
    return [
        BlockInfo(index, 0, False, "") if index in hidden else await session.info(index)
        for index in range(len(session))
    ]


class Stretch:
    def __init__(self, shared: Shared, lost: set[Key]):
        self.ends: dict[bytes, int] = {}  # The request's prefixes that end in this stretch.
        self.branches: dict[int, Branch] = {}  # By the end of the prefix that names each.
        self.handles: list[aio.Session] = []  # A load may be using one that has been replaced.
        self._shared, self._lost, self._used_at = shared, lost, time.monotonic()
        self._has_failed = False  # Nothing more is stored.
        self._writing = asyncio.Lock()

    async def find(self, deadline: float) -> None:
        """Opens the branches, which keeps them from eviction."""
        self.branches, self._has_failed = {}, True
        tried: set[int] = set()
        while turns := sorted(self._route().turns() - tried):
            tried.update(turns)
            searches = [self._look_for(start, deadline) for start in turns]
            for error in await asyncio.gather(*searches, return_exceptions=True):
                if error:
                    raise error
        self._has_failed = False

    async def apply_ttl(self, deadline: float) -> None:
        """Gives the store's time to live to the branches that were made with another."""
        outcomes, ttl = self._shared.outcomes, self._shared.ttl
        async with self._writing:
            for start, branch in list(self.branches.items()):
                if branch.options.ttl != ttl:
                    # A rival sets it itself, or has deleted the branch.
                    with outcomes.counting_failure("set_ttl"), suppress(Fenced, NotFound):
                        await self._attach("resume", start, deadline)
                        await self.branches[start].set_ttl(ttl, deadline)

    async def renew(self, deadline: float) -> None:
        """Keeps the branches from expiry and eviction during a long request."""
        shared = self._shared
        if not needs_renewal(self._used_at, shared.ttl):
            return
        self._used_at = time.monotonic()
        for name in list(map(self._name, self.branches)):
            with shared.outcomes.counting_failure("open"), suppress(NotFound):
                async with shared.client.open(name, touch=True, timeout=seconds_until(deadline)):
                    pass

    async def store(self, chunks: Sequence[Chunk], deadline: float) -> set[Chunk]:
        """Adds the sorted chunks that the branches lack, and returns all that they then have."""
        self.ends.update((chunk.key.prefix, chunk.end) for chunk in chunks)
        async with self._writing:
            began = time.monotonic()
            try:
                if not self._has_failed and len(self._missing(chunks)) < len(chunks):
                    await self._catch_up(deadline)
                while (missing := self._missing(chunks)) and not self._has_failed:
                    await self._try_a_step(missing, began, deadline)
                self._shared.outcomes.add("store", "skipped", len(missing))
            except Exception as error:  # noqa: BLE001
                self._has_failed, missing = True, self._missing(chunks)
                self._shared.outcomes.add_failure("store", error, len(missing))
        return set(chunks).difference(missing)

    async def _catch_up(self, deadline: float) -> None:
        """A chunk that was found a while ago is not confirmed unless it is still there."""
        changes = [branch.has_changed(deadline) for branch in self.branches.values()]
        if any(await asyncio.gather(*changes, return_exceptions=True)):
            await self.find(deadline)

    async def _look_for(self, start: int, deadline: float) -> None:
        try:
            await self._attach("open", start, deadline, touch=True)
        except NotFound:
            self._shared.outcomes.add("open", "not_found")
        except Lost as lost:
            self._shared.outcomes.add_failure("open", lost)
            # The name would otherwise stay unusable. It may be another server's new branch by now.
            name, timeout = self._name(start), seconds_until(deadline)
            _, undecided = await self._shared.client.delete_lost(name, timeout=timeout)
            if name in undecided:
                raise undecided[name] from lost

    async def _try_a_step(self, missing: Sequence[Chunk], began: float, deadline: float) -> None:
        try:
            await self._step(missing, deadline)
        except (Exists, Fenced, InDoubt, NotFound):
            # The pause grows with the time spent, so that rivals soon let each other finish.
            pause = random.random() * (time.monotonic() - began)
            if pause >= seconds_until(deadline):
                raise
            self._shared.outcomes.add("store", "raced")
            await asyncio.sleep(pause)
            await self.find(deadline)

    async def _step(self, missing: Sequence[Chunk], deadline: float) -> None:
        """Brings the first of the chunks closer to being stored."""
        first, route = missing[0], self._route()
        position, start = route.nearest(first.end)
        if not start:
            await self._create(route.after(0), deadline)
            return
        branch, reach = self.branches[start], route.reach(start)
        sound = self._sound(branch)
        is_foreign = any(key and key.prefix not in self.ends for key in sound)
        # That option is fixed, so new chunks get theirs in a branch of their own.
        is_alike = not sound or branch.options.evictable == self._shared.evictable
        if position < first.end and (is_foreign or position < reach or not is_alike):
            await self._create(route.after(position), deadline)
        elif not branch.is_owned:
            await self._attach("resume", start, deadline)
        elif len(sound) < len(branch.keys):
            await branch.cut(len(sound), deadline)
            # Somebody may have begun a branch beside those chunks.
            route = self._route()
            if (turn := route.after(route.reach(start))) and turn not in self.branches:
                await self._look_for(turn, deadline)
        else:
            far_end = (reach, start) if is_alike and not is_foreign else None
            batch = [c for c in missing if route.nearest(c.end) in ((c.end, start), far_end)]
            self._lost.difference_update(chunk.key for chunk in batch)
            await branch.append(batch, deadline)

    async def _create(self, start: int, deadline: float) -> None:
        shared = self._shared
        await self._attach("create", start, deadline, ttl=shared.ttl, evictable=shared.evictable)

    async def _attach(self, call: str, start: int, deadline: float, **options: Any) -> None:
        client, rows, outcomes, *_ = self._shared
        name, timeout = self._name(start), seconds_until(deadline)
        self.handles.append(
            session := await getattr(client, call)(name, timeout=timeout, **options)
        )
        blocks = await _describe_blocks(session, deadline)
        self.branches[start] = Branch(session, blocks, rows, outcomes, is_owned=call != "open")
        outcomes.add(call, "ok")

    def _sound(self, branch: Branch) -> list[Key | None]:
        """The keys before the first unusable chunk. The rest is cut off and stored again."""
        return list(takewhile(lambda key: key and key not in self._lost, branch.keys))

    def _missing(self, chunks: Sequence[Chunk]) -> list[Chunk]:
        held = {key for branch in self.branches.values() for key in self._sound(branch)}
        return [chunk for chunk in chunks if chunk.key not in held]

    def _route(self) -> Route:
        return Route(self.ends, {start: branch.keys for start, branch in self.branches.items()})

    def _name(self, start: int) -> str:
        prefix = next(prefix for prefix, end in self.ends.items() if end == start)
        return self._shared.namespace + prefix.hex()
