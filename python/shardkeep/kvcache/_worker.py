"""Carries out the store's calls, on the store's own thread."""

from __future__ import annotations

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Iterable, Sequence
from concurrent import futures
from dataclasses import dataclass, field
from typing import Any

from .._errors import Error, Unavailable
from ._chunk_log import Chunk, ChunkLog, seconds_until
from ._conversation import Conversation, Shared


@dataclass(eq=False)
class Request:
    # The engine's thread writes these.
    opening: futures.Future[None] = field(init=False)
    jobs: list[futures.Future[Any]] = field(default_factory=list)
    load_deadline: float | None = None
    tried: set[bytes] = field(default_factory=set)
    has_given_up: bool = False  # A lookup missed for lack of time, which has been counted.
    has_stored: bool = False
    # The store's thread writes these.
    conversation: Conversation | None = None
    parent: ChunkLog | None = None
    chain: set[bytes] = field(default_factory=set)

    def log_with(self, key: bytes) -> ChunkLog | None:
        own = self.conversation.log if self.conversation else None
        return next((log for log in (own, self.parent) if log is not None and key in log), None)


class Worker:
    def __init__(self, shared: Shared):
        #: Set while the last attempt to open a session timed out. Requests then do not wait for
        #: theirs, or each of them would spend its whole timeout on a dead cluster.
        self.is_unreachable = False
        self._shared = shared
        self._outcomes = shared.outcomes
        self._conversations: dict[str, Conversation] = {}

    async def open(
        self, request: Request, name: str | None, parent: str | None, deadline: float
    ) -> None:
        calls = []
        if name:
            conversation = self._conversations.setdefault(name, Conversation(name, self._shared))
            conversation.requests += 1
            conversation.newest, request.conversation = request, conversation
            calls.append(self._attempt("resume", conversation.take_over(deadline)))
        if parent:
            calls.append(self._attempt("parent", self._open_parent(request, parent, deadline)))
        await asyncio.gather(*calls)

    async def load(self, request: Request, chunks: Sequence[Chunk], deadline: float) -> list[bytes]:
        by_log: dict[ChunkLog | None, list[Chunk]] = defaultdict(list)
        for chunk in chunks:
            by_log[request.log_with(chunk.key)].append(chunk)
        self._outcomes.add("load", "replaced", len(by_log[None]))
        loaded: list[bytes] = []

        # Both reads must have ended before the rows are given back, so neither may raise.
        async def load_from(log: ChunkLog) -> None:
            with self._outcomes.counting_failure("load", len(by_log[log])):
                loaded.extend(await log.load(by_log[log], deadline))

        await asyncio.gather(*map(load_from, filter(None, by_log)))
        return loaded

    async def store(
        self, request: Request, chunks: Sequence[Chunk], keys: Iterable[bytes], deadline: float
    ) -> list[bytes]:
        conversation = request.conversation
        # A session holds one line of tokens. Requests that took turns to store would each cut off
        # the other's chunks.
        if conversation is None or conversation.newest is not request:
            self._outcomes.add("store", "skipped", len(chunks))
            return []
        request.chain.update(keys)
        await asyncio.wrap_future(request.opening)
        return await conversation.store(chunks, request.chain, deadline)

    async def release(self, request: Request) -> None:
        for future in (request.opening, *request.jobs):
            if not future.done():
                await asyncio.wrap_future(future)
        if request.parent:
            request.parent.session.close()
        if conversation := request.conversation:
            conversation.requests -= 1
            if conversation.requests == 0:
                self._conversations.pop(conversation.name).close()

    async def _open_parent(self, request: Request, name: str, deadline: float) -> str:
        session = await self._shared.client.open(name, timeout=seconds_until(deadline))
        request.parent = await self._shared.log_of(session, deadline)
        return "ok"

    async def _attempt(self, call: str, opening: Awaitable[str]) -> None:
        with self._outcomes.counting_failure(call):
            try:
                self._outcomes.add(call, await opening)
                self.is_unreachable = False
            except Error as error:
                self.is_unreachable = isinstance(error, Unavailable)
                raise
