# mypy: disable-error-code="import-not-found, misc"
"""LMCache's calls. Each queues a task, whose end a descriptor announces."""

from __future__ import annotations

import hashlib
import itertools
import logging
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from concurrent import futures
from functools import partial
from typing import Any, NamedTuple

import lmcache
from lmcache.lmcache_native import Bitmap
from lmcache.v1.distributed.api import MemoryResidency, MemorySegment, MemoryTags
from lmcache.v1.distributed.config import L1ManagerConfig
from lmcache.v1.distributed.internal_api import L2StoreResult
from lmcache.v1.distributed.l2_adapters.base import L2AdapterInterface
from lmcache.v1.platform import create_event_notifier

from .._errands import Errand
from .._errors import Invalid
from ..kvcache import Space
from ..kvcache._settings import WHOLE_SALT, open_store, values_of_callers
from ._loan import Loan

__all__ = ["ShardkeepAdapter"]

_logger = logging.getLogger(__name__)
_RELEASE = "0.5"
_THREADS = 16  # For each of the three kinds of task, so that no lookup waits behind stores.
_UNSALTED = (
    "shardkeep: no chunk of %s is stored or loaded for an engine whose connector does not salt its "
    "keys, since a request could get another user's or adapter's. Give vLLM this release's "
    '"kv_connector_module_path": "shardkeep.vllm.lmcache"'
)


class _Row(NamedTuple):
    """The keys of a task that belong to one model, rank, group of layers and layout."""

    space: Space
    places: list[int]  # In the task.
    keys: list[str]


def _start(pool: futures.Executor, work: Callable[[], None]) -> None:
    """Raising for a lack of threads would leave a task that uses buffers which LMCache takes back."""
    if not (errand := Errand(work)).offer_to(pool):
        errand.run()


class _Tasks:
    """The tasks of one kind, with the descriptor that tells LMCache of their ends."""

    def __init__(self, name: str):
        self.notifier = create_event_notifier()
        self.results: dict[int, Any] = {}
        self.pool = futures.ThreadPoolExecutor(_THREADS, f"shardkeep-{name}")
        self._watcher = futures.ThreadPoolExecutor(1, f"shardkeep-{name}-watcher")
        self._ids = itertools.count()

    def submit(
        self,
        rows: Sequence[_Row],
        work: Callable[[_Row], list[bool]],
        conclude: Callable[[list[int]], Any],
        end_by: float | None = None,
    ) -> int:
        """Works on the rows side by side. `conclude` is given the places that succeeded in time."""
        task, ended, succeeded = next(self._ids), itertools.count(1), list[int]()
        ends, is_over = itertools.count(), threading.Event()

        def end() -> None:
            if next(ends) == 0:
                is_over.set()
                self.results[task] = conclude(sorted(succeeded))
                self.notifier.notify()

        def watch(until: float) -> None:
            if not is_over.wait(until - time.monotonic()):
                end()

        def run(row: _Row) -> None:
            try:
                succeeded.extend(itertools.compress(row.places, work(row)))
            except Exception:  # LMCache waits for ever for a task that does not end.
                _logger.exception("shardkeep: a task failed, so the engine will recompute")
            if next(ended) == len(rows):
                end()

        for row in rows:
            _start(self.pool, partial(run, row))
        if not rows:
            end()
        if end_by:  # Locks of one kind end in their order, so one thread can watch them all.
            _start(self._watcher, partial(watch, end_by))
        return task

    def close(self) -> None:
        self.pool.shutdown()
        self._watcher.shutdown()
        self.notifier.close()


class ShardkeepAdapter(L2AdapterInterface):
    def __init__(self, settings: Mapping[str, Any], **of_lmcache: Any):
        super().__init__()
        _refuse_what_cannot_be_served(settings)
        self._revision, self._locks = settings["revision"], _config_of_locks()
        defaults = {"prefix": "lmcache/", "any_key": settings.get("any_key", False)}
        self._store = open_store(settings, ["revision", "any_key"], **defaults)
        self._stores, self._lookups, self._loads = map(_Tasks, ("store", "lookup", "load"))
        self._spaces: dict[tuple[Any, ...], Space] = {}
        self._touches: set[futures.Future[Any]] = set()
        self._touched_early: list[Sequence[Any]] = []
        self._outcomes: Counter[tuple[str, str]] = Counter()
        self._reported_unsalted: set[str] = set()  # The models' names.
        self._lock = threading.Lock()

    def submit_store_task(self, keys: Sequence[Any], objects: Sequence[Any]) -> int:
        def conclude(stored: list[int]) -> Any:
            # The cluster evicts without telling us, so we cannot say how many bytes it holds.
            self._notify_keys_stored([keys[at] for at in stored], [0] * len(stored))
            moved = sum(objects[at].get_size() for at in stored)
            return L2StoreResult(len(stored) == len(keys), moved)

        rows = self._rows("store", keys, map(_layout_of, objects))
        loan = Loan(objects, self._locks.read_ttl_seconds, self._store.timeout)
        save = partial(self._move, "store", loan.save)
        return self._stores.submit(rows, save, conclude, loan.return_by)

    def submit_load_task(self, keys: Sequence[Any], objects: Sequence[Any]) -> int:
        def conclude(loaded: list[int]) -> Any:
            self._notify_keys_accessed([keys[at] for at in loaded])
            return _bitmap(len(keys), loaded)

        rows = self._rows("load", keys, map(_layout_of, objects))
        loan = Loan(objects, self._locks.write_ttl_seconds, self._store.timeout)
        load = partial(self._move, "load", loan.load)
        return self._loads.submit(rows, load, conclude, loan.return_by)

    def submit_lookup_and_lock_task(
        self, keys: Sequence[Any], group_layout_descs: Mapping[int, Any]
    ) -> int:
        layouts = {group: (*of.shapes, *of.dtypes) for group, of in group_layout_descs.items()}
        rows = self._rows("lookup", keys, (layouts[key.object_group_id] for key in keys))
        with self._lock:
            early, self._touched_early = self._touched_early, []
        for touched in early:
            self.submit_touch(touched)
        touches = self._touches.copy()

        def find(row: _Row) -> list[bool]:
            found = row.space.find(row.keys)
            if found[0] or not touches:
                return found
            futures.wait(touches)
            return row.space.find(row.keys)

        return self._lookups.submit(rows, find, partial(_bitmap, len(keys)))

    def submit_touch(self, keys: Sequence[Any]) -> None:
        """LMCache touches the prefix that an engine has, and then looks up only the rest.

        Opening the prefix's packs keeps them from eviction, and shows the lookup where to go on.
        """
        super().submit_touch(keys)
        by_kind = defaultdict(list)
        for key in filter(_is_salted, keys):
            by_kind[_kind_of(key)].append(_name_of(key))
        spaces = [(kind, space) for (kind, _), space in self._spaces.copy().items()]
        for kind, space in spaces:
            if kind in by_kind:
                self._touches.add(touch := self._lookups.pool.submit(space.find, by_kind[kind]))
                touch.add_done_callback(self._touches.discard)
        if by_kind.keys() - {kind for kind, _ in spaces}:  # Only the lookup brings the layout.
            with self._lock:
                self._touched_early = [*self._touched_early[-_THREADS:], keys]

    def submit_unlock(self, keys: Sequence[Any]) -> None:
        """A lookup locks nothing. As it is a use, the cluster spares its packs for a while."""

    def delete(self, keys: Sequence[Any]) -> None:
        raise NotImplementedError('shardkeep cannot delete single chunks: set "ttl" instead')

    def pop_completed_store_tasks(self) -> dict[int, Any]:
        results = self._stores.results
        return {task: results.pop(task) for task in results.copy()}

    def query_lookup_and_lock_result(self, task_id: int) -> Any:
        return self._lookups.results.pop(task_id, None)

    def query_load_result(self, task_id: int) -> Any:
        return self._loads.results.pop(task_id, None)

    def get_store_event_fd(self) -> Any:
        return self._stores.notifier.fileno()

    def get_lookup_and_lock_event_fd(self) -> Any:
        return self._lookups.notifier.fileno()

    def get_load_event_fd(self) -> Any:
        return self._loads.notifier.fileno()

    def get_memory_tags(self) -> Any:
        return MemoryTags(MemorySegment.STORAGE, MemoryResidency.REMOTE)

    def report_status(self) -> dict[str, Any]:
        """It is always healthy, since a restart would mend no failure of the cluster."""
        with self._lock:
            self._outcomes += self._store.outcomes()
            outcomes = {".".join(labels): count for labels, count in self._outcomes.items()}
        return {"is_healthy": True, "type": "shardkeep", "outcomes": outcomes}

    def close(self) -> None:
        for tasks in (self._stores, self._lookups, self._loads):
            tasks.close()
        self._store.close()

    def _move(self, call: str, how: Callable[..., Iterable[bool]], row: _Row) -> list[bool]:
        moved = list(how(*row))
        with self._lock:
            self._outcomes[call, "late"] += len(row.keys) - len(moved)
        return moved

    def _rows(
        self, call: str, keys: Sequence[Any], layouts: Iterable[tuple[Any, ...]]
    ) -> list[_Row]:
        """A key that is not salted is in no row, and so it fails."""
        rows: dict[tuple[Any, ...], _Row] = {}
        for place, (key, layout) in enumerate(zip(keys, layouts, strict=True)):
            if not _is_salted(key):
                self._report_unsalted(call, key.identity.model_name)
                continue
            if (row := rows.get(facts := (_kind_of(key), layout))) is None:
                row = rows[facts] = _Row(self._space(*facts), [], [])
            row.places.append(place)
            row.keys.append(_name_of(key))
        return list(rows.values())

    def _report_unsalted(self, call: str, model: str) -> None:
        with self._lock:
            self._outcomes[call, "unsalted"] += 1
            if model not in self._reported_unsalted:
                self._reported_unsalted.add(model)
                _logger.error(_UNSALTED, model)

    def _space(self, kind: tuple[Any, ...], layout: tuple[Any, ...]) -> Space:
        if (kind, layout) not in self._spaces:
            tensors = list(zip(layout, layout[len(layout) // 2 :]))
            size = sum(shape.numel() * dtype.itemsize for shape, dtype in tensors)
            described = [(list(shape), str(dtype)) for shape, dtype in tensors]
            model = repr((lmcache.__version__, self._revision, kind, described))
            self._spaces[kind, layout] = self._store.space(model, [size])
        return self._spaces[kind, layout]


def _refuse_what_cannot_be_served(settings: Mapping[str, Any]) -> None:
    if not lmcache.__version__.startswith(f"{_RELEASE}."):
        raise Invalid(f"shardkeep supports LMCache {_RELEASE}, not {lmcache.__version__}")
    if not (isinstance(settings.get("revision"), str) and settings["revision"]):
        raise Invalid(
            'LMCache\'s keys name a model but not its weights: set "revision" in "adapter_params" '
            "to a string that changes whenever they do, such as their commit"
        )
    for config in values_of_callers("config"):
        if getattr(config, "adapter_params", None) is not settings:
            continue
        if config.serde_config:
            raise Invalid('shardkeep needs chunks in the layout of their lookups: remove "serde"')
        if config.eviction_config:
            raise Invalid('the cluster evicts by itself: remove "eviction" from this adapter')


def _config_of_locks() -> Any:
    """That of the L1 which this adapter serves. LMCache's tools have none, and get its defaults."""
    configs = (getattr(manager, "config", None) for manager in values_of_callers("manager"))
    return next((each for each in configs if isinstance(each, L1ManagerConfig)), L1ManagerConfig)


def _kind_of(key: Any) -> tuple[str, int, int]:
    identity = key.identity
    return identity.model_name, identity.kv_rank, identity.object_group_id


def _is_salted(key: Any) -> bool:
    return bool(key.identity.cache_salt.startswith(WHOLE_SALT))


def _name_of(key: Any) -> str:
    """LMCache's hash leaves the salt out. A salt has no zero byte."""
    salt = key.identity.cache_salt.removeprefix(WHOLE_SALT)
    return hashlib.sha256(salt.encode() + b"\0" + key.identity.chunk_hash).hexdigest()


def _layout_of(memory: Any) -> tuple[Any, ...]:
    return *memory.get_shapes(), *memory.get_dtypes()


def _bitmap(size: int, places: list[int]) -> Any:
    bitmap = Bitmap(size)
    bitmap.batched_set(places)
    return bitmap
