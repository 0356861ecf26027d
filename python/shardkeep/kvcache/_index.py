"""What one process remembers of a space's runs. It only saves searching, and may be out of date."""

from __future__ import annotations

import threading
from collections.abc import Sequence

from ._run import Run

# A handle keeps a header for each block, so these limits come to some tens of MB.
_MOST_RUNS = 2048
_MOST_BLOCKS = 1 << 17
_MOST_AWAITED = 1 << 16


class Index:
    """Any thread may use it."""

    def __init__(self, blocks_of_a_chunk: int) -> None:
        #: The run that holds each key. Reading it needs no lock.
        self.homes: dict[str, Run] = {}
        self._most_keys = _MOST_BLOCKS // blocks_of_a_chunk
        self._runs: dict[str, Run] = {}  # By head, in the order in which they were opened.
        self._predecessors: tuple[dict[str, str], dict[str, str]] = {}, {}  # The newer first.
        self._lock = threading.Lock()

    def add(self, run: Run, appended: Sequence[str] = ()) -> None:
        """The run takes the place of another handle on its session, unless that has overtaken it."""
        with self._lock:
            run.add(appended)
            old = self._runs.get(run.head)
            if old and old.grown_at > run.used_at and old.length > run.length:
                return
            self._runs.pop(run.head, None)
            self._runs[run.head] = run
            self.homes.update(dict.fromkeys(appended if old is run else run.places, run))
            if old and old is not run:
                self._drop(old)
            while len(self._runs) > (1 if len(self.homes) > self._most_keys else _MOST_RUNS):
                self._drop(next(iter(self._runs.values())))

    def remove(self, head: str, as_of: float) -> None:
        """Forgets a run, unless another thread has had news of it since that time."""
        with self._lock:
            if (run := self._runs.get(head)) and run.grown_at < as_of:
                self._drop(run)

    def clear(self) -> None:
        with self._lock:
            self._runs.clear()
            self.homes.clear()

    def note_predecessors(self, of_keys: dict[str, str]) -> None:
        """Remembers what came before keys that were not found, since they may soon be saved."""
        with self._lock:
            if len(newer := self._predecessors[0]) > _MOST_AWAITED:
                self._predecessors = {}, newer
            self._predecessors[0].update(of_keys)

    def predecessor(self, key: str) -> str | None:
        """It is empty for the first key of a search, and None for a key that was in none."""
        newer, older = self._predecessors
        return newer.get(key, older.get(key))

    def _drop(self, run: Run) -> None:
        if self._runs.get(run.head) is run:
            del self._runs[run.head]
        for key in run.places:
            if self.homes.get(key) is run:
                del self.homes[key]
