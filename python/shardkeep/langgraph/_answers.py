"""An answer is taken only if no stream can have shown a later question than the thread has stored.

A stream shows a question before it is stored, and LangGraph waits for the saver only at the run's
first read. So that read opens the stream in the log, and the run closes it when it has ended with
all its questions stored. Both records are inert. `invoke` needs none: it returns after its saves.

Say that a thread waits at "a", and a stream answers that and shows "b". Another worker that is given
the next answer finds the stream open and "a" older than it. It waits for "b", and else refuses. A
refusal stores nothing, so the same answer is refused again, also after "a" has been asked anew.

A stream whose worker has died stays open until another run of the graph stores a checkpoint. An
update does not end it. Meanwhile the thread takes any input that is no answer, and an answer that
names a stored question. _delivery.py keeps an answer that is taken from any other question.
"""

import functools
import re
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from langgraph.checkpoint.base import WRITES_IDX_MAP, PendingWrite
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT, RESUME

from .. import Invalid, Unavailable
from ._addressee import taken_at
from ._contents import lacks_stops, turns_at
from ._thread import NULL_TASK, RECEIPT, TOP, Thread

# A live worker stores a question within milliseconds, and a dead one makes the answer wait this long.
_LONGEST_WAIT_S = 2
_SHORTEST_PAUSE_S = 0.002
_ID = re.compile("[0-9a-f]{32}")


class TooEarly(Unavailable):
    """The read is to be repeated after a pause."""


def ids_in(resume: object) -> set[str]:
    """The questions that an answer names."""
    keys = set(resume) if isinstance(resume, dict) else set()
    return keys if all(isinstance(it, str) and _ID.fullmatch(it) for it in keys) else set()


def questions_in(write: Any) -> Sequence[Any]:
    return write if isinstance(write, Sequence) else [write]


class Answer:
    """What a run was given as `Command(resume=...)`. A bare one names no questions."""

    def __init__(self, resume: object, silent_runs: set[str]):
        self.value, self.ids = resume, ids_in(resume)
        self.silent_runs = silent_runs  # Those of the same saver with no question to store.
        self._began = time.monotonic()

    def may_wait(self) -> bool:
        return time.monotonic() - self._began < _LONGEST_WAIT_S

    def pause_s(self) -> float:
        return max(_SHORTEST_PAUSE_S, (time.monotonic() - self._began) / 4)


class Question(NamedTuple):
    id: str
    task: str
    place: int
    run: str | None
    follows_an_answer: bool  # One that the same task has taken.
    value: Any
    header: Any


class Questions:
    """Those at the checkpoint from which a graph or subgraph begins, as the thread was when the run found it.

    The top graph's tasks repeat the questions of their subgraphs.
    """

    def __init__(self, serde: SerializerProtocol, thread: Thread, space: str, start: str | None):
        self._serde, self._thread, self._log, self._space = serde, thread, thread.log, space
        self._start = start if thread.has(space, start) else None
        self.place = thread.checkpoint(space, self._start).start if self._start else 0
        self.is_the_head = start == thread.head(space)
        self._streams = thread.log.streams.copy()
        self._writes = thread.writes(space, start) if start else []

    @functools.cached_property
    def records(self) -> list[range]:
        """The writes that say what an answer is for."""
        if not self._start:
            return []
        return turns_at(self._serde, self._thread, self._space, self._start, self._writes)

    @property
    def are_inherited(self) -> bool:
        """If so, an update has made their tasks start again."""
        return bool(self.records) and self.records != self._writes

    @functools.cached_property
    def asked(self) -> list[Question]:
        return list(self._asked_in(self.records))

    @property
    def latest(self) -> list[Question]:
        """Of each task, even one that has ended."""
        return self._waiting(self.asked, [])

    @property
    def waiting(self) -> list[Question]:
        return self._waiting(self.asked, self.records)

    def headers(self) -> list[Any]:
        """Of the checkpoint's own writes."""
        return [self._log.header(at) for at in self._writes]

    def without_sites(self) -> Iterator[Question]:
        """Its own questions that 0.3.0 or an earlier release has stored."""
        return self._asked_in([at for at in self._writes if "at" not in self._log.header(at)])

    def lacks_stops(self) -> bool:
        return bool(self._start and lacks_stops(self._thread.header(self._space, self._start)))

    def check(self, answer: Answer) -> None:
        """Raises if the answer could go to another question than its own."""
        streams = {run: at for run, at in self._streams.items() if run not in answer.silent_runs}
        if answer.ids and self.is_the_head:  # Whoever goes back may answer anew.
            self._check_ids(answer.ids)
        if not streams:
            return
        if _are_among(answer.ids, self.asked):
            return
        if not answer.ids and _are_the_latest(self.waiting, self.asked, streams):
            return
        if answer.may_wait():
            raise TooEarly("the answer's question has not been stored yet")
        # It may repeat the answer with which a dead worker got to a later step, where it is ignored.
        history = [at for id_ in self._thread.ids(TOP) for at in self._thread.writes(TOP, id_)]
        if answer.ids and _are_among(answer.ids, self._asked_in(self._read_ahead(history))):
            return
        raise Unavailable(
            f"a stream on '{self._log.session.name}' may have shown a question that is not stored, "
            "so the answer was not taken. Repeat it when that stream has ended. If the stream has "
            "failed or its worker has died, invoke the graph with None, and answer what it asks "
            "with Command(resume={interrupt.id: answer})"
        )

    def answers_taken_by(self, run: str) -> list[Any]:
        """Those on its receipts that their tasks have stored, in any namespace."""
        keys, writers = self._log.key_of.copy(), self._log.writers()
        own = [at for at, key in keys.items() if key.startswith("w ") and writers[at.start] == run]
        own = self._read_ahead(own)
        ids = {it.id for at in own for it in taken_at(self._log.header(at))}
        return [
            answer
            for at in own
            if (answered := self._log.header(at).get("answers"))
            for taken in self._values(at, RESUME)
            for id_, answer in zip(answered, taken)
            if id_ in ids
        ]

    def _check_ids(self, ids: set[str]) -> None:
        """Tells the sender of an old answer that its task has asked another question since."""
        writes, thread = self._writes.copy(), self._thread
        for space in set(thread.spaces()) - {TOP}:
            on_head = thread.writes(space, thread.head(space) or "")
            writes += on_head if on_head and on_head[-1].start > self.place else ()
        asked = list(self._asked_in(writes))
        waiting = self._waiting(asked, writes)
        answered = {it.task for it in waiting if it.id in ids}
        for it in waiting:
            old = ids & {other.id for other in asked if other.task == it.task}
            if old and it.follows_an_answer and it.task not in answered:
                raise Invalid(
                    f"the interrupts {sorted(old)} have been answered, and their task asks {it.id} "
                    "by now: invoke the graph with None to see that question"
                )

    def _waiting(self, asked: list[Question], writes: list[range]) -> list[Question]:
        last = {it.task: it.place for it in asked}
        done = {self._task(at) for at in writes if self._channels(at) - WRITES_IDX_MAP.keys()}
        return [it for it in asked if it.place == last[it.task] and it.task not in done]

    def without_old_answer(
        self, pending: list[PendingWrite], new: Answer | None
    ) -> list[PendingWrite]:
        """A bare answer stays on its checkpoint, and would go to whatever is asked there next."""
        others = [it for it in pending if it[:2] != (NULL_TASK, RESUME)]
        return others if len(others) < len(pending) and (new or self._is_spent()) else pending

    def _is_spent(self) -> bool:
        """Whether a task has taken the stored answer, or asked in spite of it."""
        *_, answer = (
            at
            for at in self._writes
            if self._task(at) == NULL_TASK and RESUME in self._channels(at)
        )
        start = self._log.start_of_writer(answer)  # A run stores in any order.

        def spends(at: range) -> bool:
            is_a_turn = self._task(at) == RECEIPT or self._channels(at) & {INTERRUPT, RESUME}
            return self._task(at) != NULL_TASK and bool(is_a_turn)

        if any(spends(at) for at in self._writes if at.start >= start):
            return True
        # A subgraph may have it. If that is lost, it is safe to ask again.
        keys = self._log.key_of.copy()
        later = [at for at, key in keys.items() if at.start >= start and key.startswith("w ")]
        readable = self._read_ahead(later)
        return readable != later or any(map(spends, readable))

    def _asked_in(self, writes: list[range]) -> Iterator[Question]:
        """In the order in which they were stored."""
        for record in writes:
            header, follows = self._log.header(record), RESUME in self._channels(record)
            where = self._task(record), record.start, header.get("run")
            for write in self._values(record, INTERRUPT):
                for asked in questions_in(write):
                    yield Question(asked.id, *where, follows, asked.value, header)

    def _values(self, record: range, channel: str) -> Iterator[Any]:
        if channel in self._channels(record):
            header, blobs = self._log.read(record)
            for (name, kind), blob in zip(header["writes"], blobs):
                if name == channel:
                    yield self._serde.loads_typed((kind, blob))

    def _read_ahead(self, writes: list[range]) -> list[range]:
        """Gives those that are not lost."""
        self._log.read_ahead(writes)
        return [it for it in writes if it in self._log.headers]

    def _task(self, record: range) -> str:
        return str(self._log.header(record)["task"][1])

    def _channels(self, record: range) -> set[str]:
        return {channel for channel, _ in self._log.header(record)["writes"]}


def _are_among(ids: set[str], asked: Iterable[Question]) -> bool:
    return bool(ids) and ids <= {it.id for it in asked}


def _are_the_latest(
    waiting: list[Question], asked: list[Question], streams: dict[str, int]
) -> bool:
    """Whether questions wait, and each stream either began before them or has stopped at them."""
    first = {it.id: it.place for it in reversed(asked)}
    stops = {(it.run, it.id) for it in asked}
    return bool(waiting) and all(
        place < first[it.id] or (run, it.id) in stops
        for it in waiting
        for run, place in streams.items()
    )
