# W6: vLLM on several machines loaded another prompt's cache

**How it showed.** An engine of vLLM 0.32 with two workers on two machines gave a repeated prompt another answer. Found by the outside review of `0f9f5e8`.

**The cause.** Each machine has a host buffer of its own, and the tier moves only that of the scheduler's machine. The other workers used
whatever their buffers held.

**The fix.** The tier refuses an engine with several workers, unless it uses the backend `mp` and keeps each replica on one machine. Ray and
external launchers are refused too, since the tier cannot see where they put the workers.

**Tests.** `test_vllm_on_several_machines_loads_the_prompts_own_cache` on a real engine, and
`test_an_engine_that_would_load_another_prompts_cache_does_not_start` with its twin.

**The cost.** A model that needs several machines cannot use the tier, and one that used Ray on one machine must change its backend. Moving
every machine's buffer would be a new feature, and was not tried.
