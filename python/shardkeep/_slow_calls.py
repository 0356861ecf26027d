"""Hands the reports of slow calls to `on_slow_call`, in the thread or task that waits for a call."""

from __future__ import annotations

import logging
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from . import _arguments as check
from . import _native
from ._arguments import Seconds
from ._waiting import OnBlock, Wait

T = TypeVar("T")


class SlowCall(NamedTuple):
    """What a slow call has waited for. Times are in seconds, and the longest come first.

    The `phases` are "catalog", "agreement", "listing", "reading" and "writing", and may overlap.
    The `nodes` go by their addresses. `error` is None, or a name such as "unavailable".
    """

    call: str
    session: str | None
    seconds: float
    error: str | None
    phases: dict[str, float]
    nodes: dict[str, float]


class Reporter:
    def __init__(self, report: Callable[[SlowCall], object] | None, slow_after: Seconds):
        if not (report is None or callable(report)):
            raise TypeError("on_slow_call must be a function")
        self._report, self._after_ms = report, check.milliseconds(slow_after, "slow_after")
        self._kept: _native.SlowCalls | None = None

    def for_a_new_client(self) -> tuple[_native.SlowCalls | None, int]:
        self._kept = _native.SlowCalls() if self._report else None
        return self._kept, self._after_ms

    def around(self, wait: Wait) -> Wait:
        async def reporting(
            start: Callable[[], _native.Call[T]],
            *,
            kept: bool = False,
            on_block: OnBlock | None = None,
        ) -> T:
            try:
                return await wait(start, kept=kept, on_block=on_block)
            finally:
                self._hand_over()

        return reporting if self._report else wait

    def _hand_over(self) -> None:
        """A failure must not take the place of the outcome of a write."""
        try:
            if self._report and self._kept:
                for call in self._kept.take():
                    self._report(SlowCall._make(call))
        except Exception:
            logging.getLogger("shardkeep").exception("on_slow_call has failed")
