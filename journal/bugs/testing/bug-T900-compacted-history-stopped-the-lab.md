# T900: a compaction of etcd stopped a run of the lab now and then

**Found by** the project's CI. An earlier benchmark had shown it once ([cost-of-fixes](../../runs/cost-of-fixes.md)), and nobody traced it.

**How it showed.** `test_sessions_resume_through_a_storm` waited a minute, and ended with "the recorders did not start" and an
empty log.

**Cause.** The recorder of the catalog watches etcd from revision 1. Nodes compact etcd's history by chance, once for each 32 MiB
that they write, so a cluster's start does that about once in a thousand runs. etcd then cancels the watch. The recorder ignored
that answer, and asked for the same revision for ever.
CI kept no files, so the evidence is indirect: an etcd that compacts every 200 ms gives the same output at once,
and reading the recorder of the arenas showed no way for it to stop.

**Fix.** If its history is gone at the start, the recorder lists the oldest revision that is left, and watches from there. The lab's
error now names the recorder, and one that has died is reported at once.

**What lost.** Catching up in the same way during a run dates the missed changes too late. An independent reading, by a model, showed that
the checker could then excuse a wrong loss. So a compaction within the half second of a reconnection still ends the record, and may fail that run.

**Test.** `test_the_recorder_starts_although_the_history_was_compacted`, which fails without the fix. The storm passes beside
the etcd that compacts every 200 ms.
