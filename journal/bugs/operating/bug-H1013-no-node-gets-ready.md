# H1013: after a power cut no node got ready, although all sessions were whole

A stress test of the real programs, by a model, found it in two runs with 25,000 sessions or more. After 335 s, none of 200 nodes passed `/readyz`.

**Cause** (by a debugger and by reading). A node agreed to a revival's slot, cached the manifest, and had the slot withdrawn. The cache ignores news of sessions that are not held, so that copy
stayed without voters, and the node went on objecting as a stand-in until the routine sweep dropped it. At the target that takes four hours (reasoned).

**Fix.** A stand-in objects only for sessions that it holds. With that, the same run had all nodes ready as soon as all sessions were revived (one run).

**Test.** None. It is a race that 40 nodes did not show. [Cold votes](../../decisions/disks/cold-votes.md) have ended the revivals, and with them the withdrawn slots that led to it.
