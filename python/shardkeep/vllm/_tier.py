# mypy: disable-error-code="import-not-found, misc"
"""The part of the adapter that is the same for every supported release of vLLM."""

from __future__ import annotations

from abc import abstractmethod
from collections.abc import Iterable, Sequence
from dataclasses import asdict
from typing import Any

import vllm
from vllm.distributed.kv_transfer.kv_connector.v1.offloading.metrics import OffloadingConnectorStats
from vllm.v1.kv_offload.base import Locality, LookupResult, OffloadingCounterMetadata
from vllm.v1.kv_offload.tiering.base import JobResult, SecondaryTierManager

from .. import aio
from ..kvcache import Chunk, KvStore, Lookup, fingerprint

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
        **of_vllm: Any,
    ):
        super().__init__(**of_vllm)
        self.locality = Locality.REMOTE
        config = self._offloading_spec.config
        layout = _layout(config, self.block_size_bytes, self._max_model_len())
        # There is no setting for the token, because vLLM logs its settings. SHARDKEEP_TOKEN has it.
        self._store = KvStore(
            aio.connect(seeds, tls=tls, dscp=dscp),
            self._primary_kv_view,
            self.block_size_bytes,
            model=fingerprint(config.model.name, revision, layout),
            prefix=prefix,
            timeout=timeout,
            evictable=evictable,
            ttl=ttl,
        )

    @abstractmethod
    def _max_model_len(self) -> int:
        """The server's `--max-model-len`."""

    @abstractmethod
    def _keys_of(self, req_context: Any) -> Iterable[bytes]:
        """The keys of all the request's chunks."""

    def _begin(self, req_context: Any, default_id: str | None = None) -> bool:
        given = req_context.kv_transfer_params
        given = given if isinstance(given, dict) else {}
        return self._store.begin(
            req_context.req_id, given.get("session_id", default_id), given.get("parent_session_id")
        )

    def lookup(self, key: bytes, req_context: Any) -> Any:
        return _ANSWERS[self._store.lookup(req_context.req_id, key)]

    def submit_load(self, job_metadata: Any) -> None:
        job = job_metadata
        self._store.load(job.job_id, job.req_context.req_id, _chunks_of(job))

    def submit_store(self, job_metadata: Any) -> None:
        job, request = job_metadata, job_metadata.req_context
        self._store.store(
            job.job_id, request.req_id, _chunks_of(job), lambda: self._keys_of(request)
        )

    def get_finished_jobs(self) -> list[Any]:
        return [
            JobResult(
                job.job,
                success=job.ok,
                successful_keys=None if job.ok else job.keys,
                transfer_time=job.seconds,
                transfer_bytes=len(job.keys) * self.block_size_bytes,
            )
            for job in self._store.finished()
        ]

    def on_request_finished(self, req_context: Any) -> None:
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


def _chunks_of(job: Any) -> list[Chunk]:
    """The job's chunks in the order of their tokens. vLLM gives them in any order."""
    position = job.req_context.get_offload_key_position
    chunks = [Chunk(key, int(row)) for key, row in zip(job.keys, job.chunk_ids)]
    return sorted(chunks, key=lambda chunk: position(chunk.key) or 0)


def _layout(config: Any, row_bytes: int, max_model_len: int) -> dict[str, object]:
    """What decides the meaning of a row's bytes. Replicas of a server must agree on all of it."""
    sizes = ("world_size", "tp_size", "pp_size", "pcp_size", "dcp_size")
    return {
        "vllm": vllm.__version__,
        "dtype": config.model.dtype,
        "max_model_len": max_model_len,  # LongRoPE chooses its frequencies by this.
        "row_bytes": row_bytes,
        "groups": [asdict(group) for group in config.groups],
        "cache": asdict(config.cache),
        "parallel": [getattr(config.parallel, size) for size in sizes],
        "layout": [config.kv_cache_layout, config.replicated_layout, config.canonical_layout],
    }
