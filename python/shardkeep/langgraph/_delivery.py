"""An answer reaches only the question that its sender saw.

LangGraph gives a bare answer to whichever question comes first, and takes the id of a task's first
question for all its later ones. Here an id stands for one question (_calls.py), and a bare answer is
withheld from all but its own. If that one does not come, the run is refused.

Say that a node asks "a", fails after it has taken the answer, and would then ask "b". The caller
repeats the answer. That has reached its question already, so the run goes on and asks "b".

_turns.py finds what a thread waits for, and _answers.py whether it has stored all that was shown.
"""

import dataclasses
import logging
import threading
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Any

from langgraph._internal._constants import CONFIG_KEY_RESUME_MAP, PULL, PUSH
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import INTERRUPT, RESUME
from langgraph.types import _interrupt_id

from .. import Unavailable
from ._addressee import Addressee, Site
from ._answers import questions_in
from ._numbers import Claims
from ._strands import digest_of
from ._thread import NULL_TASK

_LOG = logging.getLogger("shardkeep.langgraph")


def refusal(reason: str) -> Unavailable:
    return Unavailable(
        f"{reason}, so the answer was not taken: invoke the graph with None, and answer what it asks"
    )


def equals_stored(serde: SerializerProtocol, value: Any, stored: Any) -> bool:
    """Bytes cannot be compared, since a serialiser may encrypt."""
    value = serde.loads_typed(serde.dumps_typed(value))
    with suppress(ValueError):
        if value == stored:
            return True
    return digest_of(value) == digest_of(stored)  # Arrays and NaN have no plain equality.


@dataclasses.dataclass
class TaskRecord:
    """What is stored with a task's writes about its own questions."""

    answered: list[str] = dataclasses.field(default_factory=list)  # An id for each of its answers.
    # By id, a digest of the value that keeps this id, wherever in the task it is asked.
    pinned: dict[str, str] = dataclasses.field(default_factory=dict)
    is_unordered: bool = False  # Its questions are known only by their values.
    # By route, where equal questions have waited side by side: the arguments of the first to ask.
    twins: dict[str, str] = dataclasses.field(default_factory=dict)


class Delivery:
    """What one run's answer is for, and what has become of it."""

    def __init__(self) -> None:
        self.ids: set[str] = set()  # Of the questions that its sender can have seen.
        self.addressees: list[Addressee] = []
        self.has_a_question = False  # One of those waits for certain.
        self.breakpoints: set[str] = set()  # The namespaces whose first step may ask anything.
        self.unrecorded: set[str] = set()  # Those where 0.3.0 may have stopped at a breakpoint.
        self.last_receipt = -1  # Its place in the log.
        self.last_turn = -1  # That of the top graph's last receipt or question.
        self.is_due = False  # The answer is this run's own, and no repeat.
        self.was_withheld = False
        self.checkpoint_id = ""  # Where the run began, in the top graph.
        self.taken_at: list[Site] = []
        self.receipted = 0  # So many of those are on a stored receipt.
        self.sites: dict[str, Site] = {}  # Of the run's own questions, by id.
        self.tasks: dict[str, TaskRecord] = {}
        self.claims = Claims()
        self.unstored: set[str] = set()  # The ids of those that it has asked, and not yet stored.
        self._sends: set[str] = set()

    @property
    def is_refused(self) -> bool:
        return self.is_due and self.was_withheld and not self.taken_at

    def record_of(self, task: str, namespace: str, answers: int) -> TaskRecord:
        """For a task that begins with so many answers. Up to 0.3.0 they had LangGraph's ids."""
        it = self.tasks.get(task, TaskRecord())
        own = [_interrupt_id(namespace, number) for number in range(answers + 1)]
        answered = [*it.answered, *own[len(it.answered) :]][:answers]
        # The others are those of its subgraphs.
        pinned = {id_: words for id_, words in it.pinned.items() if it.is_unordered or id_ in own}
        self.tasks[task] = TaskRecord(answered, pinned, it.is_unordered, it.twins)
        return self.tasks[task]

    def fields_of(self, writes: Sequence[tuple[str, Any]], task: str, path: str) -> dict[str, Any]:
        """What the record of a task's writes says about their questions and answers."""
        fields: dict[str, Any] = {}
        if record := self.tasks.get(task):
            fields["answers"] = record.answered.copy()
            if record.is_unordered:
                fields["pinned"] = record.pinned
            if record.twins:
                fields["twins"] = record.twins.copy()
        asked = [it for channel, it in writes if channel == INTERRUPT and self.sites]
        ids = {question.id for it in asked for question in questions_in(it)}
        if not (sites := {id_: self.sites[id_] for id_ in ids if id_ in self.sites}):
            return fields
        if PULL not in path.partition(",")[0]:
            self._sends.add(task)
        tasks = {task for it in sites.values() for task in it.tasks}
        sends = sorted(tasks & self._sends)
        return fields | {"at": sites, "sends": sends, "refused": self.is_refused}

    def end(self, thread_id: str) -> None:
        """The run has ended without an error."""
        if self.is_refused:
            raise refusal("the run has come to another question than the one that was shown")
        if self.is_due and not self.taken_at:
            _LOG.warning("no question of thread '%s' has taken the run's answer", thread_id)


class Courier:
    """Takes a run's answers away from its top loop, and hands each out once in LangGraph's place."""

    def __init__(self, loop: Any, serde: SerializerProtocol, delivery: Delivery):
        writes, keys = loop.checkpoint_pending_writes, dict(loop.config["configurable"])
        self._serde, self.delivery, self._lock = serde, delivery, threading.Lock()
        self._bare = [it[2] for it in writes if it[:2] == (NULL_TASK, RESUME)][-1:]
        self._named = dict(keys.pop(CONFIG_KEY_RESUME_MAP, {}))
        writes[:] = [it for it in writes if it[:2] != (NULL_TASK, RESUME)]
        loop.config = loop.config | {"configurable": keys}

    def answers_for(self, site: Site, value: Any, path: Any, *, has_one: bool) -> list[Any]:
        """None or one. `path` is that of the task, and `has_one` if that has stored an answer."""

        def asks(stored: Any) -> bool:
            return equals_stored(self._serde, value, stored)

        with self._lock:
            if not (self._bare or self._named):
                return []
            addressees = self.delivery.addressees
            is_alone = len({it.id for it in addressees}) == 1
            is_moved = is_alone and addressees[0].has_moved_to(site, asks)
            id_ = addressees[0].id if is_moved else site.id
            if has_one and not is_moved:
                return []
            if id_ in self._named:
                answer = self._named.pop(id_)
                self.delivery.ids.add(id_)
            elif self._bare and (is_moved or self._is_for(site, path[0] == PUSH, asks)):
                answer = self._bare.pop()
            else:
                return []
            self.delivery.taken_at.append(site)
            return [answer]

    def note_question(self, site: Site) -> None:
        delivery = self.delivery
        delivery.sites[site.id] = site
        delivery.unstored.add(site.id)
        named = [it.site for it in delivery.addressees if it.site and it.id in self._named]
        if self._bare or any(map(site.could_pass_for, named)):
            delivery.was_withheld = True

    def expire(self) -> None:
        """With any saver, a bare answer lasts for one step of the top graph."""
        with self._lock:
            self._bare.clear()
        self.delivery.was_withheld = False

    def close(self) -> None:
        """A coroutine may outlive its node, and must not take an answer that has been refused."""
        with self._lock:
            self._bare.clear()
            self._named.clear()

    def _is_for(self, site: Site, is_sent: bool, asks: Callable[[Any], bool]) -> bool:
        delivery = self.delivery
        return (
            site.id in delivery.ids
            or any(map(site.is_within, delivery.breakpoints.copy()))
            or any(it.is_asked_at(site, is_sent, asks) for it in delivery.addressees)
        )
