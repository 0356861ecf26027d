# H604: a node that was not ready slowed everybody's reads

An independent test of the real programs, by a model, found it in `7c022a74`.

**How it showed.** With 10,000 sessions, the p99 of reads went from 3 ms to 70 or more for as long as one node was not ready.

**Cause.** It had the cluster surveyed seven times a second, and each survey made every steward parse all its manifests in one go.

**Fix.** A steward keeps the few numbers that a verdict needs of each open extent, until the manifest or a member changes. And the node asks less often the longer it has waited, down to once in 2 s.

**What the first form missed.** The original test still failed in one of two runs. Every *holder* also parsed the manifest of each session with a bulk block in its first extent, to learn that block's parity: 7,100 for each survey (measured).
It now stops at the first that has the least possible, and remembers the others'.

**An option that lost** (reasoned). The pause alone. Each survey would still stop the thread for as long, and a rack of twenty such nodes would ask as often as one did.

**Cost.** 32 bytes for each session. Readiness comes later by up to a sixteenth of the wait, or about 2 s. A question about one named node still parses every manifest, once for each command.

**Tests.** `UnreadyNode.*` count the work. Without the fix they see 425 surveys in a minute, and thousands of manifests parsed for each.
