# mypy: disable-error-code="import-not-found"
"""The adapter for vLLM 0.32."""

import traceback
from collections.abc import Iterable
from typing import Any

from vllm.v1.kv_offload.base import OffloadPolicy, RequestOffloadingContext

from .._errors import Invalid
from ._tier import TierBase


class ShardkeepTier(TierBase):
    def on_new_request(self, req_context: Any) -> Any:
        if not self._begin(req_context):
            return RequestOffloadingContext()
        # By default vLLM would not offer the chunks that it found in its own caches, and the
        # session would have holes.
        return RequestOffloadingContext(policy=OffloadPolicy.REQUEST_LEVEL)

    def _max_model_len(self) -> int:
        # This release does not pass it on, but its connector has it while it constructs the tiers.
        for frame, _ in traceback.walk_stack(None):
            if config := frame.f_locals.get("vllm_config"):
                return int(config.model_config.max_model_len)
        raise Invalid("the tier for vLLM 0.32 must be constructed by its offloading connector")

    def _keys_of(self, req_context: Any) -> Iterable[bytes]:
        return list(req_context._offload_key_positions)  # This release has no accessor for them.
