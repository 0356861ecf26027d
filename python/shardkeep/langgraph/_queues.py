"""Lets a run or an update begin only after the checkpoints that LangGraph has queued before it.

By default LangGraph stores checkpoints in the background, and streams an interrupt without waiting
for them. Whoever answers at once would read an older state, and then be fenced by those writes.

LangGraph does not show its queue to a saver. So the loop of each run is taken from the stack at its
first read. If a later LangGraph hides it, nothing waits, which costs an error but no wrong state.
"""

import asyncio
import threading
import time
import weakref
from collections.abc import Iterator
from contextlib import suppress
from typing import Any

from langchain_core.runnables import RunnableConfig

from ._runs import CALLING_UPDATE, IN_A_RUN, IN_A_TASK, calling_update, entering_loop

_PAUSE_S = 0.002


def _can_end(save: Any, is_blocking: bool) -> bool:
    """A task of asyncio needs its event loop, which may have stopped, or be blocked by the wait."""
    if not isinstance(save, asyncio.Future):
        return True
    with suppress(RuntimeError):  # This thread runs no event loop.
        if is_blocking and save.get_loop() is asyncio.get_running_loop():
            return False
    return save.get_loop().is_running()


class Queues:
    """The queues of the runs that use one saver."""

    def __init__(self, longest_wait_s: float):
        self._longest_wait_s = longest_wait_s
        self._lock = threading.Lock()
        self._thread_ids: weakref.WeakKeyDictionary[Any, str] = weakref.WeakKeyDictionary()
        self._raised: weakref.WeakKeyDictionary[Any, list[object]] = weakref.WeakKeyDictionary()

    def preceded_a_run(self, interrupt: object) -> bool:
        """Whether this very interrupt had been raised when another run or an update began."""
        with self._lock:
            return any(one is interrupt for raised in self._raised.values() for one in raised)

    def pauses(self, config: RunnableConfig, *, is_blocking: bool) -> Iterator[float]:
        """Yields the seconds to sleep before a read, until what is queued now has been stored."""
        keys = config["configurable"]
        thread_id = str(keys["thread_id"])
        loop = entering_loop() if IN_A_RUN in keys else None
        # An update that has moved to another thread has waited before it did.
        if loop is None and (CALLING_UPDATE.get() or not calling_update()):
            return
        with self._lock:
            others = [other for other, its in self._thread_ids.items() if its == thread_id]
            if loop is not None:
                self._thread_ids[loop] = thread_id
        if IN_A_TASK in keys:
            return
        for other in others:
            writes = list(getattr(other, "checkpoint_pending_writes", ()))
            with self._lock:
                self._raised[other] = [write[2] for write in writes if write[1] == "__interrupt__"]
        # Each save waits for the one before it, so the newest stands for them all.
        saves = [save for other in others if (save := getattr(other, "_put_checkpoint_fut", None))]
        deadline = time.monotonic() + self._longest_wait_s
        for save in saves:
            while not save.done() and _can_end(save, is_blocking) and time.monotonic() < deadline:
                yield _PAUSE_S
