"""The number under which a subgraph or a task is stored belongs to one call of it.

LangGraph numbers a task's callees as they arrive. Say that two tools each call a subgraph, and the
slower one is the faster after a resume. It would get the other's checkpoints, and so its result.

A subgraph's number is a part of its namespace, where LangGraph looks for its state and memory. So
it keeps the number with which it first arrived, and the run stores that claim ahead of its
checkpoints. A task's number means nothing to anybody, so it is a hash of the call's name.

Neither is needed for a plain call: one of its task's main strand, in the first try. That has its
place on this strand for a number, unless another call has claimed it.

Releases up to 0.3.0 stored no claims. In their steps only the calls that come before all others are
plain. The rest start again under new numbers, since nobody knows which was whose.
"""

import itertools
from collections import defaultdict, deque
from collections.abc import Container, Iterable
from typing import Any, NamedTuple

from ._log import digest
from ._thread import CLAIM, Thread


class Call(NamedTuple):
    name: str  # A digest that is the same in each run, and that no other call of its task has.
    arrival: int  # LangGraph's count.
    plain: int | None  # Its place, if it is plain.

    @property
    def number_as_a_task(self) -> int:
        """A hash is above any count, and JSON's numbers hold it exactly."""
        return 2**52 + int(self.name[:13], 16) if self.plain is None else self.plain


class Caller(NamedTuple):
    """A task."""

    namespace: str
    writes: tuple[str, str] | None  # The space and checkpoint that they go to, if they are stored.


class Claims:
    """One run's view of which call has which subgraph."""

    def __init__(self) -> None:
        self.spaces: Container[str] = ()  # Those that the thread had when the run began.
        self.unrecorded: set[tuple[str, str] | None] = set()  # The steps that 0.3.0 has begun.
        self._numbers: defaultdict[str, dict[str, int]] = defaultdict(dict)  # By caller and call.
        self._unstored: deque[tuple[tuple[str, str], list[Any]]] = deque()

    def note(self, headers: Iterable[Any]) -> None:
        for caller, call, number in (it["claim"] for it in headers if "claim" in it):
            self._numbers[caller].setdefault(call, number)

    def number_of(self, call: Call, caller: Caller) -> int:
        """The calls of one caller must take turns."""
        numbers = self._numbers[caller.namespace]
        taken = set(numbers.values())
        if call.plain is not None and call.name not in numbers and call.plain not in taken:
            return call.plain

        def is_free(number: int) -> bool:
            """A plain call leaves no claim."""
            namespace = f"{caller.namespace}|{number}" if number else caller.namespace
            return number not in taken and digest(namespace) not in self.spaces

        number = numbers.setdefault(call.name, next(filter(is_free, itertools.count(call.arrival))))
        if caller.writes:  # Each run stores it anew, as an earlier run may be deleted.
            self._unstored.append((caller.writes, [caller.namespace, call.name, number]))
        return number

    def store(self, thread: Thread, run: str, run_id: object) -> None:
        """They fence other runs, so no two runs claim the same number."""
        while self._unstored:
            (space, checkpoint_id), claim = self._unstored[0]
            if not thread.was_pruned(space, checkpoint_id):
                header = {"task": ("", CLAIM), "writes": [], "run": run, "run_id": run_id}
                thread.add(f"w {space} {checkpoint_id}", header | {"claim": claim}, [], run)
            self._unstored.popleft()
