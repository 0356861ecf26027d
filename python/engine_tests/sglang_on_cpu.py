"""Runs SGLang's engine on a CPU, with the settings of a JSON argument.

Each line of the input is a call, and gets one line in answer. HiCache has no kernels for a
CPU, so this supplies the two copies between the engine's KV cache and the host's pool.
"""

import functools
import json
import os
import sys

import psutil
import sglang
import torch
from sglang.srt.managers.io_struct import UpdateWeightFromDiskReqInput
from sglang.srt.mem_cache.pool_host import base, common, mha


def copy_to_engine(src_ptrs, dst_ptrs, src_indices, dst_indices, layer_id, page_size):
    for pool, cache in zip(src_ptrs, dst_ptrs):
        cache[dst_indices] = pool[src_indices // page_size, layer_id, src_indices % page_size]


def copy_to_host(src_ptrs, dst_ptrs, src_indices, dst_indices, page_size):
    for number, cache in enumerate(src_ptrs):
        pool, layer = divmod(number, len(src_ptrs) // len(dst_ptrs))
        dst_ptrs[pool][dst_indices // page_size, layer, dst_indices % page_size] = cache[
            src_indices
        ]


def unpinned(make):
    """LoRA's layers ask for pinned memory, which takes a GPU."""
    return lambda *arguments, pin_memory=False, **options: make(*arguments, **options)


# The engine's other processes import this file too.
mha.transfer_kv_per_layer_direct_pf_lf = copy_to_engine
mha.transfer_kv_all_layer_direct_lf_pf = copy_to_host
common._cuda_host_register = lambda *arguments: None
torch.tensor, torch.zeros = unpinned(torch.tensor), unpinned(torch.zeros)
torch.Tensor.pin_memory = lambda tensor: tensor
# SGLang wants 10 GiB to spare, and sizes its pools by what other programs happen to leave free.
steady_memory = psutil.virtual_memory()._replace(total=256 << 30, available=128 << 30)
psutil.virtual_memory = lambda: steady_memory
base.HICACHE_HOST_MEMORY_RESERVE_BYTES = 0


def update(engine, **fields):
    """As /update_weights_from_disk does. SGLang's own method takes no version."""
    request = UpdateWeightFromDiskReqInput(**fields)
    return engine.loop.run_until_complete(
        engine.tokenizer_manager.update_weights_from_disk(request)
    )


if __name__ == "__main__":
    answers = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    engine = sglang.Engine(**json.loads(sys.argv[1]))
    engine.update = functools.partial(update, engine)
    for line in sys.stdin:
        call, arguments = json.loads(line)
        print(
            json.dumps(getattr(engine, call)(**arguments), default=repr), file=answers, flush=True
        )
    engine.shutdown()
