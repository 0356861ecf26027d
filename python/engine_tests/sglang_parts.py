"""SGLang's own pools and factory of backends, without an engine. The benchmark uses them too."""

import functools

import sglang_on_cpu  # noqa: F401
import torch
from sglang.srt.mem_cache.hicache_storage import HiCacheStorageConfig, HiCacheStorageExtraInfo
from sglang.srt.mem_cache.hybrid_cache.hybrid_pool_assembler import build_kv_host_pool
from sglang.srt.mem_cache.memory_pool import MHATokenToKVPool, MLATokenToKVPool
from sglang.srt.mem_cache.storage import StorageBackendFactory
from sglang.srt.runtime_context import get_context

PAGE = 16
OURS = {"backend_name": "shardkeep", "module_path": "shardkeep.sglang", "interface_v1": 1}
OURS |= {"class_name": "ShardkeepStorage", "revision": "v1", "timeout": 300}

flags = functools.partial(get_context().override_server_args, device="cpu", hicache_ratio=1.01)


def host_pool(pages=32, layers=2, layout="page_first", dtype=torch.bfloat16, is_mla=False):
    """Without MLA, a page has 8 KiB for each layer."""
    kind, shape = (MLATokenToKVPool, (512, 64)) if is_mla else (MHATokenToKVPool, (1, 128))
    with flags(hicache_mem_layout=layout):
        cache = kind(pages * PAGE, PAGE, dtype, *shape, layers, "cpu", False)
        return build_kv_host_pool(kv_pool=cache, page_size=PAGE)


def memory_of(pool):
    return pool.kv_buffer.view(torch.uint8).view(-1).numpy()


def attach(pools, settings, kind="dynamic", with_flags=None, **of_rank):
    """Starts a backend as SGLang's controller does."""
    config = {"tp_rank": 0, "tp_size": 1, "pp_rank": 0, "pp_size": 1, "attn_cp_rank": 0}
    config |= {"attn_cp_size": 1, "is_mla_model": False, "enable_storage_metrics": False}
    config |= {"is_page_first_layout": True, "model_name": "m", "extra_config": settings}
    with flags(**with_flags or {}):
        config = HiCacheStorageConfig(**config | of_rank)
        backend = StorageBackendFactory.create_backend(kind, config, pools["kv"])
        try:
            backend.register_mem_pool_host(pools["kv"])
            for name, pool in pools.items():
                backend.register_mem_host_pool_v2(pool, name)
            backend.on_host_pools_registered()
        except BaseException:
            backend.close()
            raise
    return backend


def tokens_of(first_page, pages):
    return torch.arange(first_page * PAGE, (first_page + pages) * PAGE)


def after(keys):
    return HiCacheStorageExtraInfo(prefix_keys=keys)
