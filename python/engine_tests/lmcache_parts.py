"""LMCache's own parser and factory of adapters, without a server. The benchmark uses them too."""

import json
import select

import torch
from lmcache.v1.distributed.api import MemoryLayoutDesc, ObjectKey
from lmcache.v1.distributed.config import parse_args
from lmcache.v1.distributed.l2_adapters import create_l2_adapter
from lmcache.v1.platform import consume_fd

SALTED = "shardkeep.salted."  # As the guide has it.


def ours(seeds, **settings):
    plugin = {
        "type": "plugin",
        "module_path": "shardkeep.lmcache",
        "class_name": "ShardkeepAdapter",
    }
    return plugin | {
        "adapter_params": {"seeds": seeds, "revision": "v1", "timeout": 300} | settings
    }


def configure(adapter, *more_flags, l1_gb=0.05):
    flags = [f"--l1-size-gb={l1_gb}", "--no-l1-use-lazy", "--eviction-policy=LRU"]
    config = parse_args([*flags, *more_flags, f"--l2-adapter={json.dumps(adapter)}"])
    config.l1_manager_config.memory_config.shm_name = ""  # All in one process would have the same.
    return config


def layout_of(chunk_bytes, dtype=torch.bfloat16):
    return MemoryLayoutDesc([torch.Size([2, 1, 256, chunk_bytes // 1024])], [dtype])


def keys_of(hashes, model_name="m", kv_rank=0, cache_salt=SALTED, **fields):
    return [ObjectKey(it, model_name, kv_rank, cache_salt=cache_salt, **fields) for it in hashes]


class Direct:
    """Calls an adapter as LMCache's controllers do, and waits for each task."""

    def __init__(self, adapter):
        self.adapter = create_l2_adapter(*configure(adapter).l2_adapter_config.adapters)
        self.close = self.adapter.close

    def store(self, keys, objects):
        task = self.adapter.submit_store_task(keys, objects)
        _wait(self.adapter.get_store_event_fd())
        return self.adapter.pop_completed_store_tasks()[task].is_successful()

    def lookup(self, keys, layout):
        task = self.adapter.submit_lookup_and_lock_task(keys, {0: layout})
        _wait(self.adapter.get_lookup_and_lock_event_fd())
        return self.adapter.query_lookup_and_lock_result(task).get_indices_list()

    def load(self, keys, objects):
        task = self.adapter.submit_load_task(keys, objects)
        _wait(self.adapter.get_load_event_fd())
        return self.adapter.query_load_result(task).get_indices_list()


def _wait(descriptor):
    poll = select.poll()
    poll.register(descriptor, select.POLLIN)
    assert poll.poll(600_000)
    consume_fd(descriptor)
