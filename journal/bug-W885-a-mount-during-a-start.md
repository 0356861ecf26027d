# W885: weights that are mounted during an engine's start pass for the loaded ones (open)

**How it shows.** An engine loads its model, other weights are mounted over that folder, and only then is the fingerprint taken. The engine shares its chunks with servers of the new weights.
A model found it while fixing [W613](bug-W613-weights-changed-during-a-start.md).

**The cause.** None of our code runs before the engine loads. Afterwards only the times of inodes tell of a change, and a mount has none.

**The fix.** None yet. Two were considered, and neither was built. Distrusting every model on a mount of its own would end sharing in all containers. Both engines can hash the tensors that they hold, which would
close the gap. But SGLang's ranks and vLLM's replicas would then need one digest that they all agree on, and that cannot be tested without GPUs.

**Tests.** `test_weights_that_are_mounted_during_a_start_are_not_taken_for_the_loaded`, an expected failure.
