"""Lets a run begin only after the saves that LangGraph has queued for earlier runs of its thread.

LangGraph streams an interrupt without waiting until it is stored, and goes on saving a stream that
was left. Whoever begins at once would read an older state, and give its answer to an older question.

Nor may a stream that was left fence the run that follows it. One that is closed or cancelled is
given up. One whose reader is only away may have been left or not, so it stores nothing unless it is
read again. If that reader has itself begun the next run, the stream also waits for that run's end.

This file only delays or refuses runs, and the rule of _runs.py holds without it.
"""

import asyncio
import time
import warnings
import weakref
from collections.abc import Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Future
from contextlib import AsyncExitStack, contextmanager, suppress
from itertools import takewhile
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT
from langgraph.types import Command

from .. import Unavailable
from ._answers import Answer
from ._loop import Entering, Watch
from ._reader import Reader
from ._runs import Run, namespace_of, runtime_of

_PAUSE_S = 0.002
# asyncio takes several turns of its loop to close a stream that was left, which queues more saves.
_TURNS_TO_CLOSE = 20
_UNSEEN = (
    "ShardkeepSaver cannot see the run that reads it, so it checks none of that run's answers: a "
    "wrapper must call get_tuple and aget_tuple in its caller's thread or task"
)


class _Queue:
    """The saves of one run and its subgraphs. One that is cancelled may outlast the top graph."""

    def __init__(self, run: Run, top: Watch, reader: Reader, *, is_blocking: bool):
        self.run = run
        self.loops: set[Watch] = set()  # Those that have not ended.
        self.tried: set[str] = set()  # The tasks whose writes have been stored, or have failed.
        self.stored: set[str] = set()
        self.askers: set[str] = set()  # Those whose subgraphs have asked, and which will so too.
        self.past_askers: set[str] = set()  # Those of its loops that have ended.
        self.under_way: set[object] = set()  # The saves that no longer wait for a later run.
        self.closing: Future[None] | None = None
        self.lacks_a_checkpoint = False
        self.is_heeded = False  # Its caller has acted on a question.
        self.has_ended = False
        self.followers: list[_Queue] = []
        self.events = None if is_blocking else asyncio.get_running_loop()
        self._top, self._reader = top, reader
        self._requests_when_followed = -1
        self._successor: _Queue | None = None  # The follower that its own reader has begun.

    def questions(self) -> set[str]:
        """The tasks that have raised an interrupt in this run."""
        return self.askers.union(*(it.askers for it in self.loops.copy()))

    def is_ahead_of_its_loop(self) -> bool:
        """A node's event shows its question before the loop has heard of it."""
        return self._reader.has_events and bool(self.run.delivery.unstored)

    def was_left_ahead_of_its_loop(self) -> bool:
        return self._top.is_left and self.is_ahead_of_its_loop()

    async def wait_until_closed(self) -> None:
        if self.closing:
            await asyncio.shield(asyncio.wrap_future(self.closing))

    def pauses(self, *, is_blocking: bool) -> Iterator[float]:
        """Goes on until what is queued now has been saved."""
        loops = self.loops.copy()
        saves = [save for it in loops for save in it.unfinished_saves()]
        is_eager = not all(it.stores_at_exit for it in loops)
        while self._can_go_on(is_blocking) and not self.gives_way():
            awaited = self.questions() if is_eager else set()
            if awaited <= self.tried and all(save.done() for save in saves):
                return
            yield _PAUSE_S

    def be_followed(self, later: "_Queue", *, is_blocking: bool) -> Iterator[float]:
        """Goes on until no save that should give way can land after the later run's read."""
        self._requests_when_followed = self._reader.requests if self._reader.is_away else -1
        self._successor = later if self._reader.is_here() else self._successor
        self.followers = [*(it for it in self.followers if not it.has_ended), later]
        while (self.gives_way() or self.run.is_given_up) and self.under_way:
            if not self._can_go_on(is_blocking):
                return
            yield _PAUSE_S

    def gives_way(self) -> bool:
        """Whether its saves have to wait. Gives the run up once it is certain that it was left."""
        is_unread = self._reader.requests == self._requests_when_followed
        is_unread |= bool(self._successor and not self._successor.has_ended)
        is_in_the_way = any(not (it.has_ended or it.run.has_changed) for it in self.followers)
        if self._top.is_left and (is_unread or is_in_the_way):
            self.run.is_given_up = True
        is_overtaken = any(it.run.has_changed for it in self.followers)
        return is_unread and not (self.run.is_given_up or is_overtaken)

    def _can_go_on(self, is_blocking: bool) -> bool:
        """It may have ended, and its event loop may have stopped, or be blocked by the wait."""
        with suppress(RuntimeError):  # This thread runs no event loop.
            if is_blocking and self.events is asyncio.get_running_loop():
                return False
        return not self.has_ended and (not self.events or self.events.is_running())


class Queues:
    """Those of one saver. It has no lock, since the collector may close a stream at any moment."""

    def __init__(
        self,
        longest_wait_s: float,
        close_stream: Callable[[Run], None],
        aclose_stream: Callable[[Run], Coroutine[Any, Any, None]],
    ):
        self._close_stream, self._aclose_stream = close_stream, aclose_stream
        self._longest_wait_s = longest_wait_s
        self._of: dict[Run, _Queue] = {}
        self._closing: set[str] = set()  # Runs that have ended well, until the log says so.

    def pauses(
        self, run: Run, config: RunnableConfig, serde: SerializerProtocol, *, is_blocking: bool
    ) -> Iterator[float]:
        """Yields the seconds to sleep before a read."""
        entering = Entering.find() if runtime_of(config) else None
        if not entering:
            if run.version is None and run.runtime:
                warnings.warn(_UNSEEN, RuntimeWarning, stacklevel=1)
            if run.version is None and run.is_an_update:  # It may be a read, so it ends no run.
                yield from self._after(earlier := self._earlier_than(run), is_blocking)
                for queue in earlier:
                    queue.is_heeded |= bool(queue.questions())
            return
        loop = entering.loop
        watch = Watch.of(loop) or Watch(loop, serde, namespace_of(config), run.delivery)
        if run.version is None and run.runtime:
            own = _Queue(run, watch, reader := Reader(entering), is_blocking=is_blocking)
            # A runnable around `invoke` may stream this run's events.
            is_streaming = entering.is_streaming() or reader.has_events
            try:
                yield from self._begin(own, loop.input, is_blocking)
            except BaseException:
                own.has_ended = True
                raise
            run.is_streaming, self._of[run] = is_streaming, own
        if (known := self._of.get(run)) and watch not in known.loops:
            known.loops.add(watch)
            end = weakref.finalize(loop, self._end, known, watch)
            end.atexit = False  # A stream that is still open has not ended.
            if isinstance(loop.stack, AsyncExitStack):
                loop.stack.push_async_callback(known.wait_until_closed)
            loop.stack.callback(end)

    def _earlier_than(self, run: Run) -> list[_Queue]:
        return [it for it in self._of.copy().values() if it.run.thread_id == run.thread_id]

    def _after(self, earlier: list[_Queue], is_blocking: bool) -> Iterator[float]:
        yield from [0] * _TURNS_TO_CLOSE if earlier and not is_blocking else ()
        yield from self._bounded(s for it in earlier for s in it.pauses(is_blocking=is_blocking))

    def _bounded(self, pauses: Iterator[float]) -> Iterator[float]:
        deadline = time.monotonic() + self._longest_wait_s
        return takewhile(lambda _: time.monotonic() < deadline, pauses)

    def _begin(self, own: _Queue, given: object, is_blocking: bool) -> Iterator[float]:
        earlier = self._earlier_than(own.run)
        yield from self._after(earlier, is_blocking)
        if isinstance(given, Command) and given.resume is not None:
            if any(not it.followers and not it.questions() <= it.stored for it in earlier):
                raise Unavailable(
                    "the thread's latest question has not been stored, so the answer would go to "
                    "another: read the stream that showed it to its end first"
                )
            silent = {it.run.id for it in earlier if not it.questions() | it.past_askers}
            silent -= {it.run.id for it in earlier if it.is_ahead_of_its_loop()}
            own.run.answer = Answer(given.resume, silent | self._closing)
            for queue in earlier:
                queue.is_heeded |= bool(queue.questions())
        for queue in earlier:
            yield from self._bounded(queue.be_followed(own, is_blocking=is_blocking))

    @contextmanager
    def saving(self, run: Run) -> Iterator[Iterator[float]]:
        """Gives the seconds to sleep before the save that is made inside."""
        queue, save = self._of.get(run), object()
        try:
            yield self._give_way(queue, save) if queue else iter(())
        finally:
            if queue:
                queue.under_way.discard(save)

    def _give_way(self, queue: _Queue, save: object) -> Iterator[float]:
        deadline = time.monotonic() + self._longest_wait_s
        queue.under_way.add(save)  # Before the test, so that a run which begins now sees it.
        while queue.gives_way():
            queue.under_way.discard(save)
            if time.monotonic() > deadline:
                queue.run.is_given_up = True
            yield _PAUSE_S
            queue.under_way.add(save)

    def _end(self, queue: _Queue, loop: Watch) -> None:
        if saves := loop.unfinished_saves():  # A loop that is cancelled leaves them running.
            saves[0].add_done_callback(lambda _: self._end(queue, loop))
            return
        queue.past_askers |= loop.askers
        queue.lacks_a_checkpoint |= loop.lacks_a_checkpoint()
        if loop.stores_at_exit:  # The top graph may have stored nothing.
            queue.past_askers |= queue.askers
        queue.loops.remove(loop)
        if not queue.loops:
            self.finish(queue.run)

    def finish(self, run: Run) -> None:
        """The run will show and store nothing more."""
        if not (queue := self._of.pop(run, None)):
            return
        queue.has_ended = True
        if not run.is_streaming:
            return
        run.is_streaming = False
        is_whole = not (run.failures or queue.lacks_a_checkpoint)
        are_stored = not queue.past_askers or (is_whole and queue.past_askers <= queue.stored)
        if not are_stored or queue.was_left_ahead_of_its_loop():
            return  # Its caller may hold a question that the thread does not ask.
        if queue.events and queue.events.is_running():
            self._closing.add(run.id)
            queue.closing = asyncio.run_coroutine_threadsafe(self._aclose_stream(run), queue.events)
            queue.closing.add_done_callback(lambda _: self._closing.discard(run.id))
        else:
            self._close_stream(run)

    def note_writes(
        self, run: Run, config: RunnableConfig, task: str, channels: Sequence[str], is_stored: bool
    ) -> None:
        if queue := self._of.get(run):
            around = getattr(runtime_of(config), "execution_info", None)
            if around and INTERRUPT in channels:
                queue.askers.add(around.task_id)
            queue.stored.update([task] * is_stored)
            queue.tried.add(task)

    def stores_at_exit(self, run: Run) -> bool:
        loops = queue.loops.copy() if (queue := self._of.get(run)) else set()
        return bool(loops) and all(it.stores_at_exit for it in loops)

    def is_moot(self, run: Run, channels: Sequence[str]) -> bool:
        """Once one of a run's questions has been acted on, its other tasks will ask again."""
        queue = self._of.get(run)
        return bool(queue and queue.is_heeded and set(channels) == {INTERRUPT})
