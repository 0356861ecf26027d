# mypy: disable-error-code="import-not-found"
"""Which servers of vLLM may share their KV cache."""

from __future__ import annotations

import logging
import os
import uuid
from typing import Any

import vllm
import vllm.envs
from vllm.platforms import current_platform

from ..kvcache._hardware import hardware_of
from ..kvcache._hub import Downloads
from ..kvcache._identity import identify_engine
from ._workers import ask_workers

_logger = logging.getLogger("shardkeep.kvcache")

# What changes a chunk no more than another mix of requests in a batch does. Any other setting keeps
# servers apart, also one that a later release adds.
_HARMLESS = """
    *.instance_id *.shutdown_timeout *.performance_mode *.kv_transfer_config *.kv_events_config
    *.ec_*_config *.observability_config *.logging_config *.profiler_config *.watchdog_config
    *.structured_outputs_config *.reasoning_config *.watermark_config *.aux_output_config
    *.offload_config *.model_share_config *.device_config.device

    *model_config.tokenizer* *.skip_tokenizer_init *.served_model_name *.hf_token *model_config.seed
    *.allowed_local_media_path *.allowed_media_domains *.max_logprobs *.logprobs_mode
    *model_config.*generation_config *.logits_processors *.renderer_num_workers
    *.enable_sleep_mode *.enable_prompt_embeds *.mm_processor_cache_* *.mm_shm_cache_*
    *.limit_per_prompt *.skip_mm_profiling *.max_loras *.max_cpu_loras

    *.gpu_memory_utilization *.num_gpu_blocks* *.num_cpu_blocks *.kv_cache_memory_bytes
    *.kv_cache_size_tokens *.kv_cache_max_concurrency *.kv_offloading_* *.user_specified_block_size
    *.prefix_cache_retention_interval *.enable_prefix_caching

    *parallel_config.*data_parallel_* *parallel_config.*rank *parallel_config.*port
    *parallel_config.*timeout_seconds *parallel_config.*numa_bind* *parallel_config.ray_*
    *.master_addr *.nnodes *.placement_group *.distributed_executor_backend *._api_process_count
    *.assigned_physical_gpu_ids *.max_parallel_loading_workers *.fault_tolerance_config
    *.disable_nccl_for_dp_synchronization

    *.scheduler_config.max_* *.scheduler_config.policy *.scheduler_config.watermark
    *.long_prefill_token_threshold* *.enable_chunked_prefill *.encoder_cache_size
    *.async_scheduling* *.stream_interval

    *.download_dir *load_config.safetensors_* *.use_tqdm_on_load

    *.compilation_config.*cudagraph* *.compilation_config.*cache_dir *.debug_dump_path
    *.compile_sizes *.compile_ranges_endpoints

    env.VLLM_DP_* env.VLLM_RAY_* env.VLLM_MOONCAKE_* env.VLLM_CPU_OMP_THREADS_BIND env.*_HOST
    env.*_PORT env.*_IP env.*TIMEOUT* env.*_LOG_* env.*_LOGGING env.VLLM_USAGE_SOURCE
    env.VLLM_PROCESS_NAME_PREFIX env.VLLM_LORA_RESOLVER_* env.VLLM_GPU_NIC_PCIE_MAPPING
"""
# What vLLM derives from other settings, or notes while it loads and compiles the model.
_DERIVED = """
    config.quant_config *.static_forward_context *.static_all_moe_layers *.traced_files
    *parallel_config.world_size *parallel_config.elastic_ep_max_dp_size
    *compilation_time *.enabled_custom_ops *.disabled_custom_ops *.inductor_compile_config.*_pass
"""
# These change no compiled code, but they do change what an image or a video becomes.
_OF_MEDIA = ["VLLM_VIDEO_LOADER_BACKEND", "VLLM_MEDIA_CONNECTOR"]


def identify(model: str, config: Any, revision: str | None, layout: object = None) -> str:
    """`config` is the engine's whole configuration, and `layout` what that does not say."""
    known = [name for name in vllm.envs.compile_factors() if name.startswith("VLLM_")]
    known += _OF_MEDIA
    variables = {name: os.environ[name] for name in known if name in os.environ}
    settings = {"vllm": vllm.__version__, "config": config, "env": variables, "layout": layout}
    settings["kernels"] = _kernels()
    downloads = _downloads_of(config)
    if vllm.envs.VLLM_USE_MODELSCOPE and (folders := _folders_of_modelscope(downloads)):
        settings["modelscope"] = folders
    return identify_engine(model, revision, settings, _HARMLESS + _DERIVED, downloads)


def _downloads_of(config: Any) -> Downloads:
    draft = getattr(config.speculative_config, "draft_model_config", None)
    models = filter(None, (config.model_config, draft))
    return Downloads([(it.model, it.revision) for it in models], config.load_config.download_dir)


def _folders_of_modelscope(downloads: Downloads) -> list[str]:
    """That hub's cache keeps no commit, so its files are hashed."""
    from modelscope.hub.snapshot_download import snapshot_download

    options = {"cache_dir": downloads.folder, "local_files_only": True}
    try:
        return [
            str(snapshot_download(model_id=name, revision=revision, **options))
            for name, revision in downloads.revisions
            if not os.path.exists(name)
        ]
    except Exception:  # Its errors differ between its releases.
        _logger.exception("shardkeep: ModelScope's files are unknown, so no KV cache is shared")
        return [uuid.uuid4().hex]


def _kernels() -> set[str]:
    """Only the workers know their devices, and the backends that they have chosen for those."""
    facts = {fact for of_one in ask_workers(_kernels_of) for fact in of_one}
    return facts or {hardware_of(current_platform.device_type)}


def _kernels_of(worker: Any) -> list[str]:
    layers = worker.vllm_config.compilation_config.static_forward_context.values()
    backends = {it.get_attn_backend() for it in layers if hasattr(it, "get_attn_backend")}
    return [hardware_of(current_platform.device_type), *map(repr, backends)]
