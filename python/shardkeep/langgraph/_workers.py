"""The threads of the operating system in which an async graph's calls to its saver run.

A call keeps its worker while it waits. So calls that may wait for etcd have other workers than
those for sessions that are owned already, and no one session gets more than a few of either.
Reads of history may wait long for a lost block, so they have a pool of their own.
"""

import asyncio
import contextvars
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar

T = TypeVar("T")

_PER_POOL = 32  # Each call that waits has a file descriptor too.
_PER_SESSION = 4

IS_A_WORKER = contextvars.ContextVar("shardkeep_is_a_worker", default=False)


class _OfOneLoop:
    def __init__(self) -> None:
        self.for_owned = ThreadPoolExecutor(_PER_POOL, "shardkeep-saver")
        self.for_others = ThreadPoolExecutor(_PER_POOL, "shardkeep-saver")
        self.for_history = ThreadPoolExecutor(_PER_POOL, "shardkeep-saver")
        self.shares: weakref.WeakValueDictionary[str, asyncio.Semaphore]
        self.shares = weakref.WeakValueDictionary()


class Workers:
    """Each event loop has its own, which end with it."""

    def __init__(self, is_owned: Callable[[str], bool]):
        self._is_owned = is_owned
        self._by_loop: weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, _OfOneLoop]
        self._by_loop = weakref.WeakKeyDictionary()

    async def run(
        self, call: Callable[[], T], session: str | None = None, *, is_history: bool = False
    ) -> T:
        """Runs the call in a copy of the caller's context."""
        loop, context = asyncio.get_running_loop(), contextvars.copy_context()
        context.run(IS_A_WORKER.set, True)
        own = self._by_loop.get(loop) or self._by_loop.setdefault(loop, _OfOneLoop())
        if is_history:
            return await loop.run_in_executor(own.for_history, context.run, call)
        if session is None:
            return await loop.run_in_executor(own.for_others, context.run, call)
        async with own.shares.setdefault(session, asyncio.Semaphore(_PER_SESSION)):
            pool = own.for_owned if self._is_owned(session) else own.for_others
            return await loop.run_in_executor(pool, context.run, call)
