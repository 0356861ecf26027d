"""LangGraph's checkpointer interface, over threads in sessions."""

from __future__ import annotations

import asyncio
import functools
import secrets
import time
import uuid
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

from .. import (
    Client,
    Error,
    Exists,
    Fenced,
    InDoubt,
    Invalid,
    Lost,
    LostForNow,
    NotFound,
    Unavailable,
)
from .._arguments import Seconds, milliseconds
from ._lineage import HEAD_WHEN_READ, Lineage, Writer
from ._ownership import Hold, Holds
from ._queues import Queues
from ._records import UnfinishedCopy, digest
from ._runs import CALLING_UPDATE, IN_A_RUN, Run, Runs, calling_update, pass_on_to_subgraphs
from ._thread import Author, Origin, Stored, Thread, only_asks
from ._workers import Workers

P = ParamSpec("P")
T = TypeVar("T")

_COPY_TRIES = 3
# In the config of a parent: the origin of the child that it was reached from. Only the walk through
# a DeltaChannel's ancestors is given it, and an update, which stores a copy with that config.
_CHILD = "__shardkeep_child"


def _config(thread_id: Any, namespace: str, checkpoint_id: str) -> RunnableConfig:
    keys = {"thread_id": thread_id, "checkpoint_ns": namespace, "checkpoint_id": checkpoint_id}
    return {"configurable": keys}


def _namespace(config: RunnableConfig) -> str:
    return str(config["configurable"].get("checkpoint_ns") or "")


def _doubt_a_partial_update(run: Run | None, error: Error) -> None:
    """`update_state` stores its values as a node's writes, and only then its checkpoint."""
    if not (run and run.is_an_update):
        return
    if run.may_show or (run.has_written and not isinstance(error, Fenced)):
        raise InDoubt(f"some or all of the update may have been stored: {error}") from error


@contextmanager
def _noting_doubt(run: Run | None) -> Iterator[None]:
    """A write that ends in doubt may be what a rival builds on, which then fences the next try."""
    try:
        yield
    except InDoubt:
        if run:
            run.may_show = True
        raise


@contextmanager
def _doubting_a_partial_erasure() -> Iterator[Callable[[], None]]:
    """Gives what must be called once anything has been erased."""
    has_erased = False

    def on_erased() -> None:
        nonlocal has_erased
        has_erased = True

    try:
        yield on_erased
    except Error as error:
        if has_erased:
            raise InDoubt(f"some or all has been erased, so repeat the call: {error}") from error
        raise


def _missing_ancestor(which: str) -> NotFound:
    return NotFound(
        f"a DeltaChannel is rebuilt from {which}, which has been pruned or deleted: read the "
        "thread's latest state again"
    )


def _stands_for_a_task(checkpoint_id: str, task_id: str) -> bool:
    """An update has this id if the node that it names is not waiting to run. Nobody applies those."""
    try:
        return task_id != str(uuid.uuid5(uuid.UUID(checkpoint_id), "__interrupt__"))
    except ValueError:
        return True


def _in_a_thread(
    method: Callable[Concatenate[Any, P], T],
) -> Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]:
    """A method's async form. Serialising is work for the CPU, so it does not belong on the loop."""

    @functools.wraps(method)
    async def run(self: Any, /, *arguments: P.args, **options: P.kwargs) -> T:
        overridden: Callable[P, T] = getattr(self, method.__name__)
        update = calling_update()

        def call() -> T:
            CALLING_UPDATE.set(update)  # The thread has a copy of the context.
            return overridden(*arguments, **options)

        config: Any = arguments[0] if arguments else options.get("config")
        keys = config.get("configurable", {}) if isinstance(config, Mapping) else {}
        session = f"{self._prefix}{keys['thread_id']}" if "thread_id" in keys else None
        is_named_read = method.__name__.startswith("get_") and bool(keys.get("checkpoint_id"))
        is_history = is_named_read and IN_A_RUN not in keys and not update
        workers: Workers = self._workers
        return await workers.run(call, session, is_history=is_history)

    return run


class ShardkeepSaver(BaseCheckpointSaver[str]):
    """Keeps each thread in the session `prefix + thread_id`, for blocking and async graphs alike.

    What a thread's next step needs is critical, and its older history is bulk. Reading a checkpoint
    that is lost raises `shardkeep.Lost`, and an older one is never given in its place; with
    `skip_lost_history`, listings leave it out. A run whose thread another run has taken further
    fails with `shardkeep.Fenced`. With `ttl`, a thread is deleted once it has been idle for that
    long. At most `open_threads` idle threads are kept open.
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
        super().__init__(serde=serde)
        self._client = client
        self._prefix = prefix
        self._skip_lost_history = skip_lost_history
        self._ttl = ttl
        self._holds = Holds(client, ttl, open_threads)
        self._workers = Workers(self._holds.is_owned)
        self._writer = Writer()
        self._runs = Runs()
        self._queues = Queues(milliseconds(client._timeout, "timeout") / 1000)

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        thread_id, space = config["configurable"]["thread_id"], digest(_namespace(config))
        named, hold = get_checkpoint_id(config), self._hold(thread_id)
        keys = config["configurable"]
        is_in_a_run, is_traced = IN_A_RUN in keys, _CHILD in keys or bool(calling_update())
        for pause in self._queues.pauses(config, is_blocking=True):
            time.sleep(pause)

        def find(thread: Thread | None) -> tuple[str, str | None, Stored] | None:
            head = thread.head(space) if thread else None
            wanted = named or head
            if not (thread and wanted and thread.has(space, wanted)):
                return None
            return wanted, head, thread.stored(space, wanted)

        def load(found: tuple[str, str | None, Stored]) -> CheckpointTuple:
            wanted, head, stored = found
            loaded = self._load(thread_id, wanted, stored, keys.get(_CHILD), is_traced)
            self._writer.meet(thread_id, space, wanted)
            if wanted != head:
                loaded.config["configurable"][HEAD_WHEN_READ] = head
            return loaded

        def look(thread: Thread | None) -> CheckpointTuple | None:
            loaded = load(found) if (found := find(thread)) else None
            self._runs.note_read(config, thread)
            if found and (run := self._runs.of(config)):
                run.applies[space, found[0]].update(found[2].writes)
            return loaded

        if named and not is_in_a_run and not calling_update():
            return hold.read_unlocked(find, load)  # It may be history that is lost.
        may_expire = is_in_a_run and self._ttl and not _namespace(config)
        if may_expire and (self._runs.is_first_read(config) or not self._runs.of(config)):
            hold.touch()  # The run may store nothing until its end.
        with self._as_part_of_an_update(config):
            latest = hold.read(look)
        pass_on_to_subgraphs(config)
        return latest

    def get_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        """The inherited walk takes a missing ancestor for the thread's start, and loses data."""
        with self._as_part_of_an_update(config):
            return self._delta_histories(config, channels)

    def _delta_histories(
        self, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        histories: dict[str, DeltaChannelHistory] = {name: {"writes": []} for name in channels}
        unfinished = set(channels)
        if not channels:
            return histories
        keys = {**config["configurable"], _CHILD: None}
        start = self._get_ancestor({**config, "configurable": keys})
        parent, is_written, needed = start.parent_config, True, [start.config]
        while parent and unfinished:
            try:
                ancestor = self._get_ancestor(parent)
            except (Lost, LostForNow):
                if is_written:
                    raise
                break
            values = ancestor.checkpoint["channel_values"]
            for write in reversed(ancestor.pending_writes or ()):
                if write[1] in unfinished:
                    histories[write[1]]["writes"].append(write)
            for name in unfinished.intersection(values):
                histories[name]["seed"] = values[name]
            unfinished.difference_update(values)
            # A prune keeps nothing from before a release of the graph that lacked the channel.
            counted: Any = ancestor.metadata.get("counters_since_delta_snapshot") or ()
            unknown = unfinished.difference(counted, ancestor.checkpoint["channel_versions"])
            unfinished -= unknown.intersection(start.checkpoint["channel_versions"])
            parent = ancestor.parent_config
            # A channel without a version had never been written, so nothing of it can be missing.
            is_written = not unfinished.isdisjoint(ancestor.checkpoint["channel_versions"])
            if parent and not is_written and not self._has(parent):
                break
            if is_written:
                needed.append(ancestor.config)
        # `delete_for_runs` erases a checkpoint, and then the writes on its parent that led to it.
        if not self._has(*needed):
            raise _missing_ancestor("an earlier checkpoint")
        for history in histories.values():
            history["writes"].reverse()
        return histories

    def list(
        self,
        config: RunnableConfig | None,
        *,
        filter: dict[str, Any] | None = None,
        before: RunnableConfig | None = None,
        limit: int | None = None,
    ) -> Iterator[CheckpointTuple]:
        keys = config.get("configurable", {}) if config else {}
        thread_ids = [keys["thread_id"]] if "thread_id" in keys else self._thread_ids()
        below = get_checkpoint_id(before) if before else None
        # This is how a run that names a checkpoint asks for the state of a subgraph.
        if (
            config
            and IN_A_RUN in keys
            and below
            and limit == 1
            and not filter
            and _namespace(config)
        ):
            yield from self._state_before(config, below)
            return
        found = (
            item
            for thread_id in thread_ids
            for item in self._history(thread_id, keys, filter or {}, below)
        )
        yield from islice(found, None if limit is None else max(limit, 0))

    def put(
        self,
        config: RunnableConfig,
        checkpoint: Checkpoint,
        metadata: CheckpointMetadata,
        new_versions: ChannelVersions,
    ) -> RunnableConfig:
        thread_id, namespace = config["configurable"]["thread_id"], _namespace(config)
        space, parent, run = digest(namespace), get_checkpoint_id(config), self._runs.of(config)
        lineage = Lineage(config, self._writer, run)
        author = self._author(config, run)
        stored = get_checkpoint_metadata(config, metadata)
        original = config["configurable"].get(_CHILD)
        may_be_stored = False

        def is_allowed(thread: Thread | None) -> bool:
            if not lineage.allows_checkpoint(thread, checkpoint["id"], metadata):
                return False
            if not thread or thread.has(space, checkpoint["id"]):
                return True
            deltas = set(thread.from_ancestors(space, parent, checkpoint, metadata))
            # `delete_for_runs` may have erased writes that this checkpoint would be rebuilt from.
            applied = run.applies[space, parent] if run and thread.has(space, parent) else ()
            if deltas and any(record not in thread.records.key_of for record in applied):
                return False
            # Pruning keeps what the head needs, but not what a run that has gone back does.
            is_on_head = parent == thread.head(space)
            return is_on_head or not thread.lacks_ancestors(self.serde, space, parent, deltas)

        def store(thread: Thread) -> None:
            nonlocal may_be_stored
            # A second copy would make it look as if this run had written after its successor.
            if not (may_be_stored and thread.has(space, checkpoint["id"])):
                may_be_stored = not thread.has(space, checkpoint["id"])
                with _noting_doubt(run):
                    contents = checkpoint, stored, new_versions
                    thread.put(self.serde, namespace, parent, *contents, author, original)
                if run:
                    run.note_write(thread)
                    run.applies.pop((space, parent), None)
            if run:
                run.left_behind.add(parent)
            self._writer.meet(thread_id, space, checkpoint["id"])
            try:
                thread.set_classes(space)
            except Error as error:
                raise InDoubt(f"the checkpoint is stored, but not its classes: {error}") from error

        try:
            self._hold(thread_id).write(store, is_allowed)
        except Error as error:
            if isinstance(error, Fenced):
                self._writer.meet(thread_id, space, checkpoint["id"])
            _doubt_a_partial_update(run, error)
            raise
        return _config(thread_id, namespace, checkpoint["id"])

    def put_writes(
        self,
        config: RunnableConfig,
        writes: Sequence[tuple[str, Any]],
        task_id: str,
        task_path: str = "",
    ) -> None:
        space, base = digest(_namespace(config)), config["configurable"]["checkpoint_id"]
        run = self._runs.of(config)
        author = self._author(config, run)

        lineage = Lineage(config, self._writer, run)

        def store(thread: Thread) -> None:
            may_show = _stands_for_a_task(base, task_id)
            with _noting_doubt(run if may_show else None):
                at = thread.put_writes(
                    self.serde, space, base, (task_path, task_id), writes, author
                )
            if run:
                run.applies[space, base].add(at)
                run.note_write(thread, may_show=may_show)

        hold = self._hold(config["configurable"]["thread_id"])
        try:
            hold.write(store, lineage.allows_task_writes)
        except Fenced as error:
            if run and base in run.left_behind:
                return  # The run's next checkpoint has these writes in it.
            # The run that answers this interrupt has begun already, and does not need the write.
            if run and only_asks(writes):
                was_shown = all(self._queues.preceded_a_run(value) for _, value in writes)
                if hold.read(lineage.is_at_its_step if was_shown else lineage.is_being_answered):
                    return
            _doubt_a_partial_update(run, error)
            raise
        except Error as error:
            _doubt_a_partial_update(run, error)
            raise

    def delete_thread(self, thread_id: str) -> None:
        self._hold(thread_id).delete()

    def delete_for_runs(self, run_ids: Sequence[str]) -> None:
        """Runs are not indexed, so this reads every checkpoint and write under the prefix."""
        if isinstance(run_ids, str | bytes):
            raise Invalid(f"run_ids is a list of ids, not {run_ids!r}")
        runs = {str(run) for run in run_ids}
        if "None" in runs:  # It would match all that was stored without a run id.
            raise Invalid("None is not the id of a run")

        def of_runs(thread: Thread) -> Sequence[tuple[str, str]]:
            return [
                (id_, space)
                for id_, space in thread.checkpoints()
                if str(thread.stored(space, id_).metadata(self.serde).get("run_id")) in runs
            ]

        def has_any(thread: Thread | None) -> bool:
            return bool(
                thread and (of_runs(thread) or thread.writes_of(runs) or thread.is_half_erased())
            )

        def remove(thread: Thread) -> None:
            thread.remove(of_runs(thread), thread.writes_of(runs), on_erased)

        damaged: dict[str, Lost | LostForNow] = {}
        with _doubting_a_partial_erasure() as on_erased:
            for thread_id in self._thread_ids() if runs else ():
                try:
                    if self._hold(thread_id).read(has_any):
                        self._hold(thread_id).edit(remove)
                except UnfinishedCopy:
                    pass
                except (Lost, LostForNow) as lost:
                    damaged[thread_id] = lost
            if damaged:
                first = next(iter(damaged.values()))
                is_final = all(isinstance(lost, Lost) for lost in damaged.values())
                raise (Lost if is_final else LostForNow)(
                    f"the runs may be left in the threads {sorted(damaged)} and in no others, so "
                    f"prune or delete those: {first}",
                    first.blocks,
                ) from first

    def copy_thread(self, source_thread_id: str, target_thread_id: str) -> None:
        """Copies the thread as it is at the call. The target must be new."""
        for _ in range(_COPY_TRIES):
            source = Hold(self._client, f"{self._prefix}{source_thread_id}", None)
            original = source.read(lambda it: it)
            if original is None or self._copy(original, target_thread_id):
                return
        raise Unavailable(f"thread '{source_thread_id}' kept being pruned while it was copied")

    def _copy(self, original: Thread, target_thread_id: str) -> bool:
        is_whole = False

        def fill(target: Thread) -> None:
            nonlocal is_whole
            if len(target.records.session) > 0:
                raise Exists(f"thread '{target_thread_id}' exists: delete it first")
            is_whole = target.copy_from(original)

        try:
            self._hold(target_thread_id).edit(fill, create=True)
        except Fenced as error:  # Whatever the other worker has stored there must stay.
            raise InDoubt(f"another worker used '{target_thread_id}' during the copy") from error
        return is_whole

    def prune(self, thread_ids: Sequence[str], *, strategy: str = "keep_latest") -> None:
        """`keep_latest` also keeps the ancestors that a DeltaChannel is rebuilt from."""
        if isinstance(thread_ids, str | bytes):
            raise Invalid(f"thread_ids is a list of ids, not {thread_ids!r}")
        if strategy not in ("keep_latest", "delete"):
            raise Invalid(f"the strategy is 'keep_latest' or 'delete', not {strategy!r}")
        with _doubting_a_partial_erasure() as on_erased:
            for thread_id in thread_ids:
                if strategy == "delete":
                    self.delete_thread(thread_id)
                    on_erased()
                else:
                    self._hold(thread_id).edit(lambda thread: thread.keep_latest(on_erased))

    def get_next_version(self, current: str | None, channel: None) -> str:
        """Values are shared by version, so two branches of a thread must never make the same."""
        number = int(str(current or 0).partition(".")[0])
        return f"{number + 1:032}.{secrets.token_hex(8)}"

    async def aget_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        # Waiting in a worker thread could take the very threads that the queued saves need.
        for pause in self._queues.pauses(config, is_blocking=False):
            await asyncio.sleep(pause)
        found = await self._aget_tuple(config)
        pass_on_to_subgraphs(config)
        return found

    _aget_tuple = _in_a_thread(get_tuple)
    aget_delta_channel_history = _in_a_thread(get_delta_channel_history)
    aput = _in_a_thread(put)
    aput_writes = _in_a_thread(put_writes)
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
        found = self.list(config, filter=filter, before=before, limit=limit)
        while item := await self._workers.run(lambda: next(found, None), is_history=True):
            yield item

    @contextmanager
    def _as_part_of_an_update(self, config: RunnableConfig) -> Iterator[None]:
        """An update of several steps reads again after it has stored the first."""
        try:
            yield
        except Error as error:
            _doubt_a_partial_update(self._runs.of(config), error)
            raise

    def _author(self, config: RunnableConfig, run: Run | None) -> Author:
        is_in_a_run = IN_A_RUN in config["configurable"]
        run_id = get_checkpoint_metadata(config, {}).get("run_id")
        return Author(self._writer.id, is_in_a_run, run.id if run else "", run_id)

    def _hold(self, thread_id: Any) -> Hold:
        return self._holds[f"{self._prefix}{thread_id}"]

    def _thread_ids(self) -> Sequence[str]:
        return [name.removeprefix(self._prefix) for name in self._client.sessions(self._prefix)]

    def _has(self, *configs: RunnableConfig) -> bool:
        """They are of one thread and one namespace."""
        space, wanted = digest(_namespace(configs[0])), [*map(get_checkpoint_id, configs)]
        hold = self._hold(configs[0]["configurable"]["thread_id"])
        return hold.read(lambda it: bool(it and all(it.has(space, id_) for id_ in wanted)))

    def _get_ancestor(self, config: RunnableConfig) -> CheckpointTuple:
        if found := self.get_tuple(config):
            return found
        raise _missing_ancestor(f"checkpoint {get_checkpoint_id(config)}")

    def _load(
        self,
        thread_id: Any,
        wanted: str,
        stored: Stored,
        child: Origin | None = None,
        is_traced: bool = False,
    ) -> CheckpointTuple:
        namespace, parent, checkpoint, metadata, writes, origin = stored.load(self.serde, child)
        parent_config = _config(thread_id, namespace, parent) if parent else None
        if parent_config and is_traced:
            parent_config["configurable"][_CHILD] = origin
        config = _config(thread_id, namespace, wanted)
        return CheckpointTuple(config, checkpoint, metadata, parent_config, writes)

    def _state_before(self, config: RunnableConfig, bound: str) -> Sequence[CheckpointTuple]:
        """Unlike a listing, this raises if the checkpoint is lost or pruned."""
        thread_id, namespace = config["configurable"]["thread_id"], _namespace(config)

        def look(thread: Thread | None) -> Sequence[CheckpointTuple]:
            if not (thread and (found := thread.state_before(namespace, bound))):
                return []
            return [self._load(thread_id, found, thread.stored(digest(namespace), found))]

        return self._hold(thread_id).read(look)

    def _history(
        self, thread_id: Any, keys: dict[str, Any], filter: dict[str, Any], below: str | None
    ) -> Iterator[CheckpointTuple]:
        try:
            checkpoints = self._hold(thread_id).read(lambda it: it.checkpoints() if it else [])
        except UnfinishedCopy:
            if "thread_id" in keys:
                raise
            return
        namespace, only = keys.get("checkpoint_ns"), keys.get("checkpoint_id")
        for id_, space in checkpoints:
            if namespace is not None and space != digest(namespace):
                continue
            if (only and id_ != only) or (below and id_ >= below):
                continue
            try:
                if item := self._load_if(filter, thread_id, space, id_):
                    yield item
            except (Lost, LostForNow):
                if not self._skip_lost_history:
                    raise

    def _load_if(
        self, filter: dict[str, Any], thread_id: Any, space: str, wanted: str
    ) -> CheckpointTuple | None:
        def find(thread: Thread) -> Stored | None:
            return thread.stored(space, wanted) if thread.has(space, wanted) else None

        def load(stored: Stored) -> CheckpointTuple | None:
            metadata = stored.metadata(self.serde) if filter else {}
            if any(metadata.get(key) != value for key, value in filter.items()):
                return None
            return self._load(thread_id, wanted, stored)

        return self._hold(thread_id).read_unlocked(find, load)
