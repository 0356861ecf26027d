# Sessions that are resumed for every turn

**A mark names only the last run, so its size is constant, and a new owner does overdue housekeeping before its first write.** A million turns leave the
manifest no larger than 4,000 do.

## The problem

A stateless worker resumes a session, writes once and closes the handle. After 6,000 such turns the manifest
had 84 KB in etcd, and at its limit the session could never again be written, truncated or resumed. There
were two causes.

1. A mark listed one run for each ballot that had written. Every turn added one, and at 256 the extent had to roll.
2. Rolls and compaction were background work of the owner, and each handle was closed before any of it was done.

The simulator had not found it because its handles lived for seconds, and a seed makes at most 400 calls.

## Runs

| option | why not |
|---|---|
| Keep the runs, and compact the small extents | By calculation, a 32-run extent would have to be emptied every 32 turns, which rewrites about 16 blocks a turn |
| Let the next owner continue the run after a clean close | A worker that dies, or that stays alive and idle while another takes over, never closes |
| Take the highest ballot seen for each number | If the true record's headers were all lost, an orphan would pass for it, which is a wrong answer in place of *lost* |
| **The mark names the last run, and the first record of each run names the one before** | Chosen |

A missing link hides the earlier records of its extent. They would have read *lost* anyway, because the link's own
header is a gap in the log (R9). The number of owners no longer affects marks or extents, and the limit of about 250
resumes without etcd is gone.

## Housekeeping

- A gateway finishes a reservation whether or not its caller is still there, and the next owner finds the successor in the
  manifest. It then rolls before its first write, which takes two round trips and nothing from etcd. My first version
  rolled beside the write. The acknowledgement always won, so only the steward rolled: 3 times in 4,000 simulated turns, where 60 were due.
- A new owner that finds twice the usual backlog of compaction moves one pipeline's worth of blocks before its first write, as
  an LSM tree stalls its writers. It gives that up after 250 ms.
- An owner stops adding data when the manifest has 384 KiB, far below what etcd takes. Truncations, compaction,
  resumes and repair go on.

## Result (simulated)

`SHARDKEEP_TURNS=1000000 build/tests/scenarios_test --gtest_filter='*SteadySize*'` makes a million turns that append, overwrite
and truncate, with extents of 32 records so that housekeeping is always due. The manifest never had more than
12 extents, the same as in 4,000 turns. The run takes 45 minutes.

A session that only ever appends still gains an extent, about 500 bytes, for every 4,096 blocks.
