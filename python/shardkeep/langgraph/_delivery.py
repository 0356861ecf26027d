"""An answer reaches only the question that its sender saw.

Say that a node asks "a", fails after it has taken the answer, and would then ask "b". The caller
repeats the answer. LangGraph has the first one stored, so it would give the repeat to "b": a bare
answer goes to whichever question comes first, and the id of a task's first question stands for all
its later ones. Here "b" gets neither, and so is asked.

Whether the thread has stored all that a sender can have seen is decided in _answers.py.
"""

import dataclasses
import inspect
import sys
import traceback
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from langgraph._internal._constants import CONFIG_KEY_SCRATCHPAD, PUSH
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT, RESUME
from langgraph.config import get_config
from langgraph.types import Command, _interrupt_id, interrupt

from ._answers import Likeness, Site, ids_in, questions_in
from ._thread import NULL_TASK


class Targets:
    """What a run's bare answer may be for, and what the run has asked and answered."""

    def __init__(self) -> None:
        self.ids: set[str] = set()  # Of the questions that its sender can have seen.
        self.likenesses: list[Likeness] = []  # Of those that may come again under a new id.
        self.asking_runs: set[str | None] = set()  # Those whose questions wait.
        self.breakpoints: set[str] = set()  # The namespaces whose first step may ask anything.
        self.sites: dict[str, Site] = {}  # Of its own questions, by id.
        self.sent: set[str] = set()  # The ids of those that a Send leads to, at any depth.
        self.answered_at: set[str] = set()  # The checkpoints at which a task has got an answer.

    def sites_in(self, writes: Sequence[tuple[str, Any]]) -> dict[str, Site]:
        asked = [it for channel, it in writes if channel == INTERRUPT and self.sites]
        ids = {question.id for it in asked for question in questions_in(it)}
        return {id_: self.sites[id_] for id_ in ids if id_ in self.sites}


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

    def __init__(self, loop: Any, serde: SerializerProtocol, targets: Targets):
        writes, keys = loop.checkpoint_pending_writes, loop.config["configurable"]
        self._serde, self._targets, self._around = serde, targets, keys.get(CONFIG_KEY_SCRATCHPAD)
        self._unused = [it[2] for it in writes if it[:2] == (NULL_TASK, RESUME)]
        targets.ids |= {q.id for it in writes if it[1] == INTERRUPT for q in questions_in(it[2])}
        writes[:] = [it for it in writes if it[:2] != (NULL_TASK, RESUME)]
        loop.config = loop.config | {"configurable": keys | {CONFIG_KEY_SCRATCHPAD: self}}

    def get_null_resume(self, consume: bool = False) -> Any:
        """`interrupt` calls this, and asks its question if it gets None."""
        task = (config := get_config())["configurable"]
        place, number = task["checkpoint_ns"], len(task[CONFIG_KEY_SCRATCHPAD].resume)
        nodes = [it.partition(":")[0] for it in place.split("|") if not it.isdigit()]
        id_, site = _interrupt_id(place, number), [*nodes, str(number)]
        self._targets.sites[id_] = site
        if self._unused and self._is_for(id_, place, site, config["metadata"]):
            with suppress(IndexError):  # A task beside this one was faster.
                answer = self._unused.pop() if consume else self._unused[-1]
                self._targets.answered_at.update(task["checkpoint_map"].values())
                return answer
        return self._around.get_null_resume(consume) if self._around else None

    def expire(self) -> None:
        self._unused.clear()

    def _is_for(self, id_: str, place: str, site: Site, metadata: dict[str, Any]) -> bool:
        targets = self._targets
        if id_ in targets.ids:
            return True
        if any(not it or place.startswith(f"{it}|") for it in targets.breakpoints.copy()):
            return True
        alike = [it for it in targets.likenesses if it.site in (site, None)]
        if any(it.may_be_edited for it in alike) and metadata["langgraph_path"][0] != PUSH:
            return True
        return any(self._is_being_asked(it.value) for it in alike)

    def _is_being_asked(self, stored: Any) -> bool:
        """Bytes cannot be compared, since a serialiser may encrypt."""
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        call = next(it for it in frames if it.f_code is inspect.unwrap(interrupt).__code__)
        as_if_stored = self._serde.loads_typed(self._serde.dumps_typed(call.f_locals["value"]))
        with suppress(ValueError):  # Arrays have no plain equality.
            return bool(as_if_stored == stored)
        return False
