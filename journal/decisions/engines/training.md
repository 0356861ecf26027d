# The cache in training, and erasing a user

**Servers of one named run share chunks under the version that they have stated since their last update, once their own caches hold nothing older.** At 39d4699b a vLLM server had no cache from its first
update until a restart, and an SGLang server shared with nobody. Reinforcement learning updates the weights at each step.

| What names the new weights (all reasoned) | Outcome |
|---|---|
| The engine's version alone | Two runs from one checkpoint both have a version "1", and would load each other's chunks. That is a wrong answer under the defaults |
| Checksums of the weights | Needs no trust. But it reads all weights at each step, and only the trainer can call the workers then |
| **The version, and a setting that names the run** | Costs nothing, and the setting is also the consent to be trusted |

## What a version does not say

- Both engines keep the old version through an update that states none. So an update voids the statement. A version that is stated before its update therefore gives misses, and no wrong chunk.
- A trainer can write straight into the weights' memory. So a second statement counts as an update.
- vLLM keeps its own caches through an update. It offers their chunks again with later requests, and computes on top of them. So the tier tracks which caches may be filled, and which may be stale.
  Asking for a reset after each update would be simpler, but the usual order is pause, update, resume, where the reset comes first. The engine then does no work until the update has ended.
- A model with images has a second cache. Work on a stale one spoils the other, so both must be empty together.

The tier wraps five more public methods of vLLM's engine for that, and the backend one of SGLang's scheduler. LMCache's connector takes no part: its own server has a cache too, and no test here could show an update on it.

Two real engines of each kind went through ten versions on a CPU. They shared within each, never across, and always gave the tokens of a run without a cache.

## Erasing a user

A salt enters every hash, so a user's chunks were already apart, but nothing led to them. With `erasable_salts`, a digest of the salt comes first in the sessions' names, and a deletion by prefix finds them.
It is no default, because chunks that were stored with a salt before would no longer be found. SGLang's backend is told no salt, so it has no such setting.
