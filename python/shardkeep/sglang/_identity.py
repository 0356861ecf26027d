# mypy: disable-error-code="import-not-found"
"""Which servers and ranks may share pages, and which configurations cannot be served."""

from __future__ import annotations

import os
from collections.abc import Mapping
from typing import Any

import sglang
from sglang.srt.runtime_context import get_context

from .._errors import Invalid
from ..kvcache._hardware import hardware_of
from ..kvcache._hub import Downloads
from ..kvcache._identity import identify_engine
from ..kvcache._settings import name_of_a_run, values_of_callers
from ._flags import HARMLESS

_RELEASE = "1.0"
_SHAPE = [
    "layout",
    "dtype",
    "page_size",
    "layer_num",
    "start_layer",
    "end_layer",
    "head_num",
    "head_dim",
]
_REVISIONS = {
    "model_path": "revision",
    "speculative_draft_model_path": "speculative_draft_model_revision",
}
# A decode server has no cache of prefixes, but saves its answers for one that has.
_OF_A_PREFILL_SERVER = {"enable_hierarchical_cache": True, "disable_radix_cache": False}
# If every rank has the same KV, it has the same in these pools. Any other may differ by rank.
_REPLICATED_POOLS = {"kv", "indexer", "indexer_scale"}
# SGLang has every rank save its own part of these, even where one saves the others for all.
_SAVED_BY_EACH = {"mamba"}


def refuse_what_cannot_be_served(config: Any) -> None:
    if not sglang.__version__.startswith(f"{_RELEASE}."):
        raise Invalid(f"shardkeep supports SGLang {_RELEASE}, not {sglang.__version__}")
    where = "in --hicache-storage-backend-extra-config"
    if not config.extra_config.get("interface_v1"):
        raise Invalid(f'shardkeep moves pages in place, so it needs "interface_v1": 1 {where}')
    if False in values_of_callers("hicache_storage_pass_prefix_keys"):
        raise Invalid(
            "shardkeep finds a page by those before it, so it needs "
            f'"hicache_storage_pass_prefix_keys": true {where}'
        )
    if config.tp_lcm_size:
        raise Invalid(f'shardkeep does not split pages by heads: remove "tp_lcm_size" {where}')
    if get_context().resolved_server_args_dict()["enable_kv_cache_sharding"]:
        raise Invalid("shardkeep needs every page on every rank: remove --enable-kv-cache-sharding")


def is_shared_by_ranks(config: Any, pools: Mapping[str, Any]) -> bool:
    """Whether one rank saves the replicated pools for all."""
    return bool(config.is_rank_replicated) and pools.keys() <= _REPLICATED_POOLS | _SAVED_BY_EACH


def identify(config: Any, pools: Mapping[str, Any]) -> dict[str, str]:
    """The fingerprint of each pool."""
    is_shared = is_shared_by_ranks(config, pools)
    if is_shared and pools.keys() <= _REPLICATED_POOLS:
        return dict.fromkeys(pools, _identify_rank(config, pools, None))
    ranks = {it: 0 if is_shared and it in _REPLICATED_POOLS else config.tp_rank for it in pools}
    of_rank = {it: _identify_rank(config, pools, [it, config.tp_size]) for it in {*ranks.values()}}
    return {name: of_rank[rank] for name, rank in ranks.items()}


def _identify_rank(config: Any, pools: Mapping[str, Any], tensor_rank: list[int] | None) -> str:
    flags = get_context().resolved_server_args_dict()
    if flags.get("disaggregation_mode") == "decode":
        flags = {**flags, **_OF_A_PREFILL_SERVER}
    settings = {
        "sglang": sglang.__version__,
        "served": config.model_name,  # SGLang has added the format and the type of the KV cache.
        "flags": flags,
        "hardware": hardware_of(flags.get("device") or "cpu"),
        "env": {name: value for name, value in os.environ.items() if name.startswith("SGLANG_")},
        "pools": {name: [getattr(pool, f, None) for f in _SHAPE] for name, pool in pools.items()},
        "tp": tensor_rank,
        "pp": [config.pp_rank, config.pp_size],
        "cp": [config.attn_cp_rank, config.attn_cp_size, config.dcp_rank, config.dcp_size],
    }
    if (run := config.extra_config.get("training_run")) is not None:
        settings["training_run"] = name_of_a_run(run)
    revision = config.extra_config.get("revision")
    revisions = [(flags[path], flags[of_it]) for path, of_it in _REVISIONS.items()]
    downloads = Downloads(revisions, flags["download_dir"])
    return identify_engine(flags["model_path"], revision, settings, HARMLESS, downloads)
