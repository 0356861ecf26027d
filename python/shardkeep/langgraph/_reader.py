"""Tells whether a stream is being read, by watching the queue from which its reader is served."""

import asyncio
import functools
import inspect
import threading
import weakref
from contextlib import suppress
from typing import Any

from ._loop import Entering


def _caller() -> object:
    with suppress(RuntimeError):  # This thread runs no event loop.
        if task := asyncio.current_task():
            return task
    return threading.current_thread()


class Reader:
    """How far a stream has been read. Each chunk may go to another thread or task."""

    def __init__(self, entering: Entering):
        self.requests = 0
        self.is_away = False  # It has been given a chunk, and has not asked for the next.
        self._last_caller: weakref.ref[object] | None = None
        # `astream_events` and `astream_log` read the graph's stream in a task of their own.
        handlers = getattr(entering.loop.manager, "handlers", ())
        if relays := [it.receive_stream._queue for it in handlers if hasattr(it, "receive_stream")]:
            chunks, method = relays[-1], "get"
            self.is_away = True  # Until it shows otherwise: it may have left at the first event.
        else:
            chunks = entering.stream.f_locals["stream"]
            method = "get_nowait" if isinstance(chunks, asyncio.Queue) else "get"
        self.has_events = bool(relays)
        if not hasattr(chunks, "shardkeep_readers"):  # A relay may serve several runs.
            chunks.shardkeep_readers = ()
            chunks.__class__ = _counted(chunks.__class__, method)
        others = [it for it in chunks.shardkeep_readers if it()]
        chunks.shardkeep_readers = *others, weakref.ref(self)

    def is_here(self) -> bool:
        """Whether this thread or task has the last chunk."""
        return self.is_away and bool(self._last_caller and self._last_caller() is _caller())

    def note(self, *, is_away: bool) -> None:
        self.requests += not is_away
        self.is_away, self._last_caller = is_away, weakref.ref(_caller())


def _tell(chunks: Any, *, is_away: bool) -> None:
    for reference in chunks.shardkeep_readers:
        if reader := reference():
            reader.note(is_away=is_away)


@functools.cache
def _counted(base: Any, name: str) -> type:
    method = getattr(base, name)

    def get(chunks: Any, *arguments: Any, **options: Any) -> Any:
        _tell(chunks, is_away=False)
        chunk = method(chunks, *arguments, **options)
        _tell(chunks, is_away=True)
        return chunk

    async def aget(chunks: Any) -> Any:
        _tell(chunks, is_away=False)
        chunk = await method(chunks)
        _tell(chunks, is_away=True)
        return chunk

    return type(
        base.__name__, (base,), {name: aget if inspect.iscoroutinefunction(method) else get}
    )
