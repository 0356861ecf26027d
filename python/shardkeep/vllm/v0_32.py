# mypy: disable-error-code="import-not-found"
"""The adapter for vLLM 0.32."""

from typing import Any

from vllm.v1.kv_offload.base import OffloadPolicy, RequestOffloadingContext

from ._tier import TierBase


class ShardkeepTier(TierBase):
    def on_new_request(self, req_context: Any) -> Any:
        self._arrive(req_context)
        # By default vLLM would not offer the chunks that it found in its own caches, although the
        # cluster may have evicted them.
        return RequestOffloadingContext(policy=OffloadPolicy.REQUEST_LEVEL)

    def _ends_of(self, req_context: Any) -> Any:
        return req_context._offload_key_positions  # This release has no accessor for all of them.
