"""Work for another thread, which must have stopped when the call that wanted it ends.

A pool's future cannot ensure that. The pool queues a task before it returns the future, so the task
runs even if `submit` raises, for Ctrl-C or for a lack of threads. An errand exists before that.
"""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable, Sequence
from concurrent.futures import Executor
from typing import Any


class Errand:
    """It runs at most once, in whichever thread takes it first."""

    def __init__(self, work: Callable[[], Any]):
        self._work: Callable[[], Any] | None = work
        self._running = threading.Lock()
        self.error: BaseException | None = None

    @property
    def is_waiting(self) -> bool:
        return self._work is not None

    @property
    def is_running(self) -> bool:
        return self._running.locked()

    def run(self) -> Any:
        with self._running:
            work, self._work = self._work, None
            try:
                return work() if work else None
            except BaseException as error:
                self.error = error
                raise

    def offer_to(self, pool: Executor) -> bool:
        """Returns False if the pool has no thread to spare. It may still run the errand later."""
        with contextlib.suppress(RuntimeError):
            pool.submit(self.run)
            return True
        return False

    def call_off(self) -> None:
        """It will not begin. If it has begun, it goes on."""
        self._work = None

    def wait(self) -> None:
        with self._running:
            pass


def run_side_by_side(pool: Executor, tasks: Sequence[Callable[[], object]]) -> None:
    """None is still running when this returns or raises.

    The caller runs those that have found no thread, so a task may itself call this.
    """
    errands = list(map(Errand, tasks))
    try:
        for errand in errands[1:]:
            if not errand.offer_to(pool):
                break
        for errand in errands:
            if errand.is_waiting:
                errand.run()
        for errand in errands:
            errand.wait()
    except BaseException:
        _end_all(errands)
        raise
    for errand in errands:
        if errand.error:
            raise errand.error


def _end_all(errands: Sequence[Errand]) -> None:
    """They may use the caller's buffers, so even Ctrl-C has to wait."""
    try:
        for errand in errands:
            errand.call_off()
        for errand in errands:
            errand.wait()
    except BaseException:
        _end_all(errands)
        raise
