"""An answer reaches only the question that its sender saw.

LangGraph gives a bare answer to whichever question comes first, and takes the id of a task's first
question for all its later ones. Here an id stands for one question, and a bare answer is withheld
from all but its own. If that one does not come, the run is refused.

Say that a node asks "a", fails after it has taken the answer, and would then ask "b". The caller
repeats the answer. That has reached its question already, so the run goes on and asks "b".

_turns.py finds what a thread waits for, and _answers.py whether it has stored all that was shown.
"""

import dataclasses
import inspect
import logging
import sys
import traceback
from collections.abc import Sequence
from contextlib import suppress
from typing import Any

from langgraph._internal._constants import CONFIG_KEY_SCRATCHPAD, PULL, PUSH
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT, RESUME
from langgraph.config import get_config
from langgraph.types import Command, interrupt

from .. import Unavailable
from ._addressee import Addressee, Site
from ._answers import ids_in, questions_in
from ._thread import NULL_TASK

_LOG = logging.getLogger("shardkeep.langgraph")


def refusal(reason: str) -> Unavailable:
    return Unavailable(
        f"{reason}, so the answer was not taken: invoke the graph with None, and answer what it asks"
    )


def equals_stored(serde: SerializerProtocol, value: Any, stored: Any) -> bool:
    """Bytes cannot be compared, since a serialiser may encrypt."""
    with suppress(ValueError):  # Arrays have no plain equality.
        return bool(serde.loads_typed(serde.dumps_typed(value)) == stored)
    return False


class Delivery:
    """What one run's answer is for, and what has become of it."""

    def __init__(self) -> None:
        self.ids: set[str] = set()  # Of the questions that its sender can have seen.
        self.addressees: list[Addressee] = []
        self.breakpoints: set[str] = set()  # The namespaces whose first step may ask anything.
        self.unrecorded: set[str] = set()  # Those where 0.3.0 may have stopped at a breakpoint.
        self.last_receipt = -1  # Its place in the log.
        self.last_turn = -1  # That of the top graph's last receipt or question.
        self.is_due = False  # The answer is this run's own, and no repeat.
        self.is_taken = False
        self.was_withheld = False
        self.checkpoint_id = ""  # Where the run began, in the top graph.
        self.receipt: dict[str, Any] | None = None  # Until it is stored.
        self.sites: dict[str, Site] = {}  # Of the run's own questions, by id.
        self.retried: set[str] = (
            set()
        )  # The tasks that have called a subgraph after their first try.
        self.unstored: set[str] = set()  # The ids of those that it has asked, and not yet stored.
        self._sends: set[str] = set()

    @property
    def is_refused(self) -> bool:
        return self.is_due and self.was_withheld and not self.is_taken

    def fields_of(self, writes: Sequence[tuple[str, Any]], task: str, path: str) -> dict[str, Any]:
        """What the record of a task's writes says about their questions."""
        asked = [it for channel, it in writes if channel == INTERRUPT and self.sites]
        ids = {question.id for it in asked for question in questions_in(it)}
        if not (sites := {id_: self.sites[id_] for id_ in ids if id_ in self.sites}):
            return {}
        if PULL not in path.partition(",")[0]:
            self._sends.add(task)
        tasks = {task for it in sites.values() for task in it.tasks}
        return {
            "at": sites,
            "sends": sorted(tasks & self._sends),
            "retried": sorted(tasks & self.retried),
            "twinned": [id_ for id_, it in sites.items() if self._has_twins(it)],
            "refused": self.is_refused,
        }

    def _has_twins(self, site: Site) -> bool:
        return any(it.calls != site.calls and it.is_like(site) for it in self.sites.copy().values())

    def end(self, thread_id: str) -> None:
        """The run has ended without an error."""
        if self.is_refused:
            raise refusal("the run has come to another question than the one that was shown")
        if self.is_due and not self.is_taken:
            _LOG.warning("no question of thread '%s' has taken the run's answer", thread_id)


class _ByExactId(dict[str, Any]):
    delivery: Delivery

    def __contains__(self, key: object) -> bool:
        """LangGraph looks for the id of a task's next question, and then for that of its first."""
        caller, is_named = sys._getframe(1), super().__contains__(key)
        if caller.f_code.co_name != "_scratchpad":
            return is_named
        if is_taken := is_named and key == caller.f_locals["next_id"]:
            self.delivery.is_taken = True
        return bool(is_taken)


def with_exact_ids(given: Any, delivery: Delivery) -> Any:
    """A run's input, in which each id stands for one question."""
    if isinstance(given, Command) and isinstance(given.resume, dict) and ids_in(given.resume):
        resume = _ByExactId(given.resume)
        resume.delivery = delivery
        return dataclasses.replace(given, resume=resume)
    return given


class BareAnswer:
    """Takes a loop's bare answer out of its writes, and hands it out in LangGraph's place.

    A task that finds none asks the scratchpad of the task around it. This is the outermost one.
    """

    def __init__(self, loop: Any, serde: SerializerProtocol, delivery: Delivery):
        writes, keys = loop.checkpoint_pending_writes, loop.config["configurable"]
        self._serde, self._delivery, self._around = serde, delivery, keys.get(CONFIG_KEY_SCRATCHPAD)
        self._unused = [it[2] for it in writes if it[:2] == (NULL_TASK, RESUME)]
        writes[:] = [it for it in writes if it[:2] != (NULL_TASK, RESUME)]
        loop.config = loop.config | {"configurable": keys | {CONFIG_KEY_SCRATCHPAD: self}}

    def get_null_resume(self, consume: bool = False) -> Any:
        """`interrupt` calls this, and asks its question if it gets None."""
        task, delivery = (config := get_config())["configurable"], self._delivery
        site = Site(task["checkpoint_ns"], len(task[CONFIG_KEY_SCRATCHPAD].resume))
        delivery.sites[site.id] = site
        if self._unused and self._is_for(site, config["metadata"]["langgraph_path"][0] == PUSH):
            with suppress(IndexError):  # A task beside this one was faster.
                answer = self._unused.pop() if consume else self._unused[-1]
                delivery.receipt = {"ids": sorted(delivery.ids.copy()), "taken_at": [site]}
                delivery.is_taken = True
                return answer
        if self._unused:
            delivery.was_withheld = True
        delivery.unstored.add(site.id)
        return self._around.get_null_resume(consume) if self._around else None

    def expire(self) -> None:
        """With any saver, a bare answer lasts for one step of the top graph."""
        self._unused.clear()
        self._delivery.was_withheld = False

    def _is_for(self, site: Site, is_sent: bool) -> bool:
        delivery = self._delivery
        return (
            site.id in delivery.ids
            or any(map(site.is_within, delivery.breakpoints.copy()))
            or any(
                it.is_asked_at(site, is_sent, delivery.retried, self._asks)
                for it in delivery.addressees
            )
        )

    def _asks(self, stored: Any) -> bool:
        frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
        call = next(it for it in frames if it.f_code is inspect.unwrap(interrupt).__code__)
        return equals_stored(self._serde, call.f_locals["value"], stored)
