"""Reads a checkpoint. A run's first read also checks its answer, and opens its stream."""

from collections.abc import Callable
from typing import Any

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import CheckpointTuple, get_checkpoint_id
from langgraph.checkpoint.serde.base import SerializerProtocol

from . import _contents, _edits
from ._answers import Questions
from ._contents import Loaded
from ._log import Version, digest
from ._ownership import Hold
from ._runs import HEAD_WHEN_READ, Run, namespace_of
from ._thread import Thread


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


def _start_of(run: Run, loaded: Loaded | None, questions: Questions) -> Loaded | None:
    if run.answer:
        questions.check(run.answer, loaded.asked if loaded else [])
    if loaded is None:
        return None
    if run.answer and not run.answer.ids:
        questions.check_after_an_update(loaded.asked)
    return loaded._replace(writes=questions.without_old_answer(loaded.writes, run.answer))


def _note_targets(run: Run, loaded: Loaded, questions: Questions, *, is_forked: bool) -> None:
    run.targets.ids.update(questions.shown(loaded.asked))
    run.targets.likenesses += questions.likenesses(loaded.asked, is_forked=is_forked)
    run.targets.asking_runs |= questions.asking_runs(loaded.asked)
    if questions.is_at_a_breakpoint(loaded.asked, run.targets.asking_runs):
        run.targets.breakpoints.add(loaded.namespace)


def _with_questions(thread: Thread, loaded: Loaded | None) -> Loaded | None:
    """An update by 0.3.0 or earlier does not say where they are. They may be on its parent."""
    if not (loaded and loaded.parent and loaded.metadata.get("source") == "update"):
        return loaded
    space = digest(loaded.namespace)
    if loaded.asked or "asked" in thread.header(space, loaded.checkpoint["id"]):
        return loaded
    thread.log.read_ahead(writes := thread.writes(space, loaded.parent))
    return loaded._replace(asked=writes * all(it in thread.log.headers for it in writes))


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
        questions = Questions(serde, thread, space, named or head)
        return lambda: start(_with_questions(thread, load()) if run.answer else load(), questions)

    def start(loaded: Loaded | None, questions: Questions) -> Loaded | None:
        loaded = _start_of(run, loaded, questions) if begins else loaded
        # A loop that names its checkpoint then reads the head too, only to compare them.
        if loaded and run.answer and not run.answer.ids and space not in run.spaces_read:
            _note_targets(run, loaded, questions, is_forked=bool(namespace and named))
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
    if run.answer and run.answer.ids:
        run.targets.answered_at.add(loaded.checkpoint["id"])
    if view and view.is_stored(space, loaded.parent) and not view.has(space, loaded.parent):
        loaded = loaded._replace(parent=_SparedParent(loaded.parent))
    found = tuple_of(thread_id, loaded)
    if named and named != head:
        found.config["configurable"][HEAD_WHEN_READ] = head
    return found
