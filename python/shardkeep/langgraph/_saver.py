"""LangGraph's checkpointer interface, over threads in sessions."""

from __future__ import annotations

import asyncio
import functools
import secrets
from collections.abc import AsyncIterator, Callable, Coroutine, Iterator, Mapping, Sequence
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

from .. import Client, Exists, Fenced, Invalid, Lost, NotFound
from .._arguments import Seconds
from ._lineage import HEAD_WHEN_READ, Lineage, Writer
from ._ownership import Hold, Holds
from ._records import digest
from ._thread import Thread

P = ParamSpec("P")
T = TypeVar("T")


def _config(thread_id: Any, namespace: str, checkpoint_id: str) -> RunnableConfig:
    keys = {"thread_id": thread_id, "checkpoint_ns": namespace, "checkpoint_id": checkpoint_id}
    return {"configurable": keys}


def _namespace(config: RunnableConfig) -> str:
    return str(config["configurable"].get("checkpoint_ns") or "")


def _in_a_thread(
    method: Callable[Concatenate[Any, P], T],
) -> Callable[Concatenate[Any, P], Coroutine[Any, Any, T]]:
    """A method's async form. Serialising is work for the CPU, so it does not belong on the loop."""

    @functools.wraps(method)
    async def run(self: Any, /, *arguments: P.args, **options: P.kwargs) -> T:
        overridden: Callable[P, T] = getattr(self, method.__name__)
        return await asyncio.to_thread(overridden, *arguments, **options)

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
        self._holds = Holds(client, ttl, open_threads)
        self._writer = Writer()

    def get_tuple(self, config: RunnableConfig) -> CheckpointTuple | None:
        thread_id, space = config["configurable"]["thread_id"], digest(_namespace(config))

        def look(thread: Thread | None) -> CheckpointTuple | None:
            head = thread.head(space) if thread else None
            wanted = get_checkpoint_id(config) or head
            if not (thread and wanted and thread.has(space, wanted)):
                return None
            found = self._load(thread_id, thread, space, wanted)
            self._writer.meet(thread_id, space, wanted)
            if wanted != head:
                found.config["configurable"][HEAD_WHEN_READ] = head
            return found

        return self._hold(thread_id).read(look)

    def get_delta_channel_history(
        self, *, config: RunnableConfig, channels: Sequence[str]
    ) -> Mapping[str, DeltaChannelHistory]:
        """The inherited walk takes a missing ancestor for the thread's start, and loses data."""
        histories: dict[str, DeltaChannelHistory] = {name: {"writes": []} for name in channels}
        unfinished = set(channels)
        parent = self._get_ancestor(config).parent_config if channels else None
        while parent and unfinished:
            ancestor = self._get_ancestor(parent)
            values = ancestor.checkpoint["channel_values"]
            for write in reversed(ancestor.pending_writes or ()):
                if write[1] in unfinished:
                    histories[write[1]]["writes"].append(write)
            for name in unfinished.intersection(values):
                histories[name]["seed"] = values[name]
            unfinished.difference_update(values)
            parent = ancestor.parent_config
            # A channel without a version had never been written, so nothing of it can be missing.
            is_written = not unfinished.isdisjoint(ancestor.checkpoint["channel_versions"])
            if parent and not is_written and not self._has(parent):
                break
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
        parent = get_checkpoint_id(config)
        lineage = Lineage(config, self._writer)
        stored = get_checkpoint_metadata(config, metadata)

        def store(thread: Thread) -> None:
            writer = self._writer.id
            thread.put(self.serde, namespace, parent, checkpoint, stored, new_versions, writer)
            self._writer.meet(thread_id, digest(namespace), checkpoint["id"])

        try:
            self._hold(thread_id).write(
                store, lambda thread: lineage.allows_checkpoint(thread, checkpoint["id"], metadata)
            )
        except Fenced:
            self._writer.meet(thread_id, digest(namespace), checkpoint["id"])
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
        self._hold(config["configurable"]["thread_id"]).write(
            lambda thread: thread.put_writes(self.serde, space, base, (task_path, task_id), writes),
            Lineage(config, self._writer).allows_task_writes,
        )

    def delete_thread(self, thread_id: str) -> None:
        self._hold(thread_id).delete()

    def delete_for_runs(self, run_ids: Sequence[str]) -> None:
        """Runs are not indexed, so this reads every checkpoint under the prefix."""
        runs = {str(run) for run in run_ids}

        def of_runs(thread: Thread) -> Sequence[tuple[str, str]]:
            return [
                (id_, space)
                for id_, space in thread.checkpoints()
                if str(thread.metadata(self.serde, space, id_).get("run_id")) in runs
            ]

        for thread_id in self._thread_ids() if runs else ():
            if self._hold(thread_id).read(lambda thread: thread and of_runs(thread)):
                self._hold(thread_id).edit(lambda thread: thread.remove(of_runs(thread)))

    def copy_thread(self, source_thread_id: str, target_thread_id: str) -> None:
        """The target must be new. If the copy fails, delete it."""
        original = Hold(self._client, f"{self._prefix}{source_thread_id}", None).read(lambda it: it)
        if original is None:
            return

        def fill(target: Thread) -> None:
            if len(target.records.session) > 0:
                raise Exists(f"thread '{target_thread_id}' exists: delete it first")
            target.copy_from(original)

        self._hold(target_thread_id).edit(fill, create=True)

    def prune(self, thread_ids: Sequence[str], *, strategy: str = "keep_latest") -> None:
        """`keep_latest` also keeps the ancestors that a DeltaChannel is rebuilt from."""
        if strategy not in ("keep_latest", "delete"):
            raise Invalid(f"the strategy is 'keep_latest' or 'delete', not {strategy!r}")
        for thread_id in thread_ids:
            if strategy == "delete":
                self.delete_thread(thread_id)
            else:
                self._hold(thread_id).edit(Thread.keep_latest)

    def get_next_version(self, current: str | None, channel: None) -> str:
        """Values are shared by version, so two branches of a thread must never make the same."""
        number = int(str(current or 0).partition(".")[0])
        return f"{number + 1:032}.{secrets.token_hex(8)}"

    aget_tuple = _in_a_thread(get_tuple)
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
        while item := await asyncio.to_thread(next, found, None):
            yield item

    def _hold(self, thread_id: Any) -> Hold:
        return self._holds[f"{self._prefix}{thread_id}"]

    def _thread_ids(self) -> Sequence[str]:
        return [name.removeprefix(self._prefix) for name in self._client.sessions(self._prefix)]

    def _has(self, config: RunnableConfig) -> bool:
        space, wanted = digest(_namespace(config)), get_checkpoint_id(config)
        hold = self._hold(config["configurable"]["thread_id"])
        return hold.read(lambda thread: bool(thread and thread.has(space, wanted)))

    def _get_ancestor(self, config: RunnableConfig) -> CheckpointTuple:
        if found := self.get_tuple(config):
            return found
        raise NotFound(
            f"a DeltaChannel is rebuilt from checkpoint {get_checkpoint_id(config)}, which has been "
            "pruned or deleted: read the thread's latest state again"
        )

    def _load(self, thread_id: Any, thread: Thread, space: str, wanted: str) -> CheckpointTuple:
        namespace, parent, checkpoint, metadata, writes = thread.load(self.serde, space, wanted)
        parent_config = _config(thread_id, namespace, parent) if parent else None
        config = _config(thread_id, namespace, wanted)
        return CheckpointTuple(config, checkpoint, metadata, parent_config, writes)

    def _history(
        self, thread_id: Any, keys: dict[str, Any], filter: dict[str, Any], below: str | None
    ) -> Iterator[CheckpointTuple]:
        checkpoints = self._hold(thread_id).read(lambda found: found.checkpoints() if found else [])
        namespace, only = keys.get("checkpoint_ns"), keys.get("checkpoint_id")
        for id_, space in checkpoints:
            if namespace is not None and space != digest(namespace):
                continue
            if (only and id_ != only) or (below and id_ >= below):
                continue
            try:
                if item := self._load_if(filter, thread_id, space, id_):
                    yield item
            except Lost:
                if not self._skip_lost_history:
                    raise

    def _load_if(
        self, filter: dict[str, Any], thread_id: Any, space: str, wanted: str
    ) -> CheckpointTuple | None:
        def look(thread: Thread | None) -> CheckpointTuple | None:
            if not (thread and thread.has(space, wanted)):
                return None
            metadata = thread.metadata(self.serde, space, wanted) if filter else {}
            if any(metadata.get(key) != value for key, value in filter.items()):
                return None
            return self._load(thread_id, thread, space, wanted)

        return self._hold(thread_id).read(look)
