# W892: servers with other hardware or attention backends shared their KV cache

**How it showed.** An independent tester, a model, read that neither was in vLLM's fingerprint. No wrong token was seen, since the machine has one kind of CPU. But vLLM chooses its kernel for a CPU, and with it the
layout of a block, by the instructions that it finds.

**The cause.** The fingerprint had the settings, and the workers make these choices without noting them there. SGLang's had the backend, but not the hardware.

**The fix.** vLLM's workers are asked for their backends, PyTorch's version, and the name of their GPU or their CPU's vector instructions. SGLang's ranks add the last two themselves. To repeat vLLM's choice
in the scheduler lost, by reasoning: it also depends on which kernels are installed.

**The cost.** A fleet with two models of GPU has two caches. The branch for GPUs has not been run.

**Tests.** `test_engines_share_only_if_their_backends_and_hardware_are_equal`.
