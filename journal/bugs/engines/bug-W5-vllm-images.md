# W5: vLLM answered from another user's image

**How it showed.** Two servers without prefix caching and without the processor's cache got a red and a blue image. Both described the red
one. Found by the outside review of `0f9f5e8`.

**The cause.** With those two settings, vLLM 0.32 and 0.36 identify an image by the request's number and not by its content. The tier finds
a prefix by vLLM's hashes, so each server's first image had the same one.

**The fix.** The tier refuses to start in an engine without prefix caching, and names the setting. It never sees the image, so it
cannot hash it itself. A first fix refused only the two settings together. Independent testing then pointed out that vLLM also turns prefix caching
off for models whose attention is not causal, whose chunks must not be shared either.

**Tests.** `test_vllm_describes_the_image_that_it_was_given` on a real engine. On both releases,
`test_an_engine_that_would_load_another_prompts_cache_does_not_start` and its twin, which serves the engines that differ in one setting.

**The cost.** An engine with the tier must have prefix caching, as it does by default. The adapter for 0.36 now finds the engine's configuration in its caller's frames, as
the one for 0.32 did, because vLLM does not pass these settings on.
