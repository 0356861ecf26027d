# L3014: with `kernel.shm_rmid_forced`, a clean restart of all nodes made every session *lost*

An independent test of what shardkeep assumes of its surroundings, by a model, found it in `39d4699b`: 20 of 20 sessions, with no warning.

**The cause.** With that setting, the kernel removes a segment once no process has it attached. So the witness ended with the node's process.

**The fix.** A node that stops there puts its witness into a System V message queue, which the setting does not touch. Every start takes the message out before the arena changes, so it cannot vouch for an old copy later.

**Still open: L4111.** A process that is killed parks nothing. It loses its votes, as in a reboot, but keeps its fragments. So a node without a disk raises an alarm while the setting is on.

| Option | Why not |
|---|---|
| Keep the witness in semaphores, which would outlive a crash too | Two system calls for each entry of the arena |
| A helper process that stays attached | A service's stop ends it too |
| Refuse to start | A machine that gets the setting later would lose its node at the next restart |

**Tests.** `test_forced_removal_of_segments.py`.
