"""Lets a run begin only after the saves that LangGraph has queued for earlier runs of its thread.

LangGraph streams an interrupt without waiting until it is stored, and goes on saving a stream that
was left. Whoever begins at once would read an older state, and give its answer to an older question.

LangGraph shows a saver no queue, so this file finds and looks at its loop. It only delays or refuses
runs, and the rule of _runs.py holds without it. The loop also tells what _answers.py needs: whether
a run is an answer or a stream, and when it ends. If a later LangGraph hides it, no answer is held back.
"""

import asyncio
import inspect
import threading
import time
import weakref
from collections.abc import Callable, Coroutine, Iterator, Sequence
from concurrent.futures import Future
from contextlib import AsyncExitStack, ExitStack, suppress
from types import FrameType
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.serde.types import INTERRUPT

from .. import Unavailable
from ._answers import Answer
from ._live_values import part_from_checkpoints
from ._runs import Run, runtime_of

_PAUSE_S = 0.002
# asyncio takes several turns of its loop to close a stream that was left, which queues more saves.
_TURNS_TO_CLOSE = 20


def _entering_loop() -> tuple[Any, bool]:
    """LangGraph's loop for the graph that is starting with this read, and whether it streams."""
    frame = inspect.currentframe()
    while frame:
        is_entering = frame.f_code.co_name in ("__enter__", "__aenter__")
        if is_entering and hasattr(loop := frame.f_locals.get("self"), "checkpoint_config"):
            return loop, not _is_read_by_invoke(frame.f_back)
        frame = frame.f_back
    return None, False


def _is_read_by_invoke(stream: FrameType | None) -> bool:
    if not (stream and (reader := stream.f_back)):
        return False
    return reader.f_code.co_name in ("invoke", "ainvoke") and reader.f_globals is stream.f_globals


def _askers_in(loop: Any) -> set[str]:
    return {
        task
        for task, channel, _ in list(getattr(loop, "checkpoint_pending_writes", ()))
        if channel == INTERRUPT and task in getattr(loop, "_written_task_ids", ())
    }


def _unfinished_saves(loop: Any) -> list[Any]:
    """Only under asyncio are all known, since nodes are marked there as jobs to be cancelled."""
    jobs = getattr(getattr(getattr(loop, "submit", None), "__self__", None), "tasks", {}).copy()
    saves = [job for job, (is_node, *_) in jobs.items() if asyncio.isfuture(job) and not is_node]
    last_checkpoint = getattr(loop, "_put_checkpoint_fut", None)  # It waits for earlier ones.
    return [save for save in (*saves, last_checkpoint) if save and not save.done()]


def _caller() -> asyncio.Task[Any] | threading.Thread:
    with suppress(RuntimeError):  # This thread runs no event loop.
        return asyncio.current_task() or threading.current_thread()
    return threading.current_thread()


class _Queue:
    """The saves of one run and its subgraphs. One that is cancelled may outlast the top graph."""

    def __init__(self, *, is_blocking: bool):
        self.loops: dict[int, weakref.ref[Any]] = {}  # Those that have not ended, by id.
        self.tried: set[str] = set()  # The tasks whose writes have been stored, or have failed.
        self.stored: set[str] = set()
        self.askers: set[str] = set()  # Those whose subgraphs have asked, and which will so too.
        self.past_askers: set[str] = set()  # Those of its loops that have ended.
        self.closing: Future[None] | None = None
        self.is_heeded = False  # Its caller has acted on a question.
        self.is_followed = False
        self._caller = weakref.ref(_caller())
        self.events = None if is_blocking else asyncio.get_running_loop()

    def _loops(self) -> list[Any]:
        return [loop for ref in self.loops.copy().values() if (loop := ref())]

    def questions(self) -> set[str]:
        """The tasks that have raised an interrupt in this run."""
        return self.askers.union(*map(_askers_in, self._loops()))

    async def wait_until_closed(self) -> None:
        if self.closing:
            await asyncio.shield(asyncio.wrap_future(self.closing))

    def pauses(self, *, is_blocking: bool) -> Iterator[float]:
        """Goes on until what is queued now has been saved."""
        saves, tasks, is_eager = [], set[str](), False
        for loop in self._loops():
            saves += _unfinished_saves(loop)
            if getattr(loop, "durability", "exit") != "exit":
                tasks |= getattr(loop, "_written_task_ids", set())
                is_eager = True
        while self.loops and self._can_go_on(is_blocking):
            awaited = tasks | self.askers if is_eager else tasks
            if awaited <= self.tried and all(save.done() for save in saves):
                return
            yield _PAUSE_S

    def _can_go_on(self, is_blocking: bool) -> bool:
        """Its event loop may have stopped, or be blocked by the wait."""
        with suppress(RuntimeError):  # This thread runs no event loop.
            if is_blocking and self.events is asyncio.get_running_loop():
                return False
        return not self.events or self.events.is_running()

    def is_left(self) -> bool:
        """Whether its caller has gone, or is the one that now begins another run."""
        caller = self._caller()
        if caller is None or caller is _caller():
            return True
        if isinstance(caller, threading.Thread):
            return not caller.is_alive()
        return caller.done() or caller.cancelling() > 0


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

    def pauses(self, run: Run, *, is_blocking: bool) -> Iterator[float]:
        """Yields the seconds to sleep before a read."""
        loop, is_streaming = _entering_loop() if run.runtime else (None, False)
        part_from_checkpoints(loop)
        if run.version is None and (loop or run.is_an_update):
            queues = self._of.copy()
            earlier = {it: queues[it] for it in queues if it.thread_id == run.thread_id}
            yield from [0] * _TURNS_TO_CLOSE if earlier and not is_blocking else ()
            deadline = time.monotonic() + self._longest_wait_s
            for queue in earlier.values():
                for pause in queue.pauses(is_blocking=is_blocking):
                    if time.monotonic() > deadline:
                        break
                    yield pause
            resume = getattr(getattr(loop, "input", None), "resume", None)
            self._follow(earlier, loop, is_an_answer=resume is not None)
            if resume is not None:
                silent = {
                    it.id for it, of in earlier.items() if not of.questions() | of.past_askers
                }
                run.answer = Answer(resume, silent | self._closing)
            if loop:
                run.is_streaming = is_streaming
                self._of[run] = _Queue(is_blocking=is_blocking)
        if loop and (own := self._of.get(run)) and id(loop) not in own.loops:
            own.loops[id(loop)] = weakref.ref(loop)
            end = weakref.finalize(loop, self._end, run, own, id(loop))
            end.atexit = False  # A stream that is still open has not ended.
            if isinstance(stack := getattr(loop, "stack", ExitStack()), AsyncExitStack):
                stack.push_async_callback(own.wait_until_closed)
            stack.callback(end)

    def _follow(self, earlier: dict[Run, _Queue], loop: Any, *, is_an_answer: bool) -> None:
        """What looks like an update may be only a read, which has no loop and ends no run."""
        for queue in earlier.values() if is_an_answer else ():
            if not queue.is_followed and not queue.questions() <= queue.stored:
                raise Unavailable(
                    "the thread's latest question has not been stored, so the answer would go to "
                    "another: read the stream that showed it to its end first"
                )
        for run, queue in earlier.items():
            queue.is_heeded |= (is_an_answer or not loop) and bool(queue.questions())
            if loop:
                queue.is_followed = True
                run.is_given_up |= queue.is_left()

    def _end(self, run: Run, queue: _Queue, loop_id: int) -> None:
        loop = queue.loops[loop_id]()
        if saves := _unfinished_saves(loop):  # A loop that is cancelled leaves them running.
            saves[0].add_done_callback(lambda _, kept=loop: self._end(run, queue, loop_id))
            return
        queue.past_askers |= _askers_in(loop)
        if getattr(loop, "durability", None) == "exit":  # The top graph may have stored nothing.
            queue.past_askers |= queue.askers
        del queue.loops[loop_id]
        if not queue.loops:
            self.finish(run)

    def finish(self, run: Run) -> None:
        """The run will show and store nothing more."""
        if not ((queue := self._of.pop(run, None)) and run.is_streaming):
            return
        run.is_streaming = False
        if queue.past_askers and (run.failures or not queue.past_askers <= queue.stored):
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

    def is_moot(self, run: Run, channels: Sequence[str]) -> bool:
        """Once one of a run's questions has been acted on, its other tasks will ask again."""
        queue = self._of.get(run)
        return bool(queue and queue.is_heeded and set(channels) == {INTERRUPT})
