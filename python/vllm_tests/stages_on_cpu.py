"""vLLM's worker for CPUs, made to run as a later stage of a pipeline."""

from vllm.v1.worker.cpu_worker import CPUWorker


class Worker(CPUWorker):
    def load_model(self, *arguments, **options):
        """On a GPU, the warm-up makes the buffers between the stages. An eager CPU has none."""
        super().load_model(*arguments, **options)
        runner = self.model_runner
        runner.intermediate_tensors = runner.model.make_empty_intermediate_tensors(
            batch_size=runner.max_num_tokens, dtype=runner.model_config.dtype, device=runner.device
        )
