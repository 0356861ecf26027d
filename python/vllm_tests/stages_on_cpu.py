"""vLLM's worker for CPUs, made to run as a later stage of a pipeline."""

import os

from vllm.distributed import get_pp_group
from vllm.v1.worker.cpu_worker import CPUWorker


class Worker(CPUWorker):
    def load_model(self, *arguments, **options):
        """On a GPU, the warm-up makes the buffers between the stages. An eager CPU has none."""
        super().load_model(*arguments, **options)
        runner = self.model_runner
        runner.intermediate_tensors = runner.model.make_empty_intermediate_tensors(
            batch_size=runner.max_num_tokens, dtype=runner.model_config.dtype, device=runner.device
        )
        if first := os.environ["FIRST_STAGE"]:
            runner.initialize_kv_cache = in_turn(
                runner.initialize_kv_cache, first == str(self.rank)
            )


def in_turn(make_the_host_buffer, is_first):
    def make(*arguments, **options):
        if not is_first:
            get_pp_group().barrier()
        make_the_host_buffer(*arguments, **options)
        if is_first:
            get_pp_group().barrier()

    return make
