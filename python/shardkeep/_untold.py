"""The tasks that have not been told of a handle's last failed write.

A task of a `gather` may wait for a semaphore before it writes, and would then take the place of a
write that has failed meanwhile. So each task that existed at a failure has its next write refused,
unless the error has come its way.

asyncio has no public way to ask who waits for a task, so that is read from the task's callbacks.
Whoever is not found there is refused once, which is the safe mistake.
"""

from __future__ import annotations

import asyncio
import functools
import inspect
import threading
import traceback
import weakref
from collections.abc import Iterator
from contextlib import suppress

from ._errors import Denied, Error, Fenced, Full, Unavailable


class _Census(threading.local):
    """All handles share it, so that an outage does not list the tasks once for each."""

    def __init__(self) -> None:
        self.first_seen: weakref.WeakKeyDictionary[object, int] = weakref.WeakKeyDictionary()
        self._number = 0
        self._fresh_in: asyncio.AbstractEventLoop | None = None

    def take(self, *, afresh: bool) -> int:
        """One from this turn of the loop serves for what has happened before the turn."""
        loop = asyncio.get_running_loop()
        if afresh or self._fresh_in is not loop:
            self._number, self._fresh_in = self._number + 1, loop
            loop.call_soon(setattr, self, "_fresh_in", None)
            for task in asyncio.all_tasks():
                self.first_seen.setdefault(task, self._number)
        return self._number


_CENSUS = _Census()


class Failure:
    """It holds the error only weakly, since that keeps the caller's buffers."""

    def __init__(self, error: BaseException, *, is_from_the_caller: bool = False):
        self._census = _CENSUS.take(afresh=is_from_the_caller)
        self._kind = type(error) if isinstance(error, Full | Fenced | Denied) else Unavailable
        self._message = f"an earlier write of the pipeline failed: {str(error) or 'cancelled'}"
        self._error = weakref.ref(error) if isinstance(error, Error) else lambda: None
        # With the TaskGroup, if any, that will raise the error only as the task leaves it.
        self._told: weakref.WeakKeyDictionary[object, weakref.ref[object] | None]
        self._told = weakref.WeakKeyDictionary()

    def follow(self, earlier: Failure) -> None:
        """Its write was already under way at that one, so whoever was told of that knows enough."""
        self._told = earlier._told

    def tell(self) -> None:
        """The present task gets an error, and so may those that wait for it."""
        waiters = _waiters_of(asyncio.current_task(), in_groups=True)
        groups = {_owner_of(it): it for it in waiters if isinstance(it, asyncio.TaskGroup)}
        for waiter in waiters:
            if waiter in groups:
                self._told.setdefault(waiter, weakref.ref(groups[waiter]))
            else:
                self._told[waiter] = None

    def refuse_if_untold(self) -> None:
        """`wait_for` may make a new task for a write, which then stands for its caller."""
        if any(map(self._is_untold, _waiters_of(asyncio.current_task(), in_groups=False))):
            self.tell()
            if not self._has_passed_through_this_task():
                raise self._kind(self._message)

    def _is_untold(self, task: object) -> bool:
        if task not in self._told:
            return _CENSUS.first_seen.get(task, self._census + 1) <= self._census
        group = (told_by := self._told[task]) and told_by()
        return group is not None and not getattr(group, "_exiting", False)

    def _has_passed_through_this_task(self) -> bool:
        """It may have begun to wait for the failed one only later."""
        error = self._error()
        passed = {frame for frame, _ in traceback.walk_tb(error.__traceback__ if error else None)}
        stack = (frame for frame, _ in traceback.walk_stack(inspect.currentframe()))
        return any(it in passed and it.f_code.co_flags & inspect.CO_COROUTINE for it in stack)


def _owner_of(group: object) -> object:
    return getattr(group, "_parent_task", None)


def _waiters_of(task: object, *, in_groups: bool) -> set[object]:
    """The task, and the tasks, futures and groups to which its end is passed on."""
    found, unvisited = set(), [task]
    while unvisited:
        it = unvisited.pop()
        is_wanted = asyncio.isfuture(it) or (in_groups and isinstance(it, asyncio.TaskGroup))
        if is_wanted and it not in found:
            found.add(it)
            unvisited.append(_owner_of(it))
            for callback, _ in getattr(it, "_callbacks", None) or ():
                unvisited.extend(_woken_by(callback, in_groups=in_groups))
    return found


def _woken_by(callback: object, *, in_groups: bool) -> Iterator[object]:
    yield getattr(callback, "__self__", None)  # `await`, or a TaskGroup.
    function = callback.func if isinstance(callback, functools.partial) else callback
    if getattr(function, "__module__", None) != "asyncio.tasks":
        return
    yield from getattr(callback, "args", ())  # `wait_for`.
    for cell in in_groups and getattr(callback, "__closure__", None) or ():
        with suppress(ValueError):
            yield cell.cell_contents  # `gather`, `wait` and `shield`.
