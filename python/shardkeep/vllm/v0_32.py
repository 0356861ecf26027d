# mypy: disable-error-code="import-not-found"
"""The adapter for vLLM 0.32."""

import inspect
import traceback
from typing import Any

from vllm.v1.kv_offload.base import OffloadPolicy, RequestOffloadingContext

from .._errors import Invalid
from ._tier import TierBase


class ShardkeepTier(TierBase):
    def on_new_request(self, req_context: Any) -> Any:
        self._arrived.add(req_context.req_id)
        # By default vLLM would not offer the chunks that it found in its own caches, although the
        # cluster may have evicted them.
        return RequestOffloadingContext(policy=OffloadPolicy.REQUEST_LEVEL)

    def _max_model_len(self) -> int:
        # This release does not pass it on, but its connector has it while it constructs the tiers.
        for frame, _ in traceback.walk_stack(inspect.currentframe()):
            if config := frame.f_locals.get("vllm_config"):
                return int(config.model_config.max_model_len)
        raise Invalid("the tier for vLLM 0.32 must be constructed by its offloading connector")

    def _ends_of(self, req_context: Any) -> Any:
        return req_context._offload_key_positions  # This release has no accessor for all of them.
