# L131: an old owner's write is acknowledged after a forced recovery (open)

**How it shows.** 13 of 24 racks are cut off, `recover --force` returns, and a new owner resumes and appends. When the partition heals, the old owner
appends at once. That is acknowledged, and is not in the session. It happened in 4 of 5 sessions with a silent majority, and in none of 5 when the
old owner waited for a second. The independent audit found it, on `4328405`.

**The cause** (by reading). The recovery could not fence the silent nodes. They end their votes only once they have read the manifest, and until then
they are a majority of the old extent. The guide tells operators to stop the owner first, but the guarantees make no such exception for a recovery.

**What is left to try.** No fix has been tried. A node that has just been cut off could read its manifests before it votes again, if etcd answers. Nothing can help an owner
that is behind the partition with its nodes, as [W60](bug-W60-deletion-across-a-partition.md) shows for deletions.

**Tests.** `RecoveryAcrossAPartition.FencesAnOwnerThatWritesJustAsThePartitionHeals` is expected to fail.
