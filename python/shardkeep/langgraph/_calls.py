"""An answer or a stored result goes only to the call that it was for.

LangGraph knows a call by how many its task has made before, be it of `interrupt`, of a subgraph or
of another task. That number changes if calls run side by side, or if the task is retried. So here
each try of a task counts anew, and each of its strands (_strands.py) by itself. On a strand without
an order, only calls with equal contents count together: a question's value, or a callee's input.

A question's route has those counts, from the top graph down, and its id follows from that. Where
they all agree with LangGraph's, so does the id. _numbers.py does the same for callees.

Say that two tools ask "look?" and "pay?". LangGraph gives both one id, and its answer to the one
that is faster next time. Here each id has its tool's name and arguments in it.
"""

import functools
import sys
import threading
from collections import Counter
from collections.abc import Callable
from contextvars import ContextVar
from typing import Any, NamedTuple

from langgraph._internal._constants import CONFIG_KEY_SCRATCHPAD
from langgraph._internal._scratchpad import PregelScratchpad
from langgraph.config import get_config
from langgraph.errors import GraphInterrupt
from langgraph.pregel import Pregel, _runner
from langgraph.types import Interrupt, _interrupt_id, _validate_resume

from ._addressee import Site
from ._delivery import Courier, TaskRecord
from ._fixed_values import copy_of
from ._inputs import digest_of_input
from ._log import digest
from ._numbers import Call, Caller
from ._strands import Strand, Strands, callers_of, digest_of, digest_of_arguments

_NUMBER_OF_THE_TASK: ContextVar[int] = ContextVar("shardkeep_number_of_the_task")


class _Route(NamedTuple):
    steps: str = ""
    is_langgraphs: bool = True  # It counts alike.
    is_ordered: bool = True  # So is each strand on it.


def take_over(loop: Any, courier: Courier, route: _Route = _Route()) -> None:  # noqa: B008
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
            courier, route = self.shardkeep_route
            tasks = _Tasks(courier, route, _place_of_writes(self))
            for id_, task in of_a_step.items():
                tasks[id_] = task
            self._shardkeep_tasks = tasks

    return WithOurTasks


def _place_of_writes(loop: Any) -> tuple[str, str] | None:
    space = digest(loop.config["configurable"].get("checkpoint_ns") or "")
    return (space, loop.checkpoint["id"]) if loop.checkpointer else None


class _Tasks(dict[str, Any]):
    """Those of one step."""

    def __init__(self, courier: Courier, route: _Route, writes: tuple[str, str] | None):
        self._courier, self._route, self._writes = courier, route, writes
        self._called: dict[object, _Route] = {}  # By the caller's path and the callee's number.

    def __setitem__(self, id_: str, task: Any) -> None:
        keys, route = task.config["configurable"], self._called.get(task.path[1:3], self._route)
        given = keys[CONFIG_KEY_SCRATCHPAD]
        keys[CONFIG_KEY_SCRATCHPAD] = _Scratchpad(
            step=given.step,
            stop=given.stop,
            get_null_resume=given.get_null_resume,
            resume=_Task(task, route, self._courier, self._called, self._writes),
        )
        super().__setitem__(id_, task)


class _Scratchpad(PregelScratchpad):
    """LangGraph makes a copy for each retry."""

    def __init__(self, **fields: Any):
        it = _Try(fields["resume"])
        fields.update(
            interrupt_counter=it.ask,
            subgraph_counter=it.call_subgraph,
            call_counter=_NUMBER_OF_THE_TASK.get,
        )
        super().__init__(**fields)


class _Task(list[Any]):
    """What the tries of a task share. To LangGraph it is the list of the task's answers."""

    def __init__(
        self,
        task: Any,
        route: _Route,
        courier: Courier,
        called: dict[object, _Route],
        writes: tuple[str, str] | None,
    ):
        keys = task.config["configurable"]
        self.given, self.namespace = keys[CONFIG_KEY_SCRATCHPAD], keys["checkpoint_ns"]
        self.path, self.strands = task.path, Strands(task)
        self.as_caller = Caller(self.namespace, writes)
        self.counts: Counter[object] = Counter()  # Of the calls of all its tries.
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
        self._counts: Counter[object] = Counter()
        self._asked: dict[str, Any] = {}  # The values, by id.
        self._stopped: set[Strand] = set()  # By a question without an answer.
        self._waiting: set[str] = set()  # The routes of those questions.
        self._first: dict[str, str] = {}  # By route, the arguments of the first to ask.

    def call_subgraph(self) -> int:
        caller, task = sys._getframe(1), self._task
        selves = (it.f_locals.get("self") for it in callers_of(caller))
        loop, graph = caller.f_locals["self"], next(it for it in selves if isinstance(it, Pregel))
        contents = graph.name, sorted(loop.nodes), loop.input
        strand = task.strands.of(caller)
        with task.lock:
            call, route = self._call(task.given.subgraph_counter, strand, contents)
            number = task.courier.delivery.claims.number_of(call, task.as_caller)
        take_over(loop, task.courier, route)
        return number

    def call_task(self, function: Any, arguments: Any) -> int:
        task, contents = self._task, (getattr(function, "__name__", ""), arguments)
        strand = task.strands.of(sys._getframe(1))
        with task.lock:
            call, route = self._call(task.given.call_counter, strand, contents)
        task.called[task.path, call.number_as_a_task] = route
        return call.number_as_a_task

    def ask(self) -> int:
        """`interrupt` calls this for the index of its answer. Without one it asks its question."""
        caller, task = sys._getframe(1), self._task
        strand, given = task.strands.of(caller), caller.f_locals
        value, adapter = given["value"], given["adapter"]
        arguments = "" if strand.is_ordered else digest_of_arguments(caller)
        with task.lock:
            site, ids = self._site_of(strand, value, arguments), task.record.answered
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
            self._waiting.add(site.route)
        task.courier.note_question(site)
        schema = adapter.json_schema() if adapter else given["response_schema"]
        raise GraphInterrupt((Interrupt(value=value, id=site.id, response_schema=schema),))

    def _call(
        self, counter: Callable[[], int], strand: Strand, contents: object
    ) -> tuple[Call, _Route]:
        task = self._task
        step = strand.name if strand.is_ordered else f"{strand.name}={digest_of_input(contents)}."
        arrival, key = counter(), (counter, step)
        number, in_all_tries = self._counts[key], task.counts[key]
        self._counts[key] += 1
        task.counts[key] += 1
        is_old = task.as_caller.writes in task.courier.delivery.claims.unrecorded
        is_plain = strand.is_main and number == (arrival if is_old else in_all_tries)
        route = _Route(
            f"{task.route.steps}{step}{number}/",
            task.route.is_langgraphs and number == arrival and not step,
            task.route.is_ordered and strand.is_ordered,
        )
        name = digest(step, number, in_all_tries)
        return Call(name, arrival, number if is_plain else None), route

    def _site_of(self, strand: Strand, value: Any, arguments: str) -> Site:
        path, record, route = self._task.namespace, self._task.record, self._task.route
        has_order = route.is_ordered and strand.is_ordered
        if strand.is_ordered and strand in self._stopped and not record.is_unordered:
            record.pinned = record.pinned | {id_: digest_of(it) for id_, it in self._asked.items()}
            record.is_unordered = True
        has_order &= not record.is_unordered
        words = digest_of(value) if record.pinned or not has_order else ""
        steps = route.steps + strand.name + ("" if has_order else f"={words}")
        steps += self._apart_from_twins(steps, arguments)
        is_langgraphs = route.is_langgraphs and steps == route.steps
        number = self._counts[steps]
        ids = [id_ for id_, it in record.pinned.items() if it == words]
        if is_langgraphs and number == len(self._asked):
            ids.append(_interrupt_id(path, number))
        ids.append(_interrupt_id(f"{path}|:{steps}", number))
        return Site(path, number, steps, next(it for it in ids if it not in self._asked))

    def _apart_from_twins(self, steps: str, arguments: str) -> str:
        """Arguments may differ in each run, so they count only where the value has not sufficed."""
        first, twins = self._first.setdefault(steps, arguments), self._task.record.twins
        if steps in self._waiting and arguments != first:
            twins.setdefault(steps, first)
        return "" if twins.get(steps, arguments) == arguments else f"{arguments}."


def _numbering(call: Callable[..., Any]) -> Callable[..., Any]:
    """An async graph counts a task later, when its caller is out of sight. And it uses the first
    try's scratchpad, whichever is running. So the number is found here, and goes in the context."""

    @functools.wraps(call)
    def numbered(task: Any, function: Any, arguments: Any, **options: Any) -> Any:
        running: Any = get_config()["configurable"].get(CONFIG_KEY_SCRATCHPAD)
        if isinstance(running, _Scratchpad):  # Graphs with other savers stay as they are.
            ask: Any = running.interrupt_counter
            _NUMBER_OF_THE_TASK.set(ask.__self__.call_task(function, arguments))
        return call(task, function, arguments, **options)

    return numbered


for _name in ("_call", "_acall"):
    setattr(_runner, _name, _numbering(getattr(_runner, _name)))
