# mypy: disable-error-code="import-not-found, misc"
"""LMCache's connector for vLLM, with keys that cover all that a chunk depends on.

LMCache's own key has only the model's name, the tokens and the request's salt. This connector puts
the rest into that salt. docs/guides/lmcache.md shows how to set it up.
"""

from __future__ import annotations

import hashlib
import uuid
from typing import Any

from lmcache.integration.vllm import lmcache_mp_connector
from vllm.distributed.kv_transfer.kv_connector.v1.base import KVConnectorRole
from vllm.v1.utils import tensor_data

from .._errors import Invalid
from ..kvcache._settings import WHOLE_SALT
from ._identity import identify
from ._weights import Weights

__all__ = ["LMCacheMPConnector"]


class LMCacheMPConnector(lmcache_mp_connector.LMCacheMPConnector):
    def __init__(self, vllm_config: Any, role: Any, kv_cache_config: Any = None):
        _refuse_what_cannot_be_served(kv_cache_config)
        super().__init__(vllm_config, role, kv_cache_config)
        if role == KVConnectorRole.SCHEDULER:
            model = vllm_config.model_config.model
            self._engine = identify(model, vllm_config, revision="The adapter has it")
            self._weights = Weights(on_update=self._stop_storing)
            media = vllm_config.model_config.multimodal_config
            # Without either cache vLLM names an image by a counter, which every server repeats.
            self._hashes_media = bool(
                vllm_config.cache_config.enable_prefix_caching
                or (media and media.mm_processor_cache_gb)
            )

    def _get_or_create_request_tracker(self, request: Any) -> Any:
        """Every lookup, load and store takes its salt from the tracker."""
        known = self.request_trackers.get(request.request_id)
        tracker = super()._get_or_create_request_tracker(request)
        if tracker is not known:  # A request that was preempted gets a new one.
            variant = tracker.shardkeep_variant = self._weights.variant(request.lora_request)
            tracker.shardkeep_lora = request.lora_request
            if variant is None:
                tracker.max_offload_tokens = 0
            may_share = variant is not None and self._may_share(request)
            salt = self._salt_of(request, variant) if may_share else uuid.uuid4().hex
            tracker.cache_salt = WHOLE_SALT + salt
        return tracker

    def build_connector_meta(self, scheduler_output: Any) -> Any:
        """A request's adapter may have been replaced since it arrived, and be read in this step."""
        variants: dict[tuple[int, str], str | None] = {}
        for tracker in self.request_trackers.values():
            if lora := tracker.shardkeep_lora:
                if (adapter := (lora.lora_int_id, lora.lora_path)) not in variants:
                    variants[adapter] = self._weights.variant(lora)
                if variants[adapter] != tracker.shardkeep_variant:
                    tracker.max_offload_tokens = 0
        return super().build_connector_meta(scheduler_output)

    def _stop_storing(self) -> None:
        for tracker in self.request_trackers.values():
            tracker.max_offload_tokens = 0

    def _may_share(self, request: Any) -> bool:
        return not (
            (request.mm_features and not self._hashes_media)
            or request.resumable  # LMCache would not see the media of its later parts.
            or request.skip_reading_prefix_cache  # It needs a result for each token of its prompt.
        )

    def _salt_of(self, request: Any, variant: str | None) -> str:
        lora = request.lora_request
        weights = variant, lora and (lora.lora_name, lora.lora_path)
        facts = self._engine, weights, request.cache_salt or ""
        digest = hashlib.sha256(repr(facts).encode())
        if (embeddings := request.prompt_embeds) is not None:
            digest.update(repr((embeddings.dtype, request.prompt_is_token_ids)).encode())
            digest.update(tensor_data(embeddings))
        return digest.hexdigest()


def _refuse_what_cannot_be_served(kv_cache_config: Any) -> None:
    if not hasattr(lmcache_mp_connector.LMCacheMPConnector, "_get_or_create_request_tracker"):
        raise Invalid("shardkeep cannot keep requests apart in this release of LMCache: use 0.5.7")
    for spec in lmcache_mp_connector._iter_kv_cache_specs(kv_cache_config):
        if getattr(spec, "non_causal", False) or hasattr(spec, "rswa_window"):
            raise Invalid(
                "this model's KV cache depends on more than the tokens before it, so LMCache would "
                "give a request that of another prompt"
            )
