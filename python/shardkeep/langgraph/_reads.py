"""Reads a checkpoint. A run's first read also checks its answer, and opens its stream."""

from collections.abc import Callable
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import CheckpointTuple, get_checkpoint_id
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import RESUME

from . import _contents, _edits
from ._answers import Questions
from ._contents import Loaded
from ._log import Version, digest
from ._ownership import Hold
from ._runs import HEAD_WHEN_READ, Run, namespace_of
from ._thread import NULL_TASK, Thread
from ._turns import Turns, note_tasks


class _SparedParent(str):
    """The id of a checkpoint that is gone for readers, as its child's `parent_config` has it.

    A wrapper may inherit LangGraph's walk through ancestors, which would take it for the thread's
    start and lose data. So a direct call of `get_tuple` with this very string finds it.
    """

    __slots__ = ()

    def __reduce__(self) -> tuple[type[str], tuple[str]]:
        return str, (str(self),)


def config_of(thread_id: Any, namespace: str, checkpoint_id: str) -> RunnableConfig:
    keys = {"thread_id": thread_id, "checkpoint_ns": namespace, "checkpoint_id": checkpoint_id}
    return {"configurable": keys}


def tuple_of(thread_id: Any, loaded: Loaded) -> CheckpointTuple:
    config = config_of(thread_id, loaded.namespace, loaded.checkpoint["id"])
    parent = config_of(thread_id, loaded.namespace, loaded.parent) if loaded.parent else None
    return CheckpointTuple(config, loaded.checkpoint, loaded.metadata, parent, loaded.writes)


def _start_of(run: Run, loaded: Loaded, questions: Questions, turns: Callable[[], Turns]) -> Loaded:
    writes, answer = questions.without_old_answer(loaded.writes, run.answer), run.answer
    run.delivery.checkpoint_id = loaded.checkpoint["id"]
    if answer and answer.ids:
        turns().address_by_id(run.delivery, answer.ids)
    elif answer or any(it[:2] == (NULL_TASK, RESUME) for it in writes):
        turns().address(run.delivery, answer)
    return loaded._replace(writes=writes)


def read(
    serde: SerializerProtocol, hold: Hold, run: Run, config: RunnableConfig, thread_id: Any
) -> CheckpointTuple | None:
    named = get_checkpoint_id(config)
    namespace, is_first = namespace_of(config), run.version is None
    space, begins = digest(namespace), run.runtime and is_first
    if begins and not run.answer:
        hold.keep_alive()  # The run may store nothing until its end.
    version, head, view = Version(), None, None
    is_a_walk = isinstance(named, _SparedParent) and not run.id

    def find(thread: Thread | None) -> Callable[[], Loaded | None]:
        nonlocal version, head, view
        view, version = thread, thread.log.version if thread else Version()
        head = thread.head(space) if thread else None
        load = _contents.loader(serde, thread, space, named or head, even_if_spared=is_a_walk)
        if not (thread and run.runtime):
            return load
        if begins:
            run.delivery.claims.spaces = set(thread.spaces())
        questions = Questions(serde, thread, space, named or head)
        return lambda: start(load(), questions, lambda: Turns(serde, thread, questions))

    def start(
        loaded: Loaded | None, questions: Questions, turns: Callable[[], Turns]
    ) -> Loaded | None:
        if begins and run.answer:
            questions.check(run.answer)
        if begins and loaded:
            loaded = _start_of(run, loaded, questions, turns)
        if loaded:
            note_tasks(run.delivery, questions)
            run.delivery.claims.note(questions.headers())
            if questions.lacks_stops():
                run.delivery.claims.unrecorded.add((space, loaded.checkpoint["id"]))
        # A loop that names its checkpoint then reads the head too, only to compare them.
        if loaded and run.answer and not run.answer.ids and space not in run.spaces_read:
            turns().note_streamed(run.delivery)
            turns().note_breakpoint(run.delivery, namespace)
        return loaded

    with run.doubting():
        loaded = hold.read(find)
    if begins and run.answer:  # One that is refused leaves the thread's ttl alone.
        hold.keep_alive()
    run.note_read(version, space, named or head)
    if run.is_streaming and is_first:
        _edits.open_stream(hold, run)
    if loaded is None:
        return None
    run.origin_read, run.id_read = loaded.origin, loaded.checkpoint["id"]
    if view and view.is_stored(space, loaded.parent) and not view.has(space, loaded.parent):
        loaded = loaded._replace(parent=_SparedParent(loaded.parent))
    found = tuple_of(thread_id, loaded)
    if named and named != head:
        found.config["configurable"][HEAD_WHEN_READ] = head
    return found
