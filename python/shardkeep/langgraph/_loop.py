"""Watches the loop in which LangGraph runs a graph or a subgraph.

A saver's interface does not tell when a save is queued, whether a run is an answer or a stream, or
when it ends. So the loop is found on the stack of its first read, and that one object gets a
subclass which reports to a `Watch`. _internals.py lists the private names that this relies on.
"""

import asyncio
import functools
import inspect
from collections.abc import Callable, Sequence
from concurrent.futures import Future, wait
from types import FrameType
from typing import Any, NamedTuple

from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT, RESUME
from langgraph.errors import GraphBubbleUp
from langgraph.pregel._loop import PregelLoop

from ._calls import take_over
from ._contents import number_of
from ._delivery import Courier, Delivery
from ._fixed_values import FixedValues, copies_of, saves_directly, with_copies
from ._thread import BREAKPOINT, NULL_TASK

Save = Future[Any] | asyncio.Future[Any]

# A run stores its bare answer before its nodes start. Landing later, it would fence an update that
# began after they had. Nothing else depends on that, so a slow cluster holds a run up only this long.
_ANSWER_WAIT_S = 2


class Entering(NamedTuple):
    """The loop that is starting with this read."""

    loop: Any
    stream: FrameType  # Of the generator that runs it, which `invoke` reads too.

    @classmethod
    def find(cls) -> "Entering | None":
        frame = inspect.currentframe()
        while frame and frame.f_back:
            is_entering = frame.f_code.co_name in ("__enter__", "__aenter__")
            if is_entering and isinstance(loop := frame.f_locals.get("self"), PregelLoop):
                return cls(loop, frame.f_back)
            frame = frame.f_back
        return None

    def is_streaming(self) -> bool:
        reader = self.stream.f_back
        is_langgraph = reader and reader.f_globals is self.stream.f_globals
        return not (reader and is_langgraph and reader.f_code.co_name in ("invoke", "ainvoke"))


class Watch:
    """What one loop has done. It does not keep the loop alive."""

    def __init__(self, loop: Any, serde: SerializerProtocol, namespace: str, delivery: Delivery):
        self.stores_at_exit: bool = loop.durability == "exit"
        self.askers: set[str] = set()  # The tasks that have raised an interrupt in this step.
        self.answers: list[Any] = []  # The saves of its bare answer that nobody has waited for.
        self.is_left = False  # Its stream has been closed or cancelled.
        self._serde, self._namespace, self._delivery = serde, namespace, delivery
        self._checkpoint = FixedValues(serde)
        self._is_direct = saves_directly(loop.checkpointer)
        self._saves: dict[Save, bool] = {}  # Whether each is of a checkpoint.
        self._lacks_a_checkpoint = False
        self._failure: BaseException | None = None
        self._ran_last: set[str] = set()
        self._courier: Courier | None = None
        loop.__class__, loop.shardkeep_watch = _watched(loop.__class__), self
        loop.stack.push(self._raise_failure)
        if not namespace:
            thread_id = loop.config["configurable"]["thread_id"]
            loop.stack.push(lambda kind, *_: self._end(thread_id, has_failed=bool(kind)))

    @staticmethod
    def of(loop: Any) -> "Watch | None":
        return getattr(loop, "shardkeep_watch", None)

    def unfinished_saves(self) -> list[Save]:
        return [save for save in self._saves.copy() if not save.done()]

    def lacks_a_checkpoint(self) -> bool:
        """Whether the save of one has failed, even if that never reached the saver."""
        self._note_ends()
        return self._lacks_a_checkpoint

    def _end(self, thread_id: str, *, has_failed: bool) -> None:
        if self._courier:
            self._courier.close()
        if not has_failed:
            self._delivery.end(thread_id)

    def _raise_failure(self, kind: object, error: object, traceback: object) -> None:
        """LangGraph hides the failed saves of a subgraph that asks, stops at a breakpoint or hands
        off to its parent. The run would then succeed, with a state that the thread does not have."""
        self._note_ends()
        if self._failure and isinstance(error, GraphBubbleUp):
            raise self._failure

    def _note_ends(self) -> None:
        for save in self._saves.copy():
            self._note_end(save)

    def _note_end(self, save: Save) -> None:
        if not save.done():
            return
        error = None if save.cancelled() else save.exception()
        if error and not self._failure:
            self._failure = error
        if (error or save.cancelled()) and self._saves.get(save):
            self._lacks_a_checkpoint = True
        self._saves.pop(save, None)

    def hand_over(self, queue: Callable[..., Save], given: list[Any], is_checkpoint: bool) -> Save:
        values = FixedValues(self._serde)
        if is_checkpoint:
            *_, checkpoint, _, new_versions = given
            if self._is_direct:
                values = self._checkpoint = self._checkpoint.for_next(checkpoint, new_versions)
            else:
                given[-3] = with_copies(checkpoint, new_versions)
        elif self._is_direct:
            given[1] = list(given[1])
            values.fix(given[1])
        else:
            given[1] = copies_of(given[1])
        with values.handed_on():
            save = queue(*given)
        self._saves[save] = is_checkpoint
        if not is_checkpoint and given[2] == NULL_TASK and RESUME in dict(given[1]):
            self.answers.append(save)
        save.add_done_callback(self._note_end)
        return save

    def note_checkpoint(self, checkpoint: Any) -> None:
        if self._namespace in self._delivery.unrecorded:
            seen = checkpoint["versions_seen"]
            steps = {node: max(map(number_of, it.values())) for node, it in seen.items() if it}
            self._ran_last = {node for node, it in steps.items() if it == max(steps.values())}

    def note_start(self, loop: Any) -> None:
        if not self._namespace:
            self._courier = Courier(loop, self._serde, self._delivery)
            take_over(loop, self._courier)

    def note_tasks(self, loop: Any) -> None:
        """0.3.0 did not record its stops, so there the graph's own breakpoints tell."""
        if self._namespace in self._delivery.unrecorded:
            due = {it.name for it in loop.tasks.values()}
            stops = (loop.interrupt_before, due), (loop.interrupt_after, self._ran_last)
            if any(wanted == "*" or nodes.intersection(wanted) for wanted, nodes in stops):
                self._delivery.breakpoints.add(self._namespace)

    def note_writes(self, task: str, writes: Sequence[tuple[str, Any]]) -> None:
        if any(channel == INTERRUPT for channel, _ in writes):
            self.askers.add(task)
        else:
            self.askers.discard(task)

    def note_end_of_step(self) -> None:
        self.askers = set()
        self._delivery.breakpoints.discard(self._namespace)
        self._delivery.unrecorded.discard(self._namespace)
        if self._courier:
            self._courier.expire()


@functools.cache
def _watched(base: Any) -> type:
    class Watched(base):  # type: ignore[misc]
        shardkeep_watch: Watch

        @property
        def submit(self) -> Callable[..., Any]:
            return self._shardkeep_submit

        @submit.setter
        def submit(self, of_the_executor: Callable[..., Any]) -> None:
            self._shardkeep_queue = of_the_executor

        def _shardkeep_submit(self, job: Any, /, *arguments: Any, **options: Any) -> Any:
            queue = functools.partial(self._shardkeep_queue, job, **options)
            is_checkpoint = job is self._checkpointer_put_after_previous
            if is_checkpoint or job is self.checkpointer_put_writes:
                return self.shardkeep_watch.hand_over(queue, list(arguments), is_checkpoint)
            return queue(*arguments)

        def _first(self, **options: Any) -> Any:
            self.shardkeep_watch.note_checkpoint(self.checkpoint)
            updated = super()._first(**options)
            self.shardkeep_watch.note_start(self)
            return updated

        def put_writes(self, task_id: str, writes: Any, **options: Any) -> None:
            self.shardkeep_watch.note_writes(task_id, writes)
            super().put_writes(task_id, writes, **options)

        def tick(self) -> Any:
            has_tasks = super().tick()
            self.shardkeep_watch.note_tasks(self)
            return has_tasks

        def match_cached_writes(self) -> Any:
            if answers := self.shardkeep_watch.answers:
                wait([answers.pop()], _ANSWER_WAIT_S)
            return super().match_cached_writes()

        async def amatch_cached_writes(self) -> Any:
            if answers := self.shardkeep_watch.answers:
                await asyncio.wait([answers.pop()], timeout=_ANSWER_WAIT_S)
            return await super().amatch_cached_writes()

        def after_tick(self) -> None:
            self.shardkeep_watch.note_end_of_step()
            super().after_tick()

        def _suppress_interrupt(self, kind: Any, error: Any, traceback: Any) -> Any:
            self.shardkeep_watch.is_left = isinstance(error, GeneratorExit | asyncio.CancelledError)
            is_suppressed = super()._suppress_interrupt(kind, error, traceback)
            if self.status in ("interrupt_before", "interrupt_after"):
                self.submit(self.checkpointer_put_writes, self.checkpoint_config, [], BREAKPOINT)
            return is_suppressed

    return Watched
