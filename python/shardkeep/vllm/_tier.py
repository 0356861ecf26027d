# mypy: disable-error-code="import-not-found, misc"
"""The part of the adapter that is the same for every supported release of vLLM."""

from __future__ import annotations

from abc import abstractmethod
from collections.abc import Sequence
from dataclasses import asdict
from typing import Any

from vllm.distributed.kv_transfer.kv_connector.v1.offloading.config import build_offloading_config
from vllm.distributed.kv_transfer.kv_connector.v1.offloading.metrics import OffloadingConnectorStats
from vllm.v1.kv_offload import base
from vllm.v1.kv_offload.base import Locality, LookupResult, OffloadingCounterMetadata
from vllm.v1.kv_offload.tiering.base import JobResult, SecondaryTierManager

from .. import _arguments as check
from .. import aio
from .._errors import Invalid
from ..kvcache import Chunk, Key, KvStore, Lookup
from ..kvcache._settings import name_of_a_run, values_of_callers
from ._identity import identify
from ._versions import Versions
from ._weights import Weights
from ._workers import ask_workers

_METRIC = "vllm:shardkeep_outcomes"
_ANSWERS = {
    Lookup.HIT: LookupResult.HIT,
    Lookup.MISS: LookupResult.MISS,
    Lookup.RETRY: LookupResult.RETRY,
}


class TierBase(SecondaryTierManager):
    """vLLM passes the tier's settings to the constructor, together with arguments of its own."""

    def __init__(
        self,
        *,
        seeds: str | Sequence[str] | None = None,
        tls: str | None = None,
        dscp: str | None = None,
        revision: str | None = None,
        prefix: str = "vllm/",
        timeout: float = 10,
        evictable: bool = True,
        ttl: float | None = None,
        # Shares the cache between servers that state the same version of their weights. It is off
        # because two runs would both have a version "1". Name the run in training, where the server
        # otherwise has no cache from its first update on (journal/decisions/engines/training.md).
        training_run: str | None = None,
        # Names each `cache_salt`'s sessions apart. It is off because it finds no salted chunk that
        # was stored without it. Turn it on if you must erase users. There is no gain to measure
        # (journal/decisions/engines/training.md).
        erasable_salts: bool = False,
        **of_vllm: Any,
    ):
        super().__init__(**of_vllm)
        self.locality = Locality.REMOTE
        self._adapters: dict[str, Any] = {}  # Of each request, until it has finished.
        # The user of each that has not begun, as its keys come later.
        self._arrived: dict[str, str] = {}
        self._has_erasable_salts = check.flag(erasable_salts, "erasable_salts")
        self._running: dict[str, str] = {}  # The variant of each that may load and store.
        config = self._offloading_spec.config
        blocks = config.cache.blocks_per_chunk
        self._chunk_tokens = {group.tokens_per_block * blocks for group in config.groups}
        engine = _engine_config()
        _refuse_what_gives_wrong_answers(engine)
        if engine.parallel_config.world_size > 1:
            _refuse_unequal_rows(config)
        layout = _layout(config, self.block_size_bytes)
        versions = None
        if training_run is not None:
            layout["training_run"] = name_of_a_run(training_run)
            versions = Versions(has_encoder=engine.model_config.multimodal_config is not None)
        model = identify(config.model.name, engine, revision, layout)
        # There is no setting for the token, because vLLM logs its settings. SHARDKEEP_TOKEN has it.
        self._store = KvStore(
            aio.connect(seeds, tls=tls, dscp=dscp),
            self._primary_kv_view,
            self.block_size_bytes,
            model=model,
            prefix=prefix,
            timeout=timeout,
            evictable=evictable,
            ttl=ttl,
        )
        self._weights = Weights(self._end_all, versions)

    @abstractmethod
    def _ends_of(self, req_context: Any) -> Any:
        """For the key of each of the request's chunks, the token at which it ends."""

    def _arrive(self, req_context: Any) -> None:
        """vLLM does not pass the request's adapter on, but its scheduler has the request."""
        request = next(iter(values_of_callers("request")), None)
        lora = self._adapters[req_context.req_id] = getattr(request, "lora_request", None)
        salt = self._has_erasable_salts and getattr(request, "cache_salt", None)
        self._arrived[req_context.req_id] = salt or ""
        self._weights.variant(lora)  # It must see the files before a worker reads them.

    def _end_all(self) -> None:
        for lora in self._adapters.values():
            self._weights.variant(lora)
        while self._running:
            self._store.end(self._running.popitem()[0])

    def _begun(self, req_context: Any) -> str:
        """The request's id. The first call begins the request."""
        request: str = req_context.req_id
        if request in self._arrived:
            user = self._arrived.pop(request)
            variant = self._weights.variant(self._adapters[request])
            ends = self._ends_of(req_context).items()
            prompt = {_key(key).prefix: end for key, end in ends if self._is_whole(end)}
            if variant is not None:
                self._store.begin(request, prompt, variant, user)
                self._running[request] = variant
        return request

    def _is_whole(self, end: int) -> bool:
        """A hybrid model also has a part of a chunk at the end of each prompt. No later request
        knows that position, so it would find nothing that is stored behind it."""
        return end > 0 and any(end % tokens == 0 for tokens in self._chunk_tokens)

    def _end_if_its_weights_changed(self, request: str) -> None:
        lora = request in self._running and self._adapters[request]
        if lora and self._weights.variant(lora) != self._running[request]:
            del self._running[request]
            self._store.end(request)

    def lookup(self, key: bytes, req_context: Any) -> Any:
        return _ANSWERS[self._store.lookup(self._begun(req_context), _key(key))]

    def submit_load(self, job_metadata: Any) -> None:
        job = job_metadata
        self._store.load(job.job_id, job.req_context.req_id, _chunks_of(job))

    def submit_store(self, job_metadata: Any) -> None:
        job = job_metadata
        # A key has no position if the request's tokens have been replaced since.
        chunks = [chunk for chunk in _chunks_of(job) if self._is_whole(chunk.end)]
        self._end_if_its_weights_changed(request := self._begun(job.req_context))
        self._store.store(job.job_id, request, chunks)

    def get_finished_jobs(self) -> list[Any]:
        return [
            JobResult(
                job.job,
                success=job.ok,
                successful_keys=None if job.ok else [base.make_offload_key(*k) for k in job.keys],
                transfer_time=job.seconds,
                transfer_bytes=len(job.keys) * self.block_size_bytes,
            )
            for job in self._store.finished()
        ]

    def on_request_finished(self, req_context: Any) -> None:
        self._adapters.pop(req_context.req_id, None)
        self._arrived.pop(req_context.req_id, None)
        self._running.pop(req_context.req_id, None)
        self._store.end(req_context.req_id)

    def drain_jobs(self) -> None:
        self._store.drain()

    def shutdown(self) -> None:
        self._store.close()

    @classmethod
    def build_metric_definitions(cls, extra_config: dict[str, Any]) -> dict[str, Any]:
        meaning = "Sessions that shardkeep opened and chunks that it moved, by call and outcome."
        return {_METRIC: OffloadingCounterMetadata(meaning, labelnames=("call", "outcome"))}

    def get_stats(self) -> Any:
        stats = OffloadingConnectorStats()
        for labels, count in self._store.outcomes().items():
            stats.increase_counter(_METRIC, count, labels)
        return stats


def _engine_config() -> Any:
    """vLLM passes on only a part of it, but its connector has it while it constructs the tiers."""
    if config := next(filter(None, values_of_callers("vllm_config")), None):
        return config
    raise Invalid("the tier must be constructed by vLLM's offloading connector")


def _refuse_what_gives_wrong_answers(engine: Any) -> None:
    if not engine.cache_config.enable_prefix_caching:
        raise Invalid(
            "the tier needs --enable-prefix-caching, without which equal hashes may stand for "
            "different images or KV caches. If vLLM has turned it off for this model, the model's "
            "cache cannot be shared"
        )
    parallel = engine.parallel_config
    # Only with this backend is it known which machines the workers are on.
    is_on_one_machine = parallel.world_size == 1 or (
        parallel.distributed_executor_backend == "mp" and parallel.nnodes_within_dp == 1
    )
    if not is_on_one_machine:
        raise Invalid(
            "the tier moves the host buffer of one machine, so an engine's workers on other "
            "machines would use another prompt's KV cache: use --distributed-executor-backend=mp, "
            "and no --nnodes that spreads one replica over several machines"
        )


def _refuse_unequal_rows(config: Any) -> None:
    """Each worker lays the host buffer out by its own settings, and the tier by the scheduler's."""
    ours = _shape_of_rows(config)
    for rank, theirs in enumerate(ask_workers(_shape_of_a_workers_rows)):
        if differing := [name for name in ours if theirs[name] != ours[name]]:
            name = differing[0]
            raise Invalid(
                f"worker {rank} lays the host buffer out with {name}={theirs[name]} and the "
                f"scheduler with {ours[name]}, so the tier would store only a part of the KV cache. "
                "vLLM 0.32 does that if pipeline stages are unequal: use a --pipeline-parallel-size "
                "that gives each the same layers, or vLLM 0.36"
            )


def _shape_of_a_workers_rows(worker: Any) -> dict[str, object]:
    cache = worker.model_runner.kv_cache_config
    return _shape_of_rows(build_offloading_config(worker.vllm_config, cache))


def _shape_of_rows(config: Any) -> dict[str, object]:
    names = ("worker_kv_bytes_per_block", "replicated_layout", "canonical_layout")
    shape = {name: getattr(config, name) for name in names}
    return shape | {"blocks_per_chunk": config.cache.blocks_per_chunk}


def _key(key: bytes) -> Key:
    return Key(base.get_offload_block_hash(key), base.get_offload_group_idx(key))


def _chunks_of(job: Any) -> list[Chunk]:
    end_of = job.req_context.get_offload_key_position
    listed = zip(job.keys, job.chunk_ids)
    return [Chunk(_key(key), end_of(key) or 0, int(row)) for key, row in listed]


def _layout(config: Any, row_bytes: int) -> dict[str, object]:
    """What decides the meaning of a row's bytes. Replicas of a server must agree on all of it."""
    sizes = ("world_size", "tp_size", "pp_size", "pcp_size", "dcp_size")
    return {
        "dtype": config.model.dtype,
        "row_bytes": row_bytes,
        "groups": [asdict(group) for group in config.groups],
        "cache": asdict(config.cache),
        "parallel": [getattr(config.parallel, size) for size in sizes],
        "layout": [config.kv_cache_layout, config.replicated_layout, config.canonical_layout],
    }
