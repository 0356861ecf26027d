"""Orders the runs of one thread that overlap on one saver. It only delays them.

LangGraph streams a question, and lets a stream be left, while its saves are still queued. A run
that began at once would read an older state. So it first waits for those saves. LangGraph does not
show its queue, but hands over each save as soon as the one before has ended, so a lull ends the wait.

A stream that was left goes on storing what its nodes return, which would fence the run that has
replaced it. So an earlier run's saves wait until the latest run has made one. If that has changed
the thread, the rule of _runs.py then refuses them.

Nothing here has a lock, since the collector may close a stream at any moment.
"""

import asyncio
import threading
import time
import weakref
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from .. import Fenced
from ._runs import Run, run_around

_PAUSE_S = 0.001
_LOOKS_IN_A_LULL = 3
# For a run that is still executing steps, and so may leave no lull, and for a save that may not come.
_SHORT_WAIT_S = 2


class Overlaps:
    """Its generators give the seconds to sleep, so that they serve blocking and async calls."""

    def __init__(self, longest_wait_s: float):
        self._longest_wait_s = longest_wait_s
        self._latest: weakref.WeakValueDictionary[str, Run] = weakref.WeakValueDictionary()
        self._under_way: dict[object, Run] = {}

    def before_reading(self, run: Run) -> Iterator[float]:
        if not run.id or run.version is not None:
            return
        run.caller = asyncio.current_task() if run.events else threading.current_thread()
        if earlier := self._latest.get(run.thread_id):
            if earlier.caller is run.caller and run_around() is not earlier:
                earlier.is_followed_by_its_caller = True
            yield from self._until_a_lull(run, earlier)
        if run.runtime:
            self._latest[run.thread_id], run.began = run, time.monotonic()
            while self._is_saving(run) and time.monotonic() < run.began + self._longest_wait_s:
                yield _PAUSE_S

    def _until_a_lull(self, run: Run, earlier: Run) -> Iterator[float]:
        began = last_save = time.monotonic()
        steps, idle_looks = earlier.steps_seen, 0
        while True:
            yield _PAUSE_S
            now, idle_looks = time.monotonic(), idle_looks + 1
            if self._is_saving(run):
                last_save, idle_looks = now, 0
            may_ask = earlier.owes_a_question() and now < last_save + _SHORT_WAIT_S
            if (may_ask or earlier.owes_a_checkpoint()) and _can_go_on(earlier, beside=run):
                idle_looks = 0
            is_live = earlier.steps_seen > steps + 1
            limit_s = _SHORT_WAIT_S if is_live else self._longest_wait_s
            if idle_looks == _LOOKS_IN_A_LULL or now > began + limit_s:
                return

    def _is_saving(self, reader: Run) -> bool:
        runs = (it for it in self._under_way.copy().values() if it.runtime)
        return any(it.thread_id == reader.thread_id and _can_go_on(it, reader) for it in runs)

    @contextmanager
    def saving(self, run: Run) -> Iterator[Iterator[float]]:
        """Gives the seconds to sleep before the save that is made inside."""
        save = object()
        self._under_way[save] = run  # Before the test, so that a run which begins now sees it.
        try:
            yield self._give_way(run, save)
        finally:
            self._under_way.pop(save, None)
            run.has_tried_a_save = True

    def _give_way(self, run: Run, save: object) -> Iterator[float]:
        while run.runtime and (later := self._follower_of(run)):
            if run_around() is later:  # That run would wait for this save.
                raise Fenced("a later run of the thread has replaced this one")
            del self._under_way[save]
            yield _PAUSE_S
            self._under_way[save] = run

    def _follower_of(self, run: Run) -> Run | None:
        latest = self._latest.get(run.thread_id, run)
        is_undecided = not (latest is run or latest.has_tried_a_save or run.is_a_sibling(latest.id))
        is_awaited = is_undecided and time.monotonic() < latest.began + self._longest_wait_s
        return latest if is_awaited else None


def _can_go_on(run: Run, beside: Run) -> bool:
    """Its event loop may have stopped, or be blocked by the other's wait."""
    with suppress(RuntimeError):  # This thread runs no event loop.
        if not beside.events and run.events is asyncio.get_running_loop():
            return False
    return not run.events or run.events.is_running()
