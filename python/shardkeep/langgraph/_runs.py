"""Tells one run of a graph from another, and says whether another has overtaken it.

A run acts on the thread as it read it at its start. So it may write only while nobody else has
stored a checkpoint or a task's writes since. That holds for its subgraphs too, and wherever it
started, so a run that goes back on purpose is fenced like any other.

LangGraph gives a saver no identity of a run. So the run's first read leaves one in its config,
which comes back with each write. A call of `update_state` reads and writes as a run does, and
counts as one. Its config looks like that of any direct call, so it is known by its stack frame.
"""

import inspect
import secrets
import weakref
from collections import defaultdict
from contextvars import ContextVar
from typing import Any

from langchain_core.runnables import RunnableConfig

from ._thread import Thread

# LangGraph sets this in the config of a run, and not in that of a direct call.
IN_A_RUN = "__pregel_runtime"
IN_A_TASK = "__pregel_task_id"
# LangGraph leaves names with this prefix out of what it stores and streams.
_RUN = "__pregel_shardkeep_run"

# The functions behind `update_state`, each with a closure that it makes anew for every call.
_UPDATES = {"bulk_update_state": "perform_superstep", "abulk_update_state": "aperform_superstep"}

# For a call that has moved to another thread, whose stack does not show the update.
CALLING_UPDATE: ContextVar[object] = ContextVar("shardkeep_calling_update", default=None)


def calling_update() -> object:
    """An object that stands for the call of `update_state` which this call is part of, or None."""
    frame = inspect.currentframe()
    while frame:
        closure = _UPDATES.get(frame.f_code.co_name)
        if closure and (update := frame.f_locals.get(closure)):
            return update
        frame = frame.f_back
    return CALLING_UPDATE.get()


def entering_loop() -> Any:
    """LangGraph's loop for the run whose first read this call is, or None."""
    frame = inspect.currentframe()
    while frame:
        if frame.f_code.co_name in ("__enter__", "__aenter__"):
            loop = frame.f_locals.get("self")
            if hasattr(loop, "checkpoint_config"):
                return loop
        frame = frame.f_back
    return None


def pass_on_to_subgraphs(config: RunnableConfig) -> None:
    """LangGraph may have read with a copy of the config from which subgraphs get theirs."""
    keys = config["configurable"]
    if _RUN in keys and IN_A_TASK not in keys and (loop := entering_loop()):
        loop.config["configurable"][_RUN] = keys[_RUN]


class Run:
    def __init__(self, runtime: Any, thread_id: str, thread: Thread | None):
        self.id = secrets.token_hex(8)
        self.runtime = runtime
        self.thread_id = thread_id
        self.has_written = False
        self.left_behind: set[str | None] = set()  # The parents of its checkpoints.
        self.may_show = False  # A later run may have acted on what this one has written.
        # The records of writes that it has read or stored, by the space and id of their checkpoint.
        self.applies: defaultdict[tuple[str, str | None], set[range]] = defaultdict(set)
        self._see(thread)

    def _see(self, thread: Thread | None) -> None:
        self._blocks_seen = thread.records.blocks() if thread else 0
        self._key_seen = next(reversed(thread.records.key_of.values()), None) if thread else None
        self._copy_seen = thread.records.copy_name if thread else None

    @property
    def is_an_update(self) -> bool:
        return self.runtime is None

    def note_write(self, thread: Thread, *, may_show: bool = True) -> None:
        self._see(thread)
        self.has_written = True
        self.may_show |= may_show

    def is_overtaken(self, thread: Thread | None) -> bool:
        if self._was_deleted(thread):
            return True
        # The run's own record can be among the new ones, if storing it ended in doubt.
        return bool(thread and thread.last_run_since(self._blocks_seen) not in (None, self.id))

    def _was_deleted(self, thread: Thread | None) -> bool:
        """A new thread of that name may be just as long, but it has other records."""
        if not thread or self._blocks_seen > thread.records.blocks():
            return self._blocks_seen > 0
        records = thread.records
        if self._blocks_seen and self._copy_seen != records.copy_name:
            return True
        if self._key_seen:
            return self._key_seen not in records.by_key and not records.was_erased(self._key_seen)
        return any(record.stop <= self._blocks_seen for record in records.key_of)


class Runs:
    """The runs of one saver. Each lives as long as its config does, or its update."""

    def __init__(self) -> None:
        self._by_control: weakref.WeakValueDictionary[tuple[int, str], Run]
        self._by_control = weakref.WeakValueDictionary()
        self._by_update: weakref.WeakKeyDictionary[object, Run] = weakref.WeakKeyDictionary()
        self._all: weakref.WeakSet[Run] = weakref.WeakSet()

    def note_read(self, config: RunnableConfig, thread: Thread | None) -> None:
        """Begins a run, if this is the first read of one."""
        keys = config["configurable"]
        if update := calling_update():
            self._by_update.setdefault(update, Run(None, str(keys["thread_id"]), thread))
            return
        if self.is_first_read(config):
            run = keys[_RUN] = Run(keys[IN_A_RUN], str(keys["thread_id"]), thread)
            self._by_control[_control_of(keys)] = run
            self._all.add(run)

    def is_first_read(self, config: RunnableConfig) -> bool:
        """`of` cannot tell, because it may find an earlier run that had the same RunControl."""
        keys = config["configurable"]
        runtime, run = keys.get(IN_A_RUN), keys.get(_RUN)
        if runtime is None or IN_A_TASK in keys:
            return False
        return not (run and run in self._all and run.runtime is runtime)

    def of(self, config: RunnableConfig) -> Run | None:
        keys = config["configurable"]
        if update := calling_update():
            own = self._by_update.get(update)
            return own if own and own.thread_id == str(keys["thread_id"]) else None
        if IN_A_RUN not in keys:
            return None
        run: Run | None = keys.get(_RUN)
        if run and run in self._all and run.thread_id == str(keys["thread_id"]):
            return run
        # This is for a LangGraph whose loop `pass_on_to_subgraphs` does not find.
        return self._by_control.get(_control_of(keys))


def _control_of(keys: dict[str, Any]) -> tuple[int, str]:
    """A run shares its RunControl with its subgraphs, and keeps it alive."""
    return id(getattr(keys[IN_A_RUN], "control", None)), str(keys["thread_id"])
