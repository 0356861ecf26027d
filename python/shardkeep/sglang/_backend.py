# mypy: disable-error-code="import-not-found, misc"
"""SGLang's calls. Each rank makes them from three threads: to look up, to load and to save."""

from __future__ import annotations

import hashlib
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from sglang.srt.mem_cache.hicache_storage import HiCacheStorage, PoolHitPolicy, PoolTransferResult

from ..kvcache import Space
from ..kvcache._settings import open_store, values_of_callers
from ._identity import identify, is_shared_by_ranks, refuse_what_cannot_be_served
from ._pool import Pool
from ._updates import WEIGHTS

_OF_SGLANG = (
    *("backend_name", "module_path", "class_name", "interface_v1", "file_storage_path"),
    "hicache_storage_pass_prefix_keys",  # All but a decode server take it out.
)
# A window or a recurrent state is saved only where a request ended. It is looked for backwards from
# the end of the stored prefix, so many pages at a time, and for so many steps.
_STEP_PAGES = 16
_STEPS = 16


class ShardkeepStorage(HiCacheStorage):
    def __init__(self, config: Any, _: Any = None):
        refuse_what_cannot_be_served(config)
        self._config = config
        ours = "revision", "training_run"
        self._store = open_store(config.extra_config, [*ours, *_OF_SGLANG], prefix="sglang/")
        # "training_run" shares the cache between servers that state the same version of their
        # weights. It is off because two runs would both have a version "1". Name the run in training,
        # where a server otherwise shares with nobody from its first update on
        # (journal/decisions/engines/training.md).
        WEIGHTS.is_in_a_run = config.extra_config.get("training_run") is not None
        self._hosts: dict[str, Any] = {}
        self._pools: dict[str, Pool] = {}

    def register_mem_pool_host(self, mem_pool_host: Any) -> None:
        self._hosts["kv"] = mem_pool_host

    def register_mem_host_pool_v2(self, host_pool: Any, host_pool_name: Any) -> None:
        self._hosts.setdefault(str(host_pool_name), host_pool)
        if self._pools:  # A draft model's pool comes late, but before any request.
            self.on_host_pools_registered()

    def on_host_pools_registered(self) -> None:
        models = identify(self._config, self._hosts)
        self._pools = {
            name: Pool(name, host, self._store, models[name]) for name, host in self._hosts.items()
        }

    @property
    def requires_rank_local_backup(self) -> bool:
        """After an update of the weights, each rank has keys of its own."""
        return WEIGHTS.are_updated or not is_shared_by_ranks(self._config, self._hosts)

    def batch_exists(self, keys: list[str], extra_info: Any = None) -> int:
        return self._leading("kv", keys, extra_info)

    def batch_get_v1(
        self, keys: list[str], host_indices: Any, extra_info: Any = None
    ) -> list[bool]:
        pool = self._pools["kv"]
        return _move(Space.load, pool.space, keys, pool.pieces(host_indices), _before(extra_info))

    def batch_set_v1(
        self, keys: list[str], host_indices: Any, extra_info: Any = None
    ) -> list[bool]:
        pool = self._pools["kv"]
        return _move(Space.save, pool.space, keys, pool.pieces(host_indices), _before(extra_info))

    def batch_exists_v2(
        self, keys: list[str], pool_transfers: Sequence[Any] | None = None, extra_info: Any = None
    ) -> Any:
        pages = self.batch_exists(keys, extra_info)
        hits, lengths = {"kv": pages}, set(range(1, pages + 1))
        # Windows come last, since they are looked for only near the end of what the others have.
        others = sorted(pool_transfers or (), key=lambda t: t.hit_policy != PoolHitPolicy.ALL_PAGES)
        for transfer in others:
            name = transfer.name
            if transfer.hit_policy == PoolHitPolicy.ALL_PAGES:
                its = set(range(1, self._leading(name, keys[:pages], extra_info) + 1))
            elif transfer.hit_policy == PoolHitPolicy.TRAILING_PAGES:
                space, window = self._pools[name].windows, len(transfer.keys or ()) or 1
                its = _ends_of_windows(space, keys[: max(lengths, default=0)], window)
            else:
                continue  # SGLang can do without the other kind of pool.
            hits[name] = max(its, default=0)
            lengths &= its
        return PoolTransferResult(max(lengths, default=0), hits, sorted(lengths))

    def batch_get_v2(self, transfers: Sequence[Any], extra_info: Any = None) -> Any:
        for transfer in transfers:  # SGLang may have left the lookup out.
            if transfer.keys and transfer.hit_policy == PoolHitPolicy.TRAILING_PAGES:
                chain = [*_before(extra_info), *transfer.keys]
                _ends_of_windows(self._pools[transfer.name].windows, chain, len(transfer.keys))
        return self._transfer(Space.load, transfers, extra_info)

    def batch_set_v2(self, transfers: Sequence[Any], extra_info: Any = None) -> Any:
        return self._transfer(Space.save, transfers, extra_info)

    def clear(self) -> None:
        # SGLang also calls this when one server switches between prefill and decode, by way of a
        # variable of this name. The pages are still right, and all other servers use them.
        if values_of_callers("clear_storage"):
            return
        for pool in self._pools.values():
            pool.space.clear()
            pool.windows.clear()

    def close(self) -> None:
        self._store.close()

    def get(self, *arguments: Any, **options: Any) -> NoReturn:
        raise NotImplementedError('SGLang makes none of its older calls with "interface_v1"')

    def _transfer(
        self, how: Callable[..., list[bool]], transfers: Sequence[Any], extra_info: Any
    ) -> dict[str, list[bool]]:
        results: dict[str, list[bool]] = {}
        for transfer in transfers:
            pool, keys = self._pools[transfer.name], transfer.keys or []
            space = pool.space if transfer.hit_policy == PoolHitPolicy.ALL_PAGES else pool.windows
            pieces = pool.pieces(transfer.host_indices) if keys else []
            moved = _move(how, space, keys, pieces, _before(extra_info))
            results.setdefault(transfer.name, []).extend(moved)
        return results

    def _leading(self, pool: str, keys: list[str], extra_info: Any) -> int:
        found = _find(self._pools[pool].space, keys, _before(extra_info))
        return [*found, False].index(False)

    batch_get = batch_set = exists = set = get


def _before(extra_info: Any) -> list[str]:
    return getattr(extra_info, "prefix_keys", None) or []


def _find(space: Space, keys: list[str], before: list[str] | None = None) -> list[bool]:
    if (mark := WEIGHTS.mark) is None:
        return [False] * len(keys)
    return space.find(_marked(keys, mark), before and _marked(before, mark))


def _move(
    how: Callable[..., list[bool]], space: Space, keys: list[str], pieces: Any, before: list[str]
) -> list[bool]:
    if (mark := WEIGHTS.mark) is None:
        return [False] * len(keys)
    return how(space, _marked(keys, mark), pieces, _marked(before, mark))


def _marked(keys: list[str], mark: str) -> list[str]:
    return [hashlib.sha256(f"{mark}{key}".encode()).hexdigest() for key in keys] if mark else keys


def _ends_of_windows(space: Space, keys: list[str], window: int) -> set[int]:
    """The lengths, near that of `keys`, whose last `window` pages are stored."""
    ends = set()
    for end in range(len(keys), 0, -_STEP_PAGES)[: _STEPS + window // _STEP_PAGES]:
        first, in_a_row = max(0, end - _STEP_PAGES), 0
        for length, is_found in enumerate(_find(space, keys[first:]), first + 1):
            in_a_row = in_a_row + 1 if is_found else 0
            if in_a_row >= min(window, length):
                ends.add(length)
        if ends:
            break
    return ends
