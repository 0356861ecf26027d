"""Carries out the store's calls for one request, on the store's own thread."""

from __future__ import annotations

import asyncio
import time
from collections import defaultdict
from collections.abc import Iterator, Mapping, Sequence
from concurrent import futures
from contextlib import contextmanager
from typing import Any

from .._errors import Unavailable
from ._branch import Branch, Chunk, Key, seconds_until
from ._stretch import Shared, Stretch


class Allowance:
    """The time for which the store may still hold a request up."""

    def __init__(self, seconds: float):
        self.left_s, self._longest_step_s = seconds, seconds / 10
        self._offered_at: float | None = None

    @contextmanager
    def spending(self) -> Iterator[float]:
        """Gives the deadline for a call to the cluster."""
        deadline, self._offered_at = time.monotonic() + self.left_s, None
        try:
            yield deadline
        finally:
            self.left_s = min(self.left_s, seconds_until(deadline))

    def note_offer(self) -> None:
        """A hit that the engine asks for again and again, with no room to load it, takes time too.

        After a long gap the request was in the engine's queue, so little of that counts.
        """
        now, last = time.monotonic(), self._offered_at
        self.left_s = max(0.0, self.left_s - min(now - (last or now), self._longest_step_s))
        self._offered_at = now


class Request:
    def __init__(self, shared: Shared, prompt: Mapping[bytes, int], timeout_s: float):
        #: For finding and loading the prompt's chunks. The time in the engine's queue is free.
        self.allowance = Allowance(timeout_s)
        # The engine's thread writes these.
        self.opening: futures.Future[None]
        self.jobs: list[futures.Future[Any]] = []
        self.tried: set[Key] = set()
        self.has_given_up = False  # A lookup missed for lack of time, which has been counted.
        #: Where the prompt's chunks are. It does not change once `opening` is done.
        self.found: dict[Key, Branch] = {}
        self._shared, self._outcomes, self._prompt = shared, shared.outcomes, prompt
        self._lost: set[Key] = set()
        lost = self._lost
        self._stretches: dict[int, Stretch] = defaultdict(lambda: Stretch(shared, lost))

    async def open(self) -> bool:
        """Finds the prompt's chunks, and returns whether the cluster answered."""
        for prefix, end in self._prompt.items():
            self._stretch_at(end).ends[prefix] = end
        with self.allowance.spending() as deadline:
            searches = [stretch.find(deadline) for stretch in self._stretches.values()]
            errors = await asyncio.gather(*searches, return_exceptions=True)
        for error in errors:
            if isinstance(error, Exception):
                self._outcomes.add_failure("open", error)
        branches = [b for stretch in self._stretches.values() for b in stretch.branches.values()]
        self.found = {key: branch for branch in branches for key in branch.keys if key}
        return not any(isinstance(error, Unavailable) for error in errors)

    async def apply_ttl(self, seconds: float) -> None:
        """It follows the search, so that no lookup waits for it."""
        await asyncio.wrap_future(self.opening)
        deadline = time.monotonic() + seconds
        await asyncio.gather(*(its.apply_ttl(deadline) for its in self._stretches.values()))

    async def renew(self, deadline: float) -> None:
        await asyncio.gather(*(stretch.renew(deadline) for stretch in self._stretches.values()))

    async def load(self, chunks: Sequence[Chunk]) -> list[Key]:
        by_branch = defaultdict(list)
        for chunk in chunks:
            by_branch[self.found[chunk.key]].append(chunk)
        loaded: list[Key] = []

        # All reads must have ended before the rows are given back, so none may raise.
        async def load_from(branch: Branch) -> None:
            with self._outcomes.counting_failure("load", len(by_branch[branch])):
                loaded.extend(await branch.load(by_branch[branch], self._lost, deadline))

        with self.allowance.spending() as deadline:
            await asyncio.gather(*map(load_from, by_branch))
        return loaded

    async def store(self, chunks: Sequence[Chunk], deadline: float) -> list[Key]:
        await asyncio.wrap_future(self.opening)
        by_stretch = defaultdict(list)
        for chunk in sorted(chunks, key=lambda chunk: chunk.end):
            by_stretch[self._stretch_at(chunk.end)].append(chunk)
        stores = [stretch.store(its, deadline) for stretch, its in by_stretch.items()]
        return [chunk.key for stored in await asyncio.gather(*stores) for chunk in stored]

    async def release(self) -> None:
        for future in (self.opening, *self.jobs):
            if not future.done():
                await asyncio.wrap_future(future)
        for stretch in self._stretches.values():
            for session in stretch.handles:
                session.close()

    def _stretch_at(self, end: int) -> Stretch:
        return self._stretches[(end - 1) // self._shared.stretch_tokens]
