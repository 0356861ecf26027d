"""Keeps an answer from an earlier question than its own, as far as the stored records tell.

A stream shows a question before it is stored. Say that a thread waits at "a", and a stream answers
that and shows "b". Another worker that is given the next answer at once would give it to "a". So a
run that begins at a question leaves a mark on its checkpoint, and other savers' runs wait a little
until it has stored what came next. They are not refused: a saver does not see a run's input, and
the retry of a dead worker's answer looks the same.
"""

import time
from typing import Any

from langgraph.checkpoint.serde.types import ERROR, INTERRUPT, RESUME

from .. import Unavailable
from ._contents import Loaded, header_of_writes
from ._log import Log, Version
from ._runs import Run, are_of_one_saver
from ._thread import NULL_TASK, TOP, Thread

_MARK = "mark"  # In place of a task, in a record without writes.
# A live worker stores a question within milliseconds, and a dead one costs the next run this long.
_LONGEST_WAIT_S = 2
PAUSE_S = 0.02


class TooEarly(Unavailable):
    """The read is to be repeated after a pause."""


class Wait:
    """That of one run, for what another saver's run is storing."""

    def __init__(self, run_id: str):
        self._run_id = run_id
        self._deadline = time.monotonic() + _LONGEST_WAIT_S
        self._version: Version | None = None  # At the last look that was too early.

    def check(self, log: Log, version: Version, writes: list[range]) -> None:
        """`writes` are those of the top graph's head."""
        marker, has_stopped = "", False
        for header in map(log.header, writes):
            if header["task"][1] == _MARK:
                marker, has_stopped = header["run"], False
            has_stopped |= not _channels(header).isdisjoint((INTERRUPT, ERROR))
        is_marked = marker and not are_of_one_saver(marker, self._run_id)
        is_catching_up = self._version not in (None, version)  # Its question is some steps on.
        if (is_marked or is_catching_up) and not has_stopped and time.monotonic() < self._deadline:
            self._version = version
            raise TooEarly("another worker's run may have shown a question that is not stored yet")


def is_asking(loaded: Loaded) -> bool:
    return any(channel == INTERRUPT for _, channel, _ in loaded.writes)


def waiting_tasks(loaded: Loaded) -> set[str]:
    done = {task for task, channel, _ in loaded.writes if channel not in (INTERRUPT, RESUME, ERROR)}
    return {task for task, channel, _ in loaded.writes if channel == INTERRUPT} - done


def mark(thread: Thread, checkpoint_id: str, run: Run, run_id: object) -> None:
    header = header_of_writes(("", _MARK), [], run.id, run_id)
    thread.add(f"w {TOP} {checkpoint_id}", header, [], run.id, is_inert=True)


def without_a_spent_answer(log: Log, writes: list[range], loaded: Loaded) -> Loaded:
    """A bare answer stays on its checkpoint, and LangGraph would give it to the next question too
    (langchain-ai/langgraph#8837).

    It is spent once any task has taken an answer or asked, since the start of the answer's run.
    """
    others = [it for it in loaded.writes if it[:2] != (NULL_TASK, RESUME)]
    if len(others) == len(loaded.writes):
        return loaded

    def is_a_commands(record: range) -> bool:
        return bool(log.header(record)["task"][1] == NULL_TASK)

    def has(record: range, *channels: str) -> bool:
        return not _channels(log.header(record)).isdisjoint(channels)

    *_, answer = (at for at in writes if is_a_commands(at) and has(at, RESUME))
    start, keys = log.start_of_writer(answer), log.key_of.copy()  # A run stores in any order.
    later = [at for at, key in keys.items() if at.start >= start and key.startswith("w ")]
    log.read_ahead(later)
    is_spent = any(  # If one is lost, it is safe to ask again.
        at not in log.headers or (not is_a_commands(at) and has(at, INTERRUPT, RESUME))
        for at in later
    )
    return loaded._replace(writes=others) if is_spent else loaded


def _channels(header: Any) -> set[str]:
    return {channel for channel, _ in header["writes"]}
