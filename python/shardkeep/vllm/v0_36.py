# mypy: disable-error-code="import-not-found"
"""The adapter for vLLM 0.36."""

from typing import Any

from vllm.v1.kv_offload.base import OffloadPolicy
from vllm.v1.kv_offload.tiering.base import SecondaryTierRequestContext

from ._tier import TierBase


class ShardkeepTier(TierBase):
    def on_new_request(self, req_context: Any) -> Any:
        self._arrive(req_context)
        # By default vLLM would not offer the chunks that it found in its own caches, although the
        # cluster may have evicted them.
        return SecondaryTierRequestContext(policy=OffloadPolicy.REQUEST_LEVEL)

    def submit_load(self, job_metadata: Any) -> None:
        # This allocates the job's rows, and needs the manager's lock, which our caller holds. If
        # there is no room, vLLM expects a success with nothing moved.
        if job_metadata.materialize():
            super().submit_load(job_metadata)
        else:
            self._store.skip(job_metadata.job_id, ok=True)

    def _ends_of(self, req_context: Any) -> Any:
        keys = req_context.get_prefix_keys(None)
        return {key: req_context.get_offload_key_position(key) for key in keys}
