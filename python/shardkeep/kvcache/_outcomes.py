"""Counts what became of each call, because no failure is ever raised to the engine."""

from __future__ import annotations

import logging
import re
import threading
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager

from .._errors import Error

_logger = logging.getLogger("shardkeep.kvcache")

# A dead cluster fails every request, so each kind of failure is logged at most this often.
_LOG_PERIOD_S = 60


class Outcomes:
    """Counts by call and outcome, such as ("load", "lost"). Any thread may use it."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._counts: Counter[tuple[str, str]] = Counter()
        self._logged_at: dict[tuple[str, str], float] = {}

    def add(self, call: str, outcome: str, count: int = 1) -> None:
        if count:
            with self._lock:
                self._counts[call, outcome] += count

    def add_failure(self, call: str, error: Exception, count: int = 1) -> None:
        """The outcome is the name of the error's code, or "bug" for any other exception."""
        expected = isinstance(error, Error)
        outcome = re.sub(r"\B([A-Z])", r"_\1", type(error).__name__).lower() if expected else "bug"
        self.add(call, outcome, count)
        now = time.monotonic()
        if now >= self._logged_at.get((call, outcome), -_LOG_PERIOD_S) + _LOG_PERIOD_S:
            self._logged_at[call, outcome] = now
            message = "shardkeep: %s failed (%s), so the engine will recompute: %s"
            _logger.warning(message, call, outcome, error, exc_info=None if expected else error)

    @contextmanager
    def counting_failure(self, call: str, count: int = 1) -> Iterator[None]:
        """Counts an exception in place of raising it."""
        try:
            yield
        except Exception as error:  # noqa: BLE001
            self.add_failure(call, error, count)

    def take(self) -> Counter[tuple[str, str]]:
        with self._lock:
            counts, self._counts = self._counts, Counter()
        return counts
