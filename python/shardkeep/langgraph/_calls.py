"""Gives each call of `interrupt` an id that no other question gets, and the answer with that id.

LangGraph knows a call by how many its task has made before, be it of `interrupt`, of a subgraph or
of another task. That number changes if calls run side by side, or if the task is retried. So here
each try of a task counts anew, and each of its strands (_strands.py) by itself. A question's route
has those counts, from the top graph down. Where they all agree with LangGraph's, so does its id.

Say that two tools ask "look?" and "pay?". LangGraph gives both one id, and its answer to the one
that is faster next time. Here each id has its tool's name and arguments in it.

If no order can be relied on, a question's value stands for its route. That is so on a strand
without a name, and in a task that asks on while an earlier question of its strand has no answer.
"""

import functools
import sys
import threading
from collections import Counter
from collections.abc import Callable
from types import FrameType
from typing import Any, NamedTuple

from langgraph._internal._constants import CONFIG_KEY_SCRATCHPAD
from langgraph._internal._scratchpad import PregelScratchpad
from langgraph.config import get_config
from langgraph.errors import GraphInterrupt
from langgraph.types import Interrupt, _interrupt_id, _validate_resume

from ._addressee import Site
from ._delivery import Courier, TaskRecord
from ._fixed_values import copy_of
from ._strands import OWN, Strand, callers_of, digest_of, parts_of, strand_of, waiting_for


class _Route(NamedTuple):
    steps: str = ""
    is_langgraphs: bool = True  # It counts alike.


def take_over(loop: Any, courier: Courier, route: _Route | None = _Route()) -> None:  # noqa: B008
    """From now on the loop's tasks get our scratchpads, and so do all that they call."""
    if not hasattr(loop, "shardkeep_route"):
        loop.__class__ = _with_our_tasks(loop.__class__)
    loop.shardkeep_route = courier, route


@functools.cache
def _with_our_tasks(base: Any) -> type:
    class WithOurTasks(base):  # type: ignore[misc]
        @property
        def tasks(self) -> "_Tasks":
            return self._shardkeep_tasks

        @tasks.setter
        def tasks(self, of_a_step: dict[str, Any]) -> None:
            tasks = _Tasks(*self.shardkeep_route)
            for id_, task in of_a_step.items():
                tasks[id_] = task
            self._shardkeep_tasks = tasks

    return WithOurTasks


class _Tasks(dict[str, Any]):
    """Those of one step."""

    def __init__(self, courier: Courier, route: _Route | None):
        self._courier, self._route = courier, route
        self._called: dict[object, _Route | None] = {}  # By the caller's path and its count.

    def __setitem__(self, id_: str, task: Any) -> None:
        keys, route = task.config["configurable"], self._called.get(task.path[1:3], self._route)
        given = keys[CONFIG_KEY_SCRATCHPAD]
        keys[CONFIG_KEY_SCRATCHPAD] = _Scratchpad(
            step=given.step,
            stop=given.stop,
            get_null_resume=given.get_null_resume,
            resume=_Task(task, route, self._courier, self._called),
        )
        super().__setitem__(id_, task)


class _Scratchpad(PregelScratchpad):
    """LangGraph makes a copy for each retry."""

    def __init__(self, **fields: Any):
        it = _Try(fields["resume"])
        fields.update(
            interrupt_counter=it.ask, subgraph_counter=it.call_subgraph, call_counter=_call_task
        )
        super().__init__(**fields)


class _Task(list[Any]):
    """What the tries of a task share. To LangGraph it is the list of the task's answers."""

    def __init__(
        self, task: Any, route: _Route | None, courier: Courier, called: dict[object, _Route | None]
    ):
        keys = task.config["configurable"]
        self.given, self.namespace = keys[CONFIG_KEY_SCRATCHPAD], keys["checkpoint_ns"]
        self.path, self.parts = task.path, parts_of(task)
        self.route, self.courier, self.called = route, courier, called
        self.lock = threading.Lock()
        super().__init__(self.given.resume)
        self._id, self._as_given = task.id, [copy_of(it) for it in self]  # A node may change them.

    @functools.cached_property
    def record(self) -> TaskRecord:
        return self.courier.delivery.record_of(self._id, self.namespace, len(self))

    def keep(self, id_: str, answer: Any) -> None:
        if id_ not in (ids := self.record.answered):
            ids.append(id_)
        at = slice(ids.index(id_), ids.index(id_) + 1)
        self[at], self._as_given[at] = [answer], [copy_of(answer)]

    def __getitem__(self, at: Any) -> Any:
        """`interrupt` stores the answers up to its own, which would drop those of other strands."""
        return self._as_given.copy() if isinstance(at, slice) else super().__getitem__(at)


class _Try:
    def __init__(self, task: _Task):
        self._task = task
        self._strands: list[Strand] = []
        self._counts: Counter[object] = Counter()
        self._asked: dict[str, Any] = {}  # The values, by id.
        self._stopped: set[Strand | None] = set()  # By a question without an answer.

    def call_subgraph(self) -> int:
        caller = sys._getframe(1)
        strand = strand_of(callers_of(caller), self._task.parts)
        count, route = self._call(self._task.given.subgraph_counter, strand)
        take_over(caller.f_locals["self"], self._task.courier, route)
        return count

    def call_task(self, caller: FrameType) -> int:
        task = self._task
        # An async graph counts a moment after the call, when the caller may be out of sight.
        result = caller.f_locals.get("destination")
        if callers := list(waiting_for(result) if result else callers_of(caller)):
            strand = strand_of(callers, task.parts)
        else:
            strand = OWN if _is_in_a_node() else None
        count, route = self._call(task.given.call_counter, strand)
        task.called[task.path, count] = route
        return count

    def ask(self) -> int:
        """`interrupt` calls this for the index of its answer. Without one it asks its question."""
        caller, task = sys._getframe(1), self._task
        strand, given = strand_of(callers_of(caller), task.parts), caller.f_locals
        value, adapter = given["value"], given["adapter"]
        with task.lock:
            site, ids = self._site_of(strand, value), task.record.answered
            has_one = site.id in ids
            answers = task.courier.answers_for(site, value, task.path, has_one=has_one)
            # A node may give a subgraph an answer of its own.
            if not (answers or has_one) and (own := task.given.get_null_resume(True)) is not None:
                answers = [own]
            for answer in answers:
                if adapter:  # If it is rejected, the same question may be asked again.
                    _validate_resume(adapter, answer)
                task.keep(site.id, answer)
            self._asked[site.id] = value
            self._counts[site.route] += 1
            if site.id in ids:
                return ids.index(site.id)
            self._stopped.add(strand)
        task.courier.note_question(site)
        schema = adapter.json_schema() if adapter else given["response_schema"]
        raise GraphInterrupt((Interrupt(value=value, id=site.id, response_schema=schema),))

    def _call(self, counter: Callable[[], int], strand: Strand | None) -> tuple[int, _Route | None]:
        with self._task.lock:
            count, number = counter(), self._counts[counter, strand]
            self._counts[counter, strand] += 1
            if not (route := self._route_of(strand)):
                return count, None
        return count, _Route(f"{route.steps}{number}/", route.is_langgraphs and number == count)

    def _route_of(self, strand: Strand | None) -> _Route | None:
        if not (strand and (route := self._task.route)):
            return None
        if strand == OWN:
            return route
        if strand not in self._strands:
            self._strands.append(strand)
        equal = [it for it in self._strands if it.name == strand.name]
        return _Route(f"{route.steps}{strand.name}.{equal.index(strand)}.", is_langgraphs=False)

    def _site_of(self, strand: Strand | None, value: Any) -> Site:
        path, record = self._task.namespace, self._task.record
        if strand and strand in self._stopped and not record.is_unordered:
            record.pinned = record.pinned | {id_: digest_of(it) for id_, it in self._asked.items()}
            record.is_unordered = True
        route = None if record.is_unordered else self._route_of(strand)
        words = digest_of(value) if record.pinned or not route else ""
        steps, is_langgraphs = route or _Route(f"={words}", is_langgraphs=False)
        number = self._counts[steps]
        ids = [id_ for id_, it in record.pinned.items() if it == words]
        if is_langgraphs and number == len(self._asked):
            ids.append(_interrupt_id(path, number))
        ids.append(_interrupt_id(f"{path}|:{steps}", number))
        return Site(path, number, steps, next(it for it in ids if it not in self._asked))


def _call_task() -> int:
    """For this call LangGraph uses the scratchpad of the first try, whichever is running."""
    running: _Try = get_config()["configurable"][CONFIG_KEY_SCRATCHPAD].interrupt_counter.__self__
    return running.call_task(sys._getframe(1))


def _is_in_a_node() -> bool:
    """As opposed to a tool or another runnable that the node has called."""
    return "seq:step:1" in getattr(get_config().get("callbacks"), "tags", ())
