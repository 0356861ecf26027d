"""An answer reaches only the question that its sender saw.

Say that a node asks "a", fails after it has taken the answer, and would then ask "b". The caller
repeats the answer. LangGraph has the first one stored, so it would give the repeat to "b": a bare
answer goes to whichever question comes first, and the id of a task's first question stands for all
its later ones. Here "b" gets neither, and so is asked.

Whether the thread has stored all that a sender can have seen is decided in _answers.py.
"""

import dataclasses
import sys
from typing import Any

from langgraph._internal._constants import CONFIG_KEY_SCRATCHPAD
from langgraph.checkpoint.serde.types import INTERRUPT, RESUME
from langgraph.config import get_config
from langgraph.types import Command, _interrupt_id

from ._answers import ids_in, questions_in
from ._thread import NULL_TASK


class Targets:
    """What a run's bare answer may be for."""

    def __init__(self) -> None:
        self.is_new = False  # The run has brought the answer, and not found it stored.
        self.ids: set[str] = set()  # Of the questions that its sender can have seen.
        self.nodes: dict[str, set[str]] = {}  # By namespace. They start afresh, with new ids.
        self.checkpoints: set[str] = set()  # Of the run's graphs that this saver stores.
        self.answered_at: set[str] = set()  # Those at which a task has got an answer in this run.


class _ByExactId(dict[str, Any]):
    def __contains__(self, key: object) -> bool:
        """LangGraph looks for the id of a task's next question, and then for that of its first."""
        caller = sys._getframe(1)
        is_a_fallback = caller.f_code.co_name == "_scratchpad" and key != caller.f_locals["next_id"]
        return not is_a_fallback and super().__contains__(key)


def with_exact_ids(given: Any) -> Any:
    """A run's input, in which each id stands for one question."""
    if isinstance(given, Command) and isinstance(given.resume, dict) and ids_in(given.resume):
        return dataclasses.replace(given, resume=_ByExactId(given.resume))
    return given


class BareAnswer:
    """Takes a loop's bare answer out of its writes, and hands it out in LangGraph's place.

    A task that finds none asks the scratchpad of the task around it. This is the outermost one.
    """

    def __init__(self, loop: Any, targets: Targets):
        writes = loop.checkpoint_pending_writes
        self._unused = [it[2] for it in writes if it[:2] == (NULL_TASK, RESUME)]
        targets.ids |= {q.id for it in writes if it[1] == INTERRUPT for q in questions_in(it[2])}
        self._targets = targets
        if self._unused:
            writes[:] = [it for it in writes if it[:2] != (NULL_TASK, RESUME)]
            keys = loop.config["configurable"] | {CONFIG_KEY_SCRATCHPAD: self}
            loop.config = loop.config | {"configurable": keys}

    def get_null_resume(self, consume: bool = False) -> Any:
        """`interrupt` calls this, and asks its question if it gets None."""
        if not self._is_for(task := get_config()["configurable"]):
            return None
        try:
            answer = self._unused.pop() if consume else self._unused[-1]
        except IndexError:
            return None
        self._targets.answered_at.update(task["checkpoint_map"].values())
        return answer

    def expire(self) -> None:
        self._unused.clear()

    def _is_for(self, task: dict[str, Any]) -> bool:
        place: str = task["checkpoint_ns"]
        if _interrupt_id(place, len(task[CONFIG_KEY_SCRATCHPAD].resume)) in self._targets.ids:
            return True
        steps = {id_ for it, id_ in task["checkpoint_map"].items() if place.startswith(f"{it}|")}
        if self._targets.ids and not steps <= self._targets.checkpoints:
            return True  # A subgraph that is not stored here may have new ids each time.
        path = _nodes_on(place)
        afresh = self._targets.nodes.copy().items()
        starts = ([*_nodes_on(namespace), node] for namespace, nodes in afresh for node in nodes)
        return any(path[: len(start)] == start for start in starts)


def _nodes_on(namespace: str) -> list[str]:
    return [part.partition(":")[0] for part in namespace.split("|") if part]


def nodes_at_a_breakpoint(loop: Any) -> set[str]:
    """Those before which the loop has stopped. A bare answer is meant for what they ask first."""
    seen = loop.checkpoint["versions_seen"]
    newest = {
        node: max(int(str(it).partition(".")[0]) for it in versions.values())
        for node, versions in seen.items()
        if versions and node in loop.nodes
    }
    ran_last = {node for node, number in newest.items() if number == max(newest.values())}
    after, before = (
        set(loop.nodes if it == "*" else it) for it in (loop.interrupt_after, loop.interrupt_before)
    )
    return set(loop.nodes) if ran_last & after else before
