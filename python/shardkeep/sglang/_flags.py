"""The settings of SGLang in which servers may differ, and still share their pages.

They change a page no more than another mix of requests in a batch does. Any other setting keeps
servers apart, also one that a later release adds.
"""

_SERVING = """
    host port *_port *_ports *_ip *_endpoint *_endpoints *_urls *_socket fastapi_root_path grpc_*
    sidecar* *http* *ssl_* *api_key served_model_name skip_server_warmup warmups *tokenizer*
    *chat_template* completion_template reasoning_parser tool_* *stream_interval stream_response_*
    incremental_streaming_output batch_notify_size allow_auto_truncate sampling_*
    preferred_sampling_params enable_custom_logit_processor random_seed grammar_backend
    constrained_json_* watermark_* enable_watermark return_* enable_return_* enable_cache_report
    enable_response_store file_storage_path allow*_media_* media_url_* limit_mm_data_per_request
    mm_*_worker_num mm_preprocess_cache_size_mb
"""
_WATCHING = """
    log_* *_log_* *metric* *bucket* *trace* otlp_* stat_loggers enable_request_time_stats_logging
    kv_events_config load_snapshot_publish_interval crash_dump_folder
    debug_tensor_dump_output_folder gc_* *_timeout custom_sigquit_handler
"""
_SCHEDULING = """
    mem_fraction_static max_running_requests* max_queued_requests max_total_tokens
    max_prefill_tokens chunked_prefill_size enable_dynamic_chunking enable_mixed_chunk
    prefill_max_requests prefill_decode_interval* *prefill_delayer* schedule* *priority*
    retraction_policy sleep_on_idle disable_overlap_schedule num_continuous_decode_steps
    radix_eviction_policy* *_explicitly_set swa_full_tokens_ratio max_mamba_cache_size
    mamba_full_memory_ratio max_host_loras max_device_loras *cuda_graph* torch_compile_max_bs
    disaggregation_* num_reserved_decode_tokens hicache_ratio hicache_size hicache_host_memory_*
    hicache_write_policy hicache_io_backend hicache_storage_backend* hicache_storage_prefetch_*
"""
_PLACEMENT = """
    dist_init_addr nnodes node_rank dp_size load_balance_method pp_max_micro_batch_size base_gpu_id
    gpu_id_step numa_node mooncake_ib_device download_dir weight_loader_* ple_offload_dir
    modelopt_checkpoint_save_path modelopt_export_path
"""
_VARIABLES = """
    RUN_ID DP_RANK IS_FIRST_RANK_ON_NODE RAY_* DISTRIBUTED_INIT_METHOD_OVERRIDE *_IP *_IP_NIC PORT
    *_PORT *_PORT_BASE ZMQ_* *API_KEY *_DIR *TIMEOUT* LOG_* LOGGING_* *_LOG_* *METRICS* TRACE_*
    OTLP_* PROFILE_* HICACHE_* DISAGG* MOONCAKE_* *CPU_AFFINITY *OMP_THREADS_BIND
"""
_OF_KUBERNETES = "*SERVICE_HOST *SERVICE_PORT* *PORT_*_TCP*"  # For a service called sglang.

HARMLESS = " ".join(
    [
        *(f"flags.{name}" for name in (_SERVING + _WATCHING + _SCHEDULING + _PLACEMENT).split()),
        *(f"env.SGLANG_{name}" for name in (_VARIABLES + _OF_KUBERNETES).split()),
    ]
)
