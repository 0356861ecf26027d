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

import re
import time
from collections.abc import Iterable, Iterator, Sequence
from typing import Any, NamedTuple

from langgraph.checkpoint.base import WRITES_IDX_MAP, PendingWrite
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT, RESUME

from .. import Invalid, Unavailable
from ._contents import has_moved_on
from ._log import digest
from ._thread import BREAKPOINT, NULL_TASK, TOP, Thread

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
        self.ids = ids_in(resume)
        self.silent_runs = silent_runs  # Those of the same saver with no question to store.
        self._began = time.monotonic()

    def may_wait(self) -> bool:
        return time.monotonic() - self._began < _LONGEST_WAIT_S

    def pause_s(self) -> float:
        return max(_SHORTEST_PAUSE_S, (time.monotonic() - self._began) / 4)


Site = list[str]  # The nodes that lead to a question, and its number within its task.


class Likeness(NamedTuple):
    """How to know a question that is asked again under a new id."""

    site: Site | None  # Releases up to 0.3.0 did not store it.
    value: Any
    may_be_edited: bool  # The site alone tells, since an update may have changed the value.


class _Question(NamedTuple):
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
        self._place = thread.checkpoint(space, self._start).start if self._start else 0
        self._is_the_head = start == thread.head(space)
        self._streams = thread.log.streams.copy()
        self._writes = thread.writes(space, start) if start else []

    def check(self, answer: Answer, writes: list[range]) -> None:
        """Raises if the answer could go to another question than its own."""
        streams = {run: at for run, at in self._streams.items() if run not in answer.silent_runs}
        if answer.ids and self._is_the_head:  # Whoever goes back may answer anew.
            self._check_ids(answer.ids)
        if not streams:
            return
        if _are_among(answer.ids, asked := list(self._asked_in(writes))):
            return
        if not answer.ids and _are_the_latest(self._waiting(asked, writes), asked, streams):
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

    def check_after_an_update(self, writes: list[range]) -> None:
        """Raises if a bare answer's question will not be the first that is asked again."""
        if writes == self._writes or self.likenesses(writes, is_forked=False):
            return
        for it in self._waiting(list(self._asked_in(writes)), writes):
            node, *_ = it.header.get("sites", {}).get(it.id, [None])
            if not self._thread.head(digest(node)):  # A subgraph that remembers goes on from there.
                raise Unavailable(
                    "an update has made the node that asked start again, so the answer was not "
                    "taken: invoke the graph with None, and answer what it asks"
                )

    def shown(self, writes: list[range]) -> set[str]:
        """A stream may show a subgraph's question, and be left before the top graph repeats it."""
        waiting = self._waiting(list(self._asked_in(writes)), writes)
        return {it.id for it in waiting if self._space == TOP or it.run in self._log.streamers}

    def likenesses(self, writes: list[range], *, is_forked: bool) -> list[Likeness]:
        """An update or a fork makes a task start again, without its answers. And a subgraph that
        was retried, or has no checkpoints, has other ids in each run."""
        waiting = self._waiting(asked := list(self._asked_in(writes)), writes)
        headers = {it.start: self._log.header(it) for it in writes}
        if starts_again := is_forked or writes != self._writes:
            earlier = [it for at, it in headers.items() if asked and at <= asked[0].place]
            is_first = len({it.id for it in asked}) == 1 and not any(
                it.get("answered") for it in earlier
            )
            waiting = asked[-1:] * is_first
        else:  # Only while no later run has been there, which may have answered it.
            last_run = headers[writes[-1].start].get("run") if writes else None
            waiting = [it for it in waiting if self._space == TOP and it.run == last_run]
        return [_likeness(it, starts_again) for it in waiting]

    def asking_runs(self, writes: list[range]) -> set[str | None]:
        return {it.run for it in self._waiting(list(self._asked_in(writes)), writes)}

    def is_at_a_breakpoint(self, writes: list[range], asking_runs: set[str | None]) -> bool:
        """Not if the run that stopped there also asked a question, which the answer is for."""
        headers = [self._log.header(it) for it in writes]
        if any(it["task"][1] == BREAKPOINT and it["run"] in asking_runs for it in headers):
            return False
        of_tasks = [it for it in headers if it["task"][1] != BREAKPOINT]
        return len(of_tasks) < len(headers) and not has_moved_on(of_tasks)

    def _check_ids(self, ids: set[str]) -> None:
        """Tells the sender of an old answer that its task has asked another question since."""
        writes, thread = self._writes.copy(), self._thread
        for space in set(thread.spaces()) - {TOP}:
            on_head = thread.writes(space, thread.head(space) or "")
            writes += on_head if on_head and on_head[-1].start > self._place else ()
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

    def _waiting(self, asked: list[_Question], writes: list[range]) -> list[_Question]:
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
            return self._task(at) != NULL_TASK and bool(self._channels(at) & {INTERRUPT, RESUME})

        if any(spends(at) for at in self._writes if at.start >= start):
            return True
        # A subgraph may have it. If that is lost, it is safe to ask again.
        keys = self._log.key_of.copy()
        later = [at for at, key in keys.items() if at.start >= start and key.startswith("w ")]
        readable = self._read_ahead(later)
        return readable != later or any(map(spends, readable))

    def _asked_in(self, writes: list[range]) -> Iterator[_Question]:
        """In the order in which they were stored."""
        for record in (it for it in writes if INTERRUPT in self._channels(it)):
            header, blobs = self._log.read(record)
            where = self._task(record), record.start, header.get("run")
            for (channel, kind), blob in zip(header["writes"], blobs):
                value = self._serde.loads_typed((kind, blob)) if channel == INTERRUPT else ()
                for asked in questions_in(value):
                    yield _Question(
                        asked.id, *where, RESUME in self._channels(record), asked.value, header
                    )

    def _read_ahead(self, writes: list[range]) -> list[range]:
        """Gives those that are not lost."""
        self._log.read_ahead(writes)
        return [it for it in writes if it in self._log.headers]

    def _task(self, record: range) -> str:
        return str(self._log.header(record)["task"][1])

    def _channels(self, record: range) -> set[str]:
        return {channel for channel, _ in self._log.header(record)["writes"]}


def _likeness(question: _Question, starts_again: bool) -> Likeness:
    site = question.header.get("sites", {}).get(question.id)
    is_the_nodes_only_task = not question.header.get("sent")
    return Likeness(site, question.value, bool(site) and starts_again and is_the_nodes_only_task)


def _are_among(ids: set[str], asked: Iterable[_Question]) -> bool:
    return bool(ids) and ids <= {it.id for it in asked}


def _are_the_latest(
    waiting: list[_Question], asked: list[_Question], streams: dict[str, int]
) -> bool:
    """Whether questions wait, and each stream either began before them or has stopped at them."""
    first = {it.id: it.place for it in reversed(asked)}
    stops = {(it.run, it.id) for it in asked}
    return bool(waiting) and all(
        place < first[it.id] or (run, it.id) in stops
        for it in waiting
        for run, place in streams.items()
    )
