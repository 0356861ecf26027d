"""The two ways to wait for a call: in this thread, or in an event loop."""

from __future__ import annotations

import asyncio
import itertools
import select
from typing import TypeVar

from ._native import Call, Notifier

T = TypeVar("T")

# A signal that went to another thread does not end the poll, but its handler waits for this one.
_CHECK_SIGNALS_MS = 100


def wait(call: Call[T]) -> T:
    if not call.has_ended():
        _wait_for_end(call)
    return call.finish()


# An error keeps the variables of the functions that raised it, and a notifier has a descriptor. So
# the wait has a function of its own, which has returned before the call's error is raised.
def _wait_for_end(call: Call[T]) -> None:
    notifier = Notifier()
    poll = select.poll()
    poll.register(notifier, select.POLLIN)
    call.notify_at_end(notifier, 0)
    while not call.has_ended():
        poll.poll(_CHECK_SIGNALS_MS)


class _Listener:
    """One notifier for all the calls that one event loop waits for."""

    def __init__(self, loop: asyncio.AbstractEventLoop):
        self.notifier = Notifier()
        self.keys = itertools.count()
        self.waiting: dict[int, asyncio.Future[None]] = {}
        loop.add_reader(self.notifier.fileno(), self._on_notify)

    def _on_notify(self) -> None:
        for key in self.notifier.take():
            ended = self.waiting.get(key)
            if ended is not None and not ended.done():
                ended.set_result(None)


class Waiter:
    """Waits for calls in any event loop, and leaves nothing in one that waits for none."""

    def __init__(self) -> None:
        self._listeners: dict[asyncio.AbstractEventLoop, _Listener] = {}

    async def wait(self, call: Call[T]) -> T:
        await self._wait_for_end(call)
        return call.finish()

    async def _wait_for_end(self, call: Call[T]) -> None:
        loop = asyncio.get_running_loop()
        if loop not in self._listeners:
            self._listeners[loop] = _Listener(loop)
        listener = self._listeners[loop]
        key = next(listener.keys)
        listener.waiting[key] = loop.create_future()
        try:
            call.notify_at_end(listener.notifier, key)
            await listener.waiting[key]
        finally:
            del listener.waiting[key]
            if not listener.waiting:
                loop.remove_reader(self._listeners.pop(loop).notifier.fileno())
