"""Whether a write may still be made, given what its thread holds by now.

A namespace's head is the checkpoint that was stored last. A run stores each checkpoint on top of
the one that it read or stored before, so if that is no longer the head, another run has moved past
it. This depends only on the write and the thread, and not on what a worker remembers or owns.
A write that is part of a run must also pass the stricter rule of _runs.py.

The exception is a deleted thread, of which nothing is left to compare with. See `Writer`.
"""

import secrets
import threading
from collections import OrderedDict
from collections.abc import Mapping
from typing import Any

from langchain_core.runnables import RunnableConfig

from ._records import digest
from ._runs import IN_A_RUN, Run
from ._thread import Thread

# In the config of a checkpoint that was read though it was not the head: the head at that time.
# LangGraph hands it back with the writes that follow, and keeps names with "__" out of metadata.
HEAD_WHEN_READ = "__shardkeep_head_when_read"


class Writer:
    """One saver's identity, and the checkpoints that it has lately read or tried to store.

    A run stores its checkpoints in the background, so a task may build on one that its thread does
    not have yet. But if the saver has met that checkpoint, it is not on its way: it was refused, or
    it has been deleted with its thread.
    """

    _REMEMBERED = 100_000  # About 15 MB.

    def __init__(self) -> None:
        self.id = secrets.token_hex(8)
        self._lock = threading.Lock()
        self._met: OrderedDict[int, None] = OrderedDict()

    def meet(self, thread_id: Any, space: str, checkpoint_id: str) -> None:
        key = hash((str(thread_id), space, checkpoint_id))
        with self._lock:
            self._met[key] = None
            self._met.move_to_end(key)
            if len(self._met) > self._REMEMBERED:
                self._met.popitem(last=False)

    def has_met(self, thread_id: Any, space: str, checkpoint_id: str | None) -> bool:
        return hash((str(thread_id), space, checkpoint_id)) in self._met


class Lineage:
    """What one write builds on."""

    def __init__(self, config: RunnableConfig, writer: Writer, run: Run | None):
        self._keys = config["configurable"]
        self._space = digest(str(self._keys.get("checkpoint_ns") or ""))
        self._base = self._keys.get("checkpoint_id") or None
        self._writer = writer
        self._run = run
        self._is_subgraph = bool(self._keys.get("checkpoint_ns")) and IN_A_RUN in self._keys
        # A subgraph reads its own namespace afresh, so only its caller's checkpoint can be stale.
        self._root = (self._keys.get("checkpoint_map") or {}).get("") if self._is_subgraph else None
        # A run that was started at a named checkpoint may take its subgraphs back too, and they
        # get no HEAD_WHEN_READ. Only the rule for runs then holds them.
        named = (config.get("metadata") or {}).get("checkpoint_id")
        self._is_replayed_subgraph = self._is_subgraph and bool(named)

    def allows_checkpoint(
        self, thread: Thread | None, checkpoint_id: str, metadata: Mapping[str, Any]
    ) -> bool:
        if thread and thread.has(self._space, checkpoint_id):
            return True  # Storing it again leaves the head where it is.
        if self._is_too_late(thread):
            return False
        if thread is None:
            return self._base is None
        # LangGraph starts from nothing if the checkpoint that it is given is not found. Only a
        # copy, which is stored beside its original, can do without its parent.
        is_a_copy = self._run and self._run.is_an_update and metadata.get("source") == "fork"
        if self._run and self._base and not is_a_copy and not thread.has(self._space, self._base):
            return False
        if self._run and self._run.is_an_update:
            return True  # Nobody has written since it read the checkpoint that it builds on.
        if self._is_replayed_subgraph:
            return True
        if self._run and self._is_subgraph:
            return self._root_is_current(thread)  # The run's own calls of it may be side by side.
        if metadata.get("source") == "fork" and not self._run:
            return True  # The user has asked to go back.
        # A direct call that names no parent sets no condition, unless it is an update.
        is_direct_without_parent = self._base is None and IN_A_RUN not in self._keys
        if is_direct_without_parent and metadata.get("source") != "update":
            return True
        return self._builds_on_head(thread) and self._root_is_current(thread)

    def allows_task_writes(self, thread: Thread | None) -> bool:
        """Late ones must be kept out too, because a DeltaChannel is rebuilt from old writes."""
        is_erased = thread and thread.was_pruned(self._space, self._base)
        if is_erased and self._run and self._base not in self._run.left_behind:
            return False  # Nobody would read them, and the run's next checkpoint would be refused.
        return not self._is_too_late(thread) and self.is_at_its_step(thread)

    def is_being_answered(self, thread: Thread | None) -> bool:
        """Whether another run has begun to answer the interrupt that these writes ask."""
        if not (thread and self._run and self.is_at_its_step(thread)):
            return False
        steps = ((self._space, self._base), (digest(""), self._root))
        return any(thread.is_answered(space, base, self._run.id) for space, base in steps)

    def is_at_its_step(self, thread: Thread | None) -> bool:
        """Whether no other saver has taken the thread past the checkpoint of these writes."""
        if self._builds_on_what_is_gone(thread):
            return False
        if thread is None or self._is_replayed_subgraph:
            return True
        in_time = self._builds_on_head(thread) or self._is_current(thread, self._space, self._base)
        return in_time and self._root_is_current(thread)

    def _is_too_late(self, thread: Thread | None) -> bool:
        is_overtaken = self._run is not None and self._run.is_overtaken(thread)
        return is_overtaken or self._builds_on_what_is_gone(thread)

    def _builds_on_what_is_gone(self, thread: Thread | None) -> bool:
        return any(
            self._writer.has_met(self._keys["thread_id"], space, checkpoint_id)
            and not (thread and thread.has_had(space, checkpoint_id))
            for space, checkpoint_id in ((self._space, self._base), (digest(""), self._root))
        )

    def _builds_on_head(self, thread: Thread) -> bool:
        head = thread.head(self._space)
        return head in (self._base, self._keys.get(HEAD_WHEN_READ, self._base))

    def _root_is_current(self, thread: Thread) -> bool:
        return not self._root or self._is_current(thread, digest(""), self._root)

    def _is_current(self, thread: Thread, space: str, checkpoint_id: str | None) -> bool:
        """A run stores in the background, so a task may be ahead of the head or behind it."""
        return (
            checkpoint_id == thread.head(space)
            or not thread.has_had(space, checkpoint_id)
            or thread.writer_of_head(space) == self._writer.id
        )
