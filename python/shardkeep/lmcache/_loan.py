# mypy: disable-error-code="import-not-found"
"""Moves a task's chunks, and touches LMCache's memory only while that is still theirs.

LMCache gives a task's memory to other chunks once its lock has timed out, or after a forced clear,
and tells no adapter. A transfer cannot be taken back, so each goes through a buffer of our own.
"""

from __future__ import annotations

import time
from collections.abc import Iterator, Sequence
from typing import Any

import numpy

from ..kvcache import Space

_BUFFER_BYTES = 64 << 20  # For each transfer in progress, unless one chunk is larger.
_USABLE_SHARE = 0.98  # Of a lock's time.
_RETURN_SHARE = 0.99


class Loan:
    """The objects of a task, which LMCache has just locked for `lock_s`."""

    def __init__(self, objects: Sequence[Any], lock_s: float, timeout_s: float):
        self._objects, self._timeout_s, now = objects, timeout_s, time.monotonic()
        self._end = now + lock_s * _USABLE_SHARE
        #: If the task ended after its lock, LMCache would release the next holder's.
        self.return_by = now + lock_s * _RETURN_SHARE

    def save(self, space: Space, places: Sequence[int], keys: Sequence[str]) -> Iterator[bool]:
        """Says which chunks are stored. It leaves out those at the end that it did not try."""
        for its_keys, objects, copies, timeout in self._batches(places, keys):
            for memory, copy in zip(objects, copies):
                if self._has(memory):
                    numpy.copyto(copy, _bytes_of(memory))
                if not self._has(memory):  # It may have been taken during the copy.
                    return
            yield from space.save(its_keys, [copy.data for copy in copies], timeout=timeout)

    def load(self, space: Space, places: Sequence[int], keys: Sequence[str]) -> Iterator[bool]:
        """Says which chunks have come, in the same way."""
        for its_keys, objects, copies, timeout in self._batches(places, keys):
            came = space.load(its_keys, [copy.data for copy in copies], timeout=timeout)
            for memory, copy, has_come in zip(objects, copies, came):
                if not self._has(memory):
                    return
                if has_come:
                    numpy.copyto(_bytes_of(memory), copy)
                yield has_come

    def _has(self, memory: Any) -> bool:
        """LMCache marks an object as invalid before it frees its memory."""
        return bool(memory.is_valid()) and time.monotonic() < self._end

    def _batches(
        self, places: Sequence[int], keys: Sequence[str]
    ) -> Iterator[tuple[Sequence[str], list[Any], Any, float]]:
        deadline = time.monotonic() + self._timeout_s
        size = self._objects[places[0]].get_size()
        step = min(len(keys), max(1, _BUFFER_BYTES // size))
        buffer = numpy.empty((step, size), numpy.uint8)
        for at in range(0, len(keys), step):
            if (left := deadline - time.monotonic()) <= 0 or time.monotonic() >= self._end:
                return
            objects = [self._objects[place] for place in places[at : at + step]]
            yield keys[at : at + step], objects, buffer[: len(objects)], left


def _bytes_of(memory: Any) -> Any:
    return numpy.frombuffer(memory.byte_array, numpy.uint8)
