"""The one rule: a run may write only if nobody else has changed the thread since it read it.

Say that runs A and B both read a thread at version 7. A stores a task's writes, and now expects
version 8. B still expects 7, so whatever it stores is refused, in a subgraph too. The same happens
if the thread is deleted and begun again, since no two logs share a version. The test and the write
are atomic, because both are made as the session's owner (_ownership.py).

A call of `update_state` is a run too. The version goes from the read to the writes in the config,
which LangGraph hands back. A call that brings none, such as a direct call of `put`, is held to the
only thing that it says of what it has read: its parent must be the head.

Records that are inert do not count as changes: interrupts, errors, writes whose step is over, the
start and end of a stream, and erasures that leave the latest state as it is.
"""

import secrets
import uuid
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import get_checkpoint_id
from langgraph.checkpoint.serde.types import ERROR, INTERRUPT
from langgraph.runtime import Runtime

from .. import Error, Fenced, InDoubt, Unavailable
from ._answers import Answer
from ._delivery import Delivery
from ._log import UPDATE, Version, digest
from ._thread import TOP, Origin, Thread

# In the config of a checkpoint that was read though it was not the head: the head at that time.
HEAD_WHEN_READ = "__shardkeep_head_when_read"
# Our own key. With this prefix, LangGraph leaves it out of the configs that it streams.
_RUN = "__pregel_shardkeep_run"
# LangGraph fills these in for an update, and passes a direct call's config on as it is.
_FILLED_IN = {"tags", "metadata", "callbacks", "recursion_limit"}

Condition = Callable[[Thread | None], bool]


def namespace_of(config: RunnableConfig) -> str:
    return str(config["configurable"].get("checkpoint_ns") or "")


def runtime_of(config: RunnableConfig) -> Runtime[Any] | None:
    """Only a graph that runs has one. It has `execution_info` inside a task, and so in a subgraph."""
    return next((it for it in config["configurable"].values() if isinstance(it, Runtime)), None)


def stands_for_a_task(checkpoint_id: str, task_id: str) -> bool:
    """An update has this id if the node that it names is not waiting to run. Nobody applies those."""
    try:
        return task_id != str(uuid.uuid5(uuid.UUID(checkpoint_id), INTERRUPT))
    except ValueError:
        return True


class Run:
    """A run of a graph with all its subgraphs, an update, or one direct call."""

    def __init__(self, thread_id: str, runtime: Runtime[Any] | None, *, is_an_update: bool = False):
        self.thread_id = thread_id
        self.runtime = runtime
        self.is_an_update = is_an_update
        self.id = UPDATE * is_an_update + secrets.token_hex(8) if runtime or is_an_update else ""
        self.version: Version | None = None
        self.origin_read: Origin | None = None
        self.id_read: str | None = None
        self.answer: Answer | None = None
        self.delivery = Delivery()
        self.spaces_read: set[str] = set()
        self.is_streaming = False  # Its caller may see a question before it is stored.
        self.is_given_up = False  # Its caller has gone on to another run (_queues.py).
        self.failures: dict[str, Exception] = {}  # By space, since its last checkpoint there.
        self.has_changed = False  # It has stored something that fences other runs.
        self._has_written = False
        self._may_show = False  # A later run may have acted on what this one has written.
        self._start: tuple[str, str] | None = None  # Until it has stored a checkpoint on it.
        self._parents: set[str | None] = set()  # Of its checkpoints.

    def note_read(self, version: Version, space: str, checkpoint_id: str | None) -> None:
        self.spaces_read.add(space)
        if self.id and self.version is None:
            self.version, self._start = version, (space, checkpoint_id) if checkpoint_id else None

    @contextmanager
    def writing(self, thread: Thread, *, may_show: bool = True) -> Iterator[None]:
        """A write that ends in doubt may be what a rival builds on, which then fences the next try."""
        self.note_read(thread.log.version, TOP, None)  # The first update of a thread finds nothing.
        try:
            yield
        except InDoubt:
            self._may_show |= may_show
            raise
        self._has_written, self._may_show = True, self._may_show or may_show
        self.version = self.version and thread.log.version

    @contextmanager
    def doubting(self) -> Iterator[None]:
        """An update stores its values as a node's writes, then a checkpoint, and may read again."""
        try:
            yield
        except Error as error:
            may_show = self._may_show or (self._has_written and not isinstance(error, Fenced))
            if self.is_an_update and may_show:
                raise InDoubt(f"some or all of the update may have been stored: {error}") from error
            raise

    def check_failures(self, space: str, channels: Sequence[str], *, is_ahead: bool) -> None:
        """A question would rest on a state that the thread does not have.

        Nor is there a use for writes whose checkpoint has failed."""
        for where, error in self.failures.copy().items():
            if INTERRUPT in channels or (is_ahead and where == space):
                raise Unavailable(f"an earlier save of this run has failed: {error}") from error

    def note_checkpoint(self, space: str, parent: str | None) -> None:
        self.has_changed = True
        self._parents.add(parent)
        self.failures.pop(space, None)
        if self._start and self._start[0] == space:
            self._start = None

    def has_gone_past(self, checkpoint_id: str) -> bool:
        """If so, its next checkpoint has that step's writes in it."""
        return checkpoint_id in self._parents

    def _is_current(self, thread: Thread | None, version: Version | None) -> bool:
        """The rule. `version` is the run's when the write began, so no view is older than it.

        A prune is inert, but may take the old checkpoint that a run has gone back to.
        """
        if version is None:
            return True
        if self.is_given_up or ((start := self._start) and not (thread and thread.has(*start))):
            return False
        if thread is None:  # A write may have waited since before the run made the thread.
            return version.commits == 0 and not self._has_written
        return thread.log.is_unchanged_since(version, but_by=self.id)

    def condition_for_opening(self) -> Condition:
        return lambda thread: self.is_streaming and self._is_current(thread, self.version)

    def condition_for_checkpoint(
        self, config: RunnableConfig, id_: str, source: object
    ) -> Condition:
        keys, namespace, version = config["configurable"], namespace_of(config), self.version
        space, parent = digest(namespace), get_checkpoint_id(config)
        # LangGraph starts from nothing if it does not find the checkpoint that it is given. Only a
        # copy, which is stored beside its original, can do without its parent.
        base = parent or (keys.get("checkpoint_map") or {}).get(namespace)
        needs_base = base and not (self.is_an_update and source == "fork")

        def allows(thread: Thread | None) -> bool:
            head = thread.head(space) if thread else None
            if thread and thread.has(space, id_):
                return True  # To store it again does not move the head.
            if needs_base and not (thread and thread.has(space, base)):
                return False
            if version is None:
                is_new_root = parent is None and not _FILLED_IN <= config.keys()
                return is_new_root or head in (parent, keys.get(HEAD_WHEN_READ, parent))
            # A node can lend its config to an update, which then counts as a part of the run.
            is_in_line = head == parent or self.is_an_update or space != TOP or bool(self._start)
            return is_in_line and self._is_current(thread, version)

        return allows

    def condition_for_writes(self, space: str, base: str) -> Condition:
        """They may come before their checkpoint, or after the next, because LangGraph stores both
        in the background. Nobody would read those on a checkpoint that has been erased."""
        version = self.version
        return lambda thread: (
            self._is_current(thread, version)
            and not (version and thread and thread.was_pruned(space, base))
        )

    def are_inert(self, base: str, channels: Sequence[str]) -> bool:
        """A task that has only asked or failed runs again, whether or not that has been stored."""
        return self.has_gone_past(base) or set(channels) <= {INTERRUPT, ERROR}


class _Carrier(str):
    """A string that brings a run along. Whatever stores or sends a config sees only the string."""

    __slots__ = ("run", "runs")
    run: Run
    runs: "Runs"

    def __reduce__(self) -> tuple[type[str], tuple[str]]:
        return str, (str(self),)

    def __deepcopy__(self, memo: object) -> "_Carrier":
        return self


class Runs:
    """Tells the runs of one saver apart. Each lives as long as its configs do."""

    def of(self, config: RunnableConfig, *, may_begin: bool = False) -> Run:
        keys: dict[str, Any] = config["configurable"]
        thread_id, runtime = str(keys["thread_id"]), runtime_of(config)
        if runtime is None:
            is_an_update = _FILLED_IN <= config.keys()
            # `get_state` may be given what an update has returned, and is no part of it.
            earlier = self._carried(keys["thread_id"], thread_id)
            if earlier and (is_an_update or not may_begin):
                return earlier
            return Run(thread_id, None, is_an_update=is_an_update)
        # LangGraph may read with a copy of the keys, but its subgraphs always get this metadata.
        places = keys, config.get("metadata", {})
        for place in places:
            run = self._carried(place.get(_RUN), thread_id)
            if run and (runtime.execution_info or runtime is run.runtime):
                return run
        if not may_begin or namespace_of(config):  # The graph around this one has another saver.
            return Run(thread_id, None)
        run = Run(thread_id, runtime)
        for place in places:
            place[_RUN] = self._carrier(run.id, run)
        return run

    def thread_id_for(self, run: Run, given: Any) -> Any:
        """For the configs that a call returns, which are all that an update hands back.

        Each update begins by making its thread's id a plain string. So one that is given what an
        earlier one has returned is a new run, which goes back on purpose.
        """
        if run.is_an_update:
            return self._carrier(run.thread_id, run)
        return str(given) if isinstance(given, _Carrier) else given

    def _carrier(self, text: str, run: Run) -> _Carrier:
        carrier = _Carrier(text)
        carrier.run, carrier.runs = run, self
        return carrier

    def _carried(self, value: object, thread_id: str) -> Run | None:
        if isinstance(value, _Carrier) and value.runs is self and value.run.thread_id == thread_id:
            return value.run
        return None
