"""The two ways to wait for a call: in this thread, or in an event loop.

Both take a function that starts the call, because the descriptor to wait on is made first: a write
must not be under way when that fails. If Ctrl-C or a cancellation ends the wait, the call is
cancelled before the exception goes on, unless it is `kept` for another wait.
"""

from __future__ import annotations

import asyncio
import itertools
import select
import threading
from collections.abc import Callable
from typing import Protocol, TypeAlias, TypeVar

from ._errors import NoDescriptor
from ._native import Call, Notifier

T = TypeVar("T")
OnBlock: TypeAlias = Callable[[int, int, int], object]

# A signal that went to another thread does not end the poll, but its handler waits for this one.
_CHECK_SIGNALS_MS = 100
# Other threads run no handlers, and a thousand of them may be following sessions.
_CHECK_OTHER_THREADS_MS = 5000


class Wait(Protocol):
    async def __call__(
        self, start: Callable[[], Call[T]], *, kept: bool = False, on_block: OnBlock | None = None
    ) -> T: ...


def wait(start: Callable[[], Call[T]], *, kept: bool = False, on_block: OnBlock | None = None) -> T:
    return _run(start, kept, on_block).result()


def _new_notifier() -> Notifier:
    try:
        return Notifier()
    except OSError as error:
        raise NoDescriptor(*error.args) from None


# An error keeps the variables of the functions that raised it, and these hold a descriptor and the
# caller's buffers. So the wait has a function of its own, which returns before the error is raised.
def _run(start: Callable[[], Call[T]], kept: bool, on_block: OnBlock | None) -> Call[T]:
    call, notifier = None, _new_notifier()
    try:
        call = start()
        call.notify(notifier, 0)
        while not _catch_up(call, on_block):
            _wait_until_readable(notifier.fileno())
            if on_block:
                notifier.take()
        return call
    except BaseException:
        if call is not None and not kept:
            call.cancel()
        del notifier
        raise


def _wait_until_readable(descriptor: int) -> None:
    """Python's own `select` fails from descriptor 1024 on. eventlet's does not, and hides `poll`."""
    is_main = threading.get_ident() == threading.main_thread().ident
    if hasattr(select, "poll"):
        poll = select.poll()
        poll.register(descriptor, select.POLLIN)
        poll.poll(_CHECK_SIGNALS_MS if is_main else _CHECK_OTHER_THREADS_MS)
    else:
        select.select([descriptor], [], [], _CHECK_SIGNALS_MS / 1000)


def _catch_up(call: Call[T], on_block: OnBlock | None) -> bool:
    """Reports the blocks of a restore that have arrived, and says whether the call has ended."""
    has_ended = call.has_ended()
    if on_block:
        for arrival in call.take_arrivals():
            on_block(*arrival)
    return has_ended


class _Listener:
    """One notifier for all the calls that one event loop waits for."""

    def __init__(self, loop: asyncio.AbstractEventLoop):
        self.notifier = _new_notifier()
        self.keys = itertools.count()
        self.waiting: dict[int, asyncio.Future[None]] = {}
        try:
            loop.add_reader(self.notifier.fileno(), self._on_notify)
        except OSError as error:
            raise NoDescriptor(*error.args) from None

    def _on_notify(self) -> None:
        for key in self.notifier.take():
            ended = self.waiting.get(key)
            if ended is not None and not ended.done():
                ended.set_result(None)


class Waiter:
    """Waits for calls in any event loop, and leaves nothing in one that waits for none."""

    def __init__(self) -> None:
        self._listeners: dict[asyncio.AbstractEventLoop, _Listener] = {}

    async def __call__(
        self, start: Callable[[], Call[T]], *, kept: bool = False, on_block: OnBlock | None = None
    ) -> T:
        return (await self._run(start, kept, on_block)).result()

    async def _run(
        self, start: Callable[[], Call[T]], kept: bool, on_block: OnBlock | None
    ) -> Call[T]:
        loop = asyncio.get_running_loop()
        if loop not in self._listeners:
            self._listeners[loop] = _Listener(loop)
        listener = self._listeners[loop]
        call, key = None, next(listener.keys)
        listener.waiting[key] = loop.create_future()
        try:
            call = start()
            call.notify(listener.notifier, key)
            await listener.waiting[key]
            while not _catch_up(call, on_block):
                listener.waiting[key] = loop.create_future()
                await listener.waiting[key]
            return call
        except BaseException:
            if call is not None and not kept:
                call.cancel()
            raise
        finally:
            del listener.waiting[key]
            if not listener.waiting:
                loop.remove_reader(self._listeners.pop(loop).notifier.fileno())
            del listener
