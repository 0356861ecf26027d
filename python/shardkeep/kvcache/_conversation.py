"""The ownership of one conversation's session. All of this runs on the store's own thread.

Every request takes the session over, and it is released when the last request has ended. So a
server never relies on a handle from an earlier turn, which another server may have fenced since.
"""

from __future__ import annotations

import asyncio
from collections.abc import Sequence
from collections.abc import Set as AbstractSet
from contextlib import suppress
from dataclasses import dataclass

from .. import aio
from .._arguments import Seconds
from .._errors import Error, Lost, NotFound
from ._chunk_log import Chunk, ChunkLog, Rows, seconds_until
from ._outcomes import Outcomes


@dataclass(frozen=True)
class Shared:
    """What all the conversations of a store have in common."""

    client: aio.Client
    rows: Rows
    outcomes: Outcomes
    evictable: bool
    ttl: Seconds | None

    async def log_of(self, session: aio.Session, deadline: float) -> ChunkLog:
        return ChunkLog(
            session, await session.list(timeout=seconds_until(deadline)), self.rows, self.outcomes
        )


class Conversation:
    def __init__(self, name: str, shared: Shared):
        self.name = name
        self.log: ChunkLog | None = None
        self.requests = 0  # Those that have begun here and still have work to do.
        self.newest: object = None  # The last to begin, which is the only one that may store.
        self._shared = shared
        self._is_absent = False  # The session does not exist, so the next store creates it.
        self._writing = asyncio.Lock()

    async def take_over(self, deadline: float) -> str:
        """Makes this process the owner if the session exists, and names the outcome."""
        held = self.log
        # This check takes no lock, so that a request does not wait for the last one's stores.
        if held is not None:
            with suppress(Error):
                await held.session.refresh(timeout=seconds_until(deadline))
                if not held.has_failed_write:
                    return "ok"
        async with self._writing:
            if self.log is not None and self.log is not held:
                return "ok"  # Another request has just done it.
            self.close()
            return await self._resume(deadline)

    async def store(
        self, chunks: Sequence[Chunk], chain: AbstractSet[bytes], deadline: float
    ) -> list[bytes]:
        """Returns the keys of the chunks that the session has afterwards."""
        async with self._writing:
            if self._is_absent:
                await self._create(deadline)
            if self.log is None or self.log.has_failed_write:
                self._shared.outcomes.add("store", "skipped", len(chunks))
                return []
            return await self.log.store(chunks, chain, deadline)

    def close(self) -> None:
        log, self.log, self._is_absent = self.log, None, False
        if log is not None:
            log.session.close()

    async def _resume(self, deadline: float) -> str:
        client = self._shared.client
        try:
            session = await client.resume(self.name, timeout=seconds_until(deadline))
        except NotFound:
            self._is_absent = True
            return "not_found"
        except Lost as lost:
            if not lost.may_return:  # Otherwise the name would stay unusable for good.
                await client.delete(self.name, force=True, timeout=seconds_until(deadline))
                self._is_absent = True
            raise
        self.log = await self._shared.log_of(session, deadline)
        return "ok"

    async def _create(self, deadline: float) -> None:
        shared, self._is_absent = self._shared, False
        session = await shared.client.create(
            self.name, evictable=shared.evictable, ttl=shared.ttl, timeout=seconds_until(deadline)
        )
        self.log = await shared.log_of(session, deadline)
