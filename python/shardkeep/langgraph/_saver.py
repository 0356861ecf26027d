"""LangGraph's checkpointer interface, over threads in sessions."""

from __future__ import annotations

import asyncio
import functools
import secrets
import time
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Mapping, Sequence
from contextlib import contextmanager
from itertools import islice
from typing import Any, Concatenate, ParamSpec, TypeVar

from langchain_core.runnables import RunnableConfig
from langgraph.checkpoint.base import (
    BaseCheckpointSaver,
    ChannelVersions,
    Checkpoint,
    CheckpointMetadata,
    CheckpointTuple,
    DeltaChannelHistory,
    get_checkpoint_id,
    get_checkpoint_metadata,
)
from langgraph.checkpoint.serde.base import SerializerProtocol
from langgraph.checkpoint.serde.types import ERROR

from .. import Client, Error, Fenced, Full, InDoubt, Invalid, Lost, LostForNow
from .. import _arguments as check
from .._arguments import Seconds
from . import _contents, _edits
from ._answers import TooEarly
from ._contents import Loaded
from ._fixed_values import FixedValues, copies_of, new_values, saves_directly, with_copies
from ._log import Turn, UnfinishedCopy, digest
from ._ownership import Hold, Holds
from ._queues import Queues
from ._reads import config_of, read, tuple_of
from ._runs import Run, Runs, namespace_of, runtime_of, stands_for_a_task
from ._thread import NULL_TASK, Thread, missing_ancestor
from ._turns import store_receipt
from ._workers import IS_A_WORKER, Workers

P = ParamSpec("P")
T = TypeVar("T")


def _ids(given: Sequence[object], what: str) -> list[str]:
    if isinstance(given, str | bytes | bytearray):
        raise Invalid(f"{what} is a list of ids, not {given!r}")
    return [str(id_) for id_ in given]


def _in_a_thread(
    method: Callable[Concatenate[Any, P], T],
) -> Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]:
    """A method's async form. It waits for the cluster and decodes, so it does not run on the loop."""

    @functools.wraps(method)
    async def run(self: ShardkeepSaver, /, *arguments: P.args, **options: P.kwargs) -> T:
        overridden: Callable[P, T] = getattr(self, method.__name__)
        config: Any = arguments[0] if arguments else options.get("config")
        keys = config.get("configurable", {}) if isinstance(config, Mapping) else {}
        session = f"{self._prefix}{keys['thread_id']}" if "thread_id" in keys else None
        is_named_read = method.__name__.startswith("get_") and bool(keys.get("checkpoint_id"))
        is_history = is_named_read and not self._runs.of(config).id
        call = functools.partial(overridden, *arguments, **options)
        return await self._workers.run(call, session, is_history=is_history)

    return run


class ShardkeepSaver(BaseCheckpointSaver[str]):
    """Keeps each thread in the session `prefix + thread_id`, for blocking and async graphs alike.

    What a thread's next step needs is critical, and its older history is bulk. Reading a checkpoint
    that is lost raises `shardkeep.Lost` or `LostForNow`, and an older one is never given in its
    place; with `skip_lost_history`, listings leave it out. A run whose thread another has changed
    since it read it fails with `shardkeep.Fenced`. A thread is deleted once it has been idle for
    the `ttl` of the saver that last ran or updated it. At most `open_threads` idle threads are kept
    open.
    """

    def __init__(
        self,
        client: Client,
        *,
        prefix: str = "langgraph/",
        ttl: Seconds | None = None,
        # A listing then gives what is left of a damaged history. It is off because the caller
        # cannot see the holes. Turn it on where history is only shown. The gain was not measured
        # (journal/checkpointer.md).
        skip_lost_history: bool = False,
        open_threads: int = 1024,
        serde: SerializerProtocol | None = None,
    ):
        if not isinstance(client, Client):
            raise TypeError("give a client from shardkeep.connect, also for an async graph")
        check.ttl(ttl)
        super().__init__(serde=serde)
        self._client = client
        self._prefix = prefix
        self._skip_lost_history = skip_lost_history
        holds = self._holds = Holds(client, ttl, open_threads)
        workers = self._workers = Workers(holds.is_owned)
        self._runs = Runs()

        # These do not refer to the saver, so that its handles go as soon as it does.
        def close(run: Run) -> None:
            _edits.close_stream(holds.get(prefix + run.thread_id), run)

        async def aclose(run: Run) -> None:
            await workers.run(lambda: close(run), prefix + run.thread_id)

        self._queues = Queues(check.milliseconds(client._timeout, "timeout") / 1000, close, aclose)

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        run = self._runs.of(config, may_begin=True)
        if IS_A_WORKER.get():  # `aget_tuple` does the waiting.
            return self._read(run, config)
        self._wait_for_earlier_runs(run, config)
        with self._beginning(run):
            while True:
                try:
                    return self._read(run, config)
                except TooEarly:
                    assert run.answer
                    time.sleep(run.answer.pause_s())

    @contextmanager
    def _beginning(self, run: Run) -> Iterator[None]:
        """LangGraph does not end a loop whose first read fails or is cancelled."""
        is_first = run.version is None
        try:
            yield
        except BaseException:
            if is_first:
                self._queues.finish(run)
            raise

    def _read(self, run: Run, config: RunnableConfig) -> CheckpointTuple | None:
        thread_id = self._runs.thread_id_for(run, config["configurable"]["thread_id"])
        return read(self.serde, self._hold(run.thread_id), run, config, thread_id)

    def get_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        """The inherited walk takes a missing ancestor for the thread's start, and loses data."""
        run, space = self._runs.of(config), digest(namespace_of(config))

        def load(thread: Thread | None) -> Mapping[str, DeltaChannelHistory]:
            start = get_checkpoint_id(config) or (thread.head(space) if thread else None)
            if not (thread and start and thread.has(space, start)):
                raise missing_ancestor(start)
            return _contents.delta_histories(self.serde, thread, space, start, channels)

        with run.doubting():
            return self._hold(run.thread_id).look(load) if channels else {}

    def list(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> Iterator[CheckpointTuple]:
        keys = config.get("configurable", {}) if config else {}
        below = get_checkpoint_id(before) if before else None
        # This is how a run that names a checkpoint asks for the state of a subgraph.
        is_one = limit == 1 and not filter
        if config and keys and below and is_one and runtime_of(config) and namespace_of(config):
            self._wait_for_earlier_runs(self._runs.of(config), config)
            for state in self._state_before(keys["thread_id"], namespace_of(config), below):
                yield tuple_of(keys["thread_id"], state)
            return
        thread_ids = [keys["thread_id"]] if "thread_id" in keys else self._thread_ids()
        found = (it for id_ in thread_ids for it in self._history(id_, keys, filter or {}, below))
        yield from islice(found, None if limit is None else max(limit, 0))

    def put(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        run, namespace = self._runs.of(config), namespace_of(config)
        space, parent, id_ = digest(namespace), get_checkpoint_id(config), checkpoint["id"]
        contents = namespace, parent, checkpoint, get_checkpoint_metadata(config, metadata)
        hold, has_tried = self._hold(run.thread_id), False
        is_allowed = run.condition_for_checkpoint(config, id_, metadata.get("source"))
        fixed = FixedValues.of_this_save(self.serde).fix(new_values(checkpoint, new_versions))

        def store(thread: Thread) -> None:
            nonlocal has_tried
            # After a try in doubt, a second copy would take this run past its successor's writes.
            if not (thread.has(space, id_) and (has_tried or run.id)):
                has_tried = not thread.has(space, id_)
                with run.writing(thread):
                    store_receipt(thread, run.delivery, run.id, contents[-1].get("run_id"))
                    run.delivery.claims.store(thread, run.id, contents[-1].get("run_id"))
                    _contents.store_checkpoint(
                        self.serde, fixed, thread, run, *contents, new_versions
                    )
            run.note_checkpoint(space, parent)
            try:
                thread.set_classes(space)
            except Error as error:
                raise InDoubt(f"the checkpoint is stored, but not its classes: {error}") from error

        try:
            with self._saving(run), run.doubting():
                hold.write(is_allowed, store)
        except Exception as error:
            run.failures[space] = error
            if isinstance(error, Full):
                at_exit_on = parent if self._queues.stores_at_exit(run) else None
                _edits.drop_writes_ahead(hold, run.id, space, at_exit_on)
            raise
        thread_id = self._runs.thread_id_for(run, config["configurable"]["thread_id"])
        return config_of(thread_id, namespace, id_)

    def put_writes(
        self,
        config: RunnableConfig,
        writes: Sequence[tuple[str, Any]],
        task_id: str,
        task_path: str = "",
    ) -> None:
        run, space = self._runs.of(config), digest(namespace_of(config))
        hold, base = self._hold(run.thread_id), config["configurable"]["checkpoint_id"]
        run_id = get_checkpoint_metadata(config, {}).get("run_id")
        channels, is_stored = [channel for channel, _ in writes], False
        fixed = FixedValues.of_this_save(self.serde).fix(writes := [*writes])

        def store(thread: Thread) -> None:
            run.check_failures(space, channels, is_ahead=not thread.has(space, base))
            kinds, blobs = _contents.serialise(fixed, writes)
            questions = run.delivery.fields_of(writes, task_id, task_path)
            header = {
                "task": (task_path, task_id),
                "writes": kinds,
                "run": run.id,
                "run_id": run_id,
                "answered": False,
                **questions,
            }
            is_inert = run.are_inert(base, channels)
            turn = Turn.QUESTION if _contents.asks(task_id, channels) else None
            with run.writing(thread, may_show=stands_for_a_task(base, task_id)):
                if task_id != NULL_TASK and channels != [ERROR]:  # Those rest on no answer.
                    store_receipt(thread, run.delivery, run.id, run_id)
                thread.add(f"w {space} {base}", header, blobs, run.id, is_inert=is_inert, turn=turn)
            run.delivery.unstored.difference_update(questions.get("at", ()))
            run.has_changed |= not is_inert

        try:
            with self._saving(run), run.doubting():
                hold.write(run.condition_for_writes(space, base), store)
            is_stored = True
        except Exception as error:
            is_needless = run.has_gone_past(base) or self._queues.is_moot(run, channels)
            if not (is_needless and isinstance(error, Fenced)):
                run.failures.setdefault(space, error)
                raise
        finally:
            self._queues.note_writes(run, config, task_id, channels, is_stored)

    def delete_thread(self, thread_id: str) -> None:
        self._hold(thread_id).delete()

    def delete_for_runs(self, run_ids: Sequence[str]) -> None:
        """Runs are not indexed, so this reads every checkpoint and write under the prefix."""
        runs = set(_ids(run_ids, "run_ids"))
        if "None" in runs:  # It would match all that was stored without a run id.
            raise Invalid("None is not the id of a run")
        delete = functools.partial(_edits.delete_runs, self.serde, runs)
        _edits.erase_in_each(self._thread_ids() if runs else (), self._hold, delete)

    def prune(self, thread_ids: Sequence[str], *, strategy: str = "keep_latest") -> None:
        """`keep_latest` also keeps the ancestors that a DeltaChannel is rebuilt from."""
        if strategy not in ("keep_latest", "delete"):
            raise Invalid(f"the strategy is 'keep_latest' or 'delete', not {strategy!r}")
        erase = _edits.delete_thread if strategy == "delete" else _edits.prune
        _edits.erase_in_each(_ids(thread_ids, "thread_ids"), self._hold, erase)

    def copy_thread(self, source_thread_id: str, target_thread_id: str) -> None:
        """Copies the thread as it is at the call. The target must be new."""
        # The source has a hold of its own, whose view no other call changes.
        source = Hold(self._client, f"{self._prefix}{source_thread_id}", None)
        _edits.copy(source, self._hold(target_thread_id))

    def get_next_version(self, current: str | None, channel: None) -> str:
        """Values are shared by version, so two branches of a thread must never make the same."""
        return f"{_contents.number_of(current) + 1:032}.{secrets.token_hex(8)}"

    async def aget_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        run = self._runs.of(config, may_begin=True)
        for pause in self._queues.pauses(run, config, self.serde, is_blocking=False):
            await asyncio.sleep(pause)
        with self._beginning(run):
            while True:
                try:
                    return await self._aget_tuple(config)
                except TooEarly:
                    assert run.answer
                    await asyncio.sleep(run.answer.pause_s())

    async def aput(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        if not saves_directly(self):
            checkpoint = with_copies(checkpoint, new_versions)
        save = functools.partial(self._aput, config, checkpoint, metadata, new_versions)
        return await self._asave(config, new_values(checkpoint, new_versions), save)

    async def aput_writes(
        self,
        config: RunnableConfig,
        writes: Sequence[tuple[str, Any]],
        task_id: str,
        task_path: str = "",
    ) -> None:
        writes = [*writes] if saves_directly(self) else copies_of(writes)
        await self._asave(
            config, writes, functools.partial(self._aput_writes, config, writes, task_id, task_path)
        )

    _aget_tuple = _in_a_thread(get_tuple)
    aget_delta_channel_history = _in_a_thread(get_delta_channel_history)
    _aput = _in_a_thread(put)
    _aput_writes = _in_a_thread(put_writes)
    adelete_thread = _in_a_thread(delete_thread)
    adelete_for_runs = _in_a_thread(delete_for_runs)
    acopy_thread = _in_a_thread(copy_thread)
    aprune = _in_a_thread(prune)

    async def alist(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> AsyncIterator[CheckpointTuple]:
        if config and "thread_id" in config.get("configurable", {}) and runtime_of(config):
            run = self._runs.of(config)
            for pause in self._queues.pauses(run, config, self.serde, is_blocking=False):
                await asyncio.sleep(pause)
        found = self.list(config, filter=filter, before=before, limit=limit)
        while item := await self._workers.run(lambda: next(found, None), is_history=True):
            yield item

    def _wait_for_earlier_runs(self, run: Run, config: RunnableConfig) -> None:
        """An async call has waited already: its worker may be one that the queued saves need."""
        if not IS_A_WORKER.get():
            for pause in self._queues.pauses(run, config, self.serde, is_blocking=True):
                time.sleep(pause)

    @contextmanager
    def _saving(self, run: Run) -> Iterator[None]:
        with self._queues.saving(run) as pauses:
            for pause in () if IS_A_WORKER.get() else pauses:
                time.sleep(pause)
            yield

    async def _asave(
        self,
        config: RunnableConfig,
        values: Sequence[tuple[str, Any]],
        save: Callable[[], Coroutine[Any, Any, T]],
    ) -> T:
        fixed = FixedValues.of_this_save(self.serde).fix(values if saves_directly(self) else ())
        with fixed.handed_on(), self._queues.saving(self._runs.of(config)) as pauses:
            for pause in pauses:
                await asyncio.sleep(pause)
            return await save()

    def _hold(self, thread_id: Any) -> Hold:
        return self._holds.get(f"{self._prefix}{thread_id}")

    def _thread_ids(self) -> Sequence[str]:
        return [name.removeprefix(self._prefix) for name in self._client.sessions(self._prefix)]

    def _state_before(self, thread_id: Any, namespace: str, bound: str) -> Sequence[Loaded]:
        """Unlike a listing, this raises if the checkpoint is lost or pruned."""

        def load(thread: Thread | None) -> Loaded | None:
            wanted = thread.state_before(namespace, bound) if thread else None
            return _contents.loader(self.serde, thread, digest(namespace), wanted)()

        return [it] if (it := self._hold(thread_id).look(load)) else []

    def _history(
        self, thread_id: Any, keys: dict[str, Any], filter: dict[str, Any], below: str | None
    ) -> Iterator[CheckpointTuple]:
        hold = self._hold(thread_id)
        try:
            checkpoints = hold.look(lambda it: it.checkpoints(below) if it else [])
        except UnfinishedCopy:
            if "thread_id" in keys:
                raise
            return
        namespace, only = keys.get("checkpoint_ns"), keys.get("checkpoint_id")
        for id_, space in checkpoints:
            if namespace is not None and space != digest(namespace):
                continue
            if only and id_ != only:
                continue
            try:
                if loaded := hold.read(
                    lambda it: _contents.loader(self.serde, it, space, id_, filter)
                ):
                    yield tuple_of(thread_id, loaded)
            except (Lost, LostForNow):
                if not self._skip_lost_history:
                    raise
