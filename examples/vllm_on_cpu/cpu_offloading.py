"""Lets vLLM's offloading connector run without a GPU. vLLM loads this through `spec_module_path`.

The stock worker, which copies between the engine's KV cache and the host buffer, refuses CPUs. This
one stands in for it and changes nothing else. A server with a GPU does not need it.
"""

import torch
from vllm.v1.kv_offload.base import OffloadingWorker, TransferResult
from vllm.v1.kv_offload.cpu.shared_offload_region import SharedOffloadRegion
from vllm.v1.kv_offload.tiering.spec import TieringOffloadingSpec


class CpuTieringSpec(TieringOffloadingSpec):
    def get_worker(self, kv_caches):
        assert self.blocks_per_chunk == 1
        region = SharedOffloadRegion(
            engine_id=self.config.engine_id,
            num_chunks=self.num_chunks,
            rank=self.config.parallel.rank,
            kv_bytes_per_chunk=self.kv_bytes_per_chunk,
            cpu_page_size=self.cpu_page_size_per_worker,
        )
        return CopyWorker(kv_caches, region)


class CopyWorker(OffloadingWorker):
    def __init__(self, kv_caches, region):
        self._region = region
        self._engine = [cache.tensor.view(torch.int8) for cache in kv_caches.tensors]
        self._host = [region.create_next_worker_view(c.page_size_bytes) for c in kv_caches.tensors]
        self._finished = []

    def submit_store(self, job_id, src_spec, dst_spec):
        return self._copy(job_id, self._engine, src_spec, self._host, dst_spec)

    def submit_load(self, job_id, src_spec, dst_spec):
        return self._copy(job_id, self._host, src_spec, self._engine, dst_spec)

    def get_finished(self):
        finished, self._finished = self._finished, []
        return finished

    def wait(self, job_ids):
        pass  # A copy has ended when it returns.

    def _copy(self, job_id, sources, src_spec, targets, dst_spec):
        rows = list(zip(src_spec.block_ids.tolist(), dst_spec.block_ids.tolist(), strict=True))
        for source, target in zip(sources, targets):
            for source_row, target_row in rows:
                target[target_row] = source[source_row]
        self._finished.append(TransferResult(job_id, success=True))
        return True
