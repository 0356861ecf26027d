"""Finds and extends the branches that hold one stretch of a request's tokens.

A branch is named by the prefix at which it begins. If "a" holds "abc" and a request has "abXY", the
request follows that branch up to "ab", and goes on in the branch "abX", which it creates if there
is none. So a shared prefix is stored once, and no index is needed.

Tokens are divided into stretches of a fixed length, and a branch stays within one. All stretches
can then be searched at once, and a prefix that is in use keeps only a short tail from eviction.

Requests do not coordinate, even within a process. They read through read-only handles, and take a
branch over only to change it. One that is fenced looks again at what is there.

A request stores its chunks in the order of their tokens. If "a" held "ab" and then the "d" of "abcd",
a request with "abcX" could not tell that it shares "c". It would begin the branch "abc", which
nobody finds once "c" has been added to "a".
"""

from __future__ import annotations

import asyncio
import random
import time
from collections import defaultdict
from collections.abc import Sequence
from contextlib import suppress
from itertools import takewhile
from typing import Any, NamedTuple

from .. import aio
from .._errors import Exists, Fenced, InDoubt, Lost, LostForNow, NotFound
from .._handles import BlockInfo
from ._branch import Branch, Chunk, Key, Rows, seconds_until
from ._outcomes import Outcomes

# The share of its time for which a store waits for earlier chunks. The engine may never offer them.
_PATIENCE = 0.1


class Shared(NamedTuple):
    """What all the requests of a store have in common."""

    client: aio.Client
    rows: Rows
    outcomes: Outcomes
    namespace: str
    stretch_tokens: int
    create_options: dict[str, Any]


async def _describe_blocks(session: aio.Session, deadline: float) -> Sequence[BlockInfo]:
    """A block whose name is lost is given none, so that its chunk is cut off and stored again."""
    try:
        return await session.list(timeout=seconds_until(deadline))
    except (Lost, LostForNow) as lost:
        if not (hidden := set(lost.blocks)):
            raise
    return [
        BlockInfo(index, 0, False, "") if index in hidden else await session.info(index)
        for index in range(len(session))
    ]


class Stretch:
    def __init__(self, shared: Shared, prompt_tokens: int, lost: set[Key]):
        self.ends: dict[bytes, int] = {}  # The request's prefixes that end in this stretch.
        self.branches: dict[int, Branch] = {}  # By the end of the prefix that names each.
        self.handles: list[aio.Session] = []  # A load may be using one that has been replaced.
        self._shared, self._prompt_tokens, self._lost = shared, prompt_tokens, lost
        self._has_failed = False  # Nothing more is stored.
        self._writing = asyncio.Lock()
        self._stores: list[tuple[Sequence[Chunk], float]] = []  # Those running, with deadlines.
        self._offers: dict[int, asyncio.Future[None]] = defaultdict(asyncio.Future)  # By end.
        self._settled = 0  # No store waits for a chunk that ends here or earlier.

    async def find(self, deadline: float) -> None:
        """Opens the branches, which keeps them from eviction."""
        self.branches, self._has_failed, reach = {}, True, 0
        try:
            while start := self._end_after(reach):
                await self._attach("open", start, deadline, touch=True)
                reach = self._reach(start)
                self._settled = max(self._settled, reach)
        except NotFound:
            self._shared.outcomes.add("open", "not_found")
        except Lost as lost:
            self._shared.outcomes.add_failure("open", lost)
            with suppress(NotFound):  # The name would otherwise stay unusable for good.
                timeout = seconds_until(deadline)
                await self._shared.client.delete(self._name(start), force=True, timeout=timeout)
        self._has_failed = False

    async def store(self, chunks: Sequence[Chunk], deadline: float) -> set[Chunk]:
        """Adds the sorted chunks that the branches lack, and returns all that they then have."""
        self.ends.update((chunk.key.prefix, chunk.end) for chunk in chunks)
        self._stores.append((chunks, deadline))
        await self._wait_for_earlier_chunks(chunks, deadline)
        async with self._writing:
            # The other stores keep their rows meanwhile, because they need the lock to end.
            due = {c.key: c for its, _ in self._stores for c in its if c.end <= chunks[-1].end}
            ordered = sorted(due.values(), key=lambda chunk: chunk.end)
            began, earliest = time.monotonic(), min(its for _, its in self._stores)
            self._stores.remove((chunks, deadline))
            try:
                while (missing := self._missing(ordered)) and not self._has_failed:
                    await self._try_a_step(missing, began, earliest)
                self._shared.outcomes.add("store", "skipped", len(self._missing(chunks)))
            except Exception as error:  # noqa: BLE001
                self._has_failed = True
                self._shared.outcomes.add_failure("store", error, len(self._missing(chunks)))
            return set(chunks).difference(self._missing(chunks))

    async def _wait_for_earlier_chunks(self, chunks: Sequence[Chunk], deadline: float) -> None:
        """An engine offers a chunk late if it was still copying it for another request."""
        for chunk in chunks:
            if not self._offers[chunk.end].done():
                self._offers[chunk.end].set_result(None)
        earlier = [end for end in self.ends.values() if self._settled < end < chunks[-1].end]
        if late := [self._offers[end] for end in earlier if not self._offers[end].done()]:
            await asyncio.wait(late, timeout=_PATIENCE * seconds_until(deadline))
        self._settled = max(self._settled, chunks[-1].end)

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
        first, options = missing[0], self._shared.create_options
        if not (start := self._start_for(first)):
            return await self._attach("create", self._end_after(0), deadline, **options)
        branch, reach = self.branches[start], self._reach(start)
        sound = self._sound(branch)
        foreign = [place for place, key in enumerate(sound) if key and key.prefix not in self.ends]
        kept = len(sound)
        if foreign and first.end > reach:
            # Only a prompt may replace chunks, and only those of an answer. Chat templates drop a
            # model's reasoning from later prompts, and each turn would otherwise begin a branch.
            if first.end > self._prompt_tokens or not all(branch.is_answer[p] for p in foreign):
                return await self._attach("create", self._end_after(reach), deadline, **options)
            kept = foreign[0]
        if not branch.is_owned:
            await self._attach("resume", start, deadline)
        elif kept < len(branch.keys):
            await branch.cut(kept, deadline)
        else:
            fitting = [chunk for chunk in missing if chunk.end <= reach or not foreign]
            batch = [chunk for chunk in fitting if self._start_for(chunk) == start]
            self._lost.difference_update(chunk.key for chunk in batch)
            await branch.append(batch, self._prompt_tokens, deadline)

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

    def _reach(self, start: int) -> int:
        """How far the branch agrees with the request. It may lack chunks before that."""
        keys = self.branches[start].keys
        return max([start, *(self.ends.get(key.prefix, 0) for key in keys if key)])

    def _start_for(self, chunk: Chunk) -> int:
        return max((start for start in self.branches if start <= chunk.end), default=0)

    def _end_after(self, tokens: int) -> int:
        return min((end for end in self.ends.values() if end > tokens), default=0)

    def _name(self, start: int) -> str:
        prefix = next(prefix for prefix, end in self.ends.items() if end == start)
        return self._shared.namespace + prefix.hex()
