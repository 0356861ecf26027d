# L1002: without disks, a mistyped `dir` made every session *lost*

**Found by** an independent audit of 39d4699b on real processes, by a model.

**How it showed.** Three nodes without disks were restarted with a wrong `dir`. They became ready, raised no alarm, and replaced the members. All five sessions were
*lost*, and stayed so after the path was corrected, although the arenas were intact (measured, three runs of three). A wrong `arena`, another IPC namespace, or a wrong `dir` together
with no `disk` did the same.

**Cause.** A node that had nothing could take a member's name. [L983's fix](../disks/bug-L983-a-wrong-dir.md) guessed when that was a mistake, and only for nodes with disks.

**Fix.** [One rule](../../decisions/membership/taking-a-name.md) for all nodes replaces the guesses.

The audit had also read that a *running* node which met its predecessor's record after a rollback of etcd would neither register nor exit. It now has the higher count of handovers,
and registers. A running node that is refused exits.

Its tests found one more loss. A start that saw another file system over the arenas' folder took the arenas for deleted, and removed their witnesses, although it was then refused.
A witness now goes only if the place of its arena is still on that file system.

**Tests.** `test_mistaken_starts.py`, `MistakenStarts.*`, `OldCopies.*`, `NewMachines.*` and `LostDisk.*`. The campaign and `--disks` start nodes by mistake, and five planted bugs undo parts of the rule.
`test_late_volumes.py` and `test_changed_disk_dir.py` keep the stories of the earlier bugs.
