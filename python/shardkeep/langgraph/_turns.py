"""Finds what a thread waits for, from the records of its turns.

A run records each question, and each stop at a breakpoint. Once a question has taken its answer, the
run stores a receipt on the top graph's checkpoint, ahead of anything that may rest on that answer.
So a question without a later receipt still waits, however the runs since have ended.
"""

from collections import defaultdict

from langgraph._internal._constants import PULL
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import RESUME
from langgraph.types import _interrupt_id

from .. import Invalid
from ._addressee import Addressee, Site, taken_at
from ._answers import Answer, Question, Questions
from ._contents import is_a_receipt
from ._delivery import Delivery, TaskRecord, equals_stored, refusal
from ._log import Turn
from ._strands import digest_of
from ._thread import BREAKPOINT, RECEIPT, TOP, Thread


def store_receipt(thread: Thread, delivery: Delivery, run: str, run_id: object) -> None:
    """Does nothing unless one is owed."""
    sites = delivery.taken_at[delivery.receipted :]
    if sites and thread.has(TOP, delivery.checkpoint_id):
        header = {"task": ("", RECEIPT), "writes": [], "run": run, "run_id": run_id}
        header |= {"ids": sorted(delivery.ids.copy()), "taken_at": sites, "answered": True}
        key = f"w {TOP} {delivery.checkpoint_id}"
        thread.add(key, header, [], run, is_inert=True, turn=Turn.ANSWER)
        delivery.receipted += len(sites)


def note_tasks(delivery: Delivery, questions: Questions) -> None:
    """Tells a run which questions the stored answers of these tasks were for."""
    records: defaultdict[str, TaskRecord] = defaultdict(TaskRecord)
    for it in questions.without_sites():
        records[it.task].pinned[it.id] = digest_of(it.value)
    for header in questions.headers():
        if RESUME in dict(header["writes"]):
            records[header["task"][1]].answered = header.get("answers", [])
        if "pinned" in header:
            record = records[header["task"][1]]
            record.pinned, record.is_unordered = header["pinned"], True
        if "twins" in header:
            records[header["task"][1]].twins |= header["twins"]
    for task, record in records.items():
        delivery.tasks.setdefault(task, record)


class Turns:
    """Those at the checkpoint from which a graph or subgraph begins, or before its updates."""

    def __init__(self, serde: SerializerProtocol, thread: Thread, questions: Questions):
        self._serde, self._log, self._questions = serde, thread.log, questions
        self._headers = {it.start: thread.log.header(it) for it in questions.records}
        self._receipts = {at: it for at, it in self._headers.items() if is_a_receipt(it)}

    def address_by_id(self, delivery: Delivery, ids: set[str]) -> None:
        named = {it.id: it for it in self._questions.waiting if it.id in ids}
        waiting = [it for it in named.values() if not self._is_answered(it)]
        delivery.addressees, delivery.is_due = [self._addressee(it) for it in waiting], True

    def address(self, delivery: Delivery, answer: Answer | None) -> None:
        """For a bare answer: the run's own, or else one that an earlier run has stored.

        Raises if it is certain already that the run's own will not reach its question.
        """
        questions = self._questions
        latest = questions.waiting or questions.asked[-1:] * self._begins_again()
        unanswered = [it for it in latest if not self._is_answered(it)]
        shown = [it for it in unanswered if self._was_shown(it)]
        # A task may not have stored the answer that it took. It may get a repeat of that, but only
        # until another question has been asked, in whichever subgraph.
        may_repeat = bool(self._log.last_answerer())
        open_ = [it for it in questions.latest if may_repeat or not self._is_answered(it)]
        delivery.ids = {it.id for it in open_ if self._was_shown(it)}
        delivery.addressees = [self._addressee(it) for it in shown]
        # A record of 0.3.0 does not say if an answered question will come again after an update.
        delivery.has_a_question = any(_site_of(it) or not self._has_a_receipt(it) for it in shown)
        delivery.last_receipt = max(self._receipts, default=-1)
        asked = [it.place for it in questions.asked]
        delivery.last_turn = max([delivery.last_receipt, *asked])
        if may_repeat and self._receipts and not unanswered:
            delivery.ids.update(it.id for it in taken_at(self._receipts[delivery.last_receipt]))
        if not answer:
            return
        if unanswered and not shown:
            raise refusal("the question that waits was asked by a run that was refused")
        if any(map(_comes_after_another, delivery.addressees)):
            raise refusal("an update has made the node that asked start again")
        delivery.is_due = bool(shown) or not self._is_a_repeat(answer)

    def note_streamed(self, delivery: Delivery) -> None:
        """A stream may show a subgraph's question, and be left before the top graph repeats it."""
        streamed = [it for it in self._questions.waiting if it.run in self._log.streamers]
        waiting = [it for it in streamed if it.place > delivery.last_turn]
        delivery.ids.update([it.id for it in waiting if self._was_shown(it)])

    def note_breakpoint(self, delivery: Delivery, namespace: str) -> None:
        """It counts only if no question waits, and no later run's answer has been taken."""
        if delivery.has_a_question or self._questions.asked:
            return
        stops = {at: it["run"] for at, it in self._headers.items() if it["task"][1] == BREAKPOINT}
        answerer = self._log.writers().get(delivery.last_receipt) if stops else None
        has_stopped = any(
            at > delivery.last_receipt or run == answerer for at, run in stops.items()
        )
        # In a thread that has never run, the answer cannot be meant for an earlier question.
        if has_stopped or self._log.has_only_updates():
            delivery.breakpoints.add(namespace)
        elif self._questions.lacks_stops() and self._questions.place > delivery.last_receipt:
            delivery.unrecorded.add(namespace)

    def _begins_again(self) -> bool:
        return self._questions.are_inherited or not self._questions.is_the_head

    def _is_answered(self, question: Question) -> bool:
        if self._begins_again() and not _is_remembered(_site_of(question)):
            return False
        return self._has_a_receipt(question)

    def _has_a_receipt(self, question: Question) -> bool:
        later = [it for at, it in self._receipts.items() if at > question.place]
        return any(
            question.id in it["ids"] if "ids" in it else it.get("run") != question.run
            for it in later
        )

    def _was_shown(self, question: Question) -> bool:
        """A task beside the one that asked may have taken the run's answer after all."""
        answerers = {it.get("run") for it in self._receipts.values()}
        return not question.header.get("refused") or question.run in answerers

    def _addressee(self, question: Question) -> Addressee:
        earlier = [it for at, it in self._receipts.items() if at < question.place]
        of_its_run = [it for it in earlier if it.get("run") == question.run]
        edited = {it for it, at in self._log.updates.copy().items() if at > question.place}
        return Addressee(
            question.id,
            _site_of(question),
            question.value,
            question.header.get("sends", ()),
            answered=[site for it in earlier for site in taken_at(it)],
            answered_in_its_run=[site for it in of_its_run for site in taken_at(it)],
            edited=edited | {TOP} if self._questions.are_inherited else edited - {TOP},
        )

    def _is_a_repeat(self, answer: Answer) -> bool:
        """Whether the thread's last turn was this same answer, as far as its value was stored."""
        if self._begins_again() or not (run := self._log.last_answerer()):
            return False
        taken = self._questions.answers_taken_by(run)
        if not taken or any(equals_stored(self._serde, answer.value, it) for it in taken):
            return True
        if self._receipts:  # The run would go on with the earlier one.
            raise Invalid(
                "the question has taken another answer already, which stands: invoke the graph "
                "with None to go on with that one, or call update_state to be asked again"
            )
        return False


def _site_of(question: Question) -> Site | None:
    """A record of 0.3.0 gives away only that of the first question of its own node."""
    if stored := question.header.get("at", {}).get(question.id):
        return Site(*stored)
    node = question.header["task"][0].removeprefix(f"~{PULL}, ")
    path = f"{node}:{question.task}"
    return Site(path, 0, "", question.id) if _interrupt_id(path, 0) == question.id else None


def _is_remembered(site: Site | None) -> bool:
    """A subgraph that remembers goes on where it was, whatever becomes of its parent."""
    return bool(site and ":" not in site.parts[0])


def _comes_after_another(it: Addressee) -> bool:
    if not (it.site and TOP in it.edited) or _is_remembered(it.site):
        return False
    return it.site.number > 0 or any(map(it.site.depth_shared_with, it.answered))
