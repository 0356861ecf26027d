# A commit is one write with many records

**No mark ends inside a commit** (R21). Only the owner's writer knows of commits. Nothing changed on the wire, in what is stored, in readers or in recovery.

## The problem

A worker that overwrote 256 blocks in a loop was killed 20 times, and 15 times the session was a mix of two checkpoints (measured). In the simulator a pipeline was torn in 131 of 500
runs with crashes, resumes, timeouts and restarts. Programs made up for that with a last block that marked a checkpoint's end, and a truncation at each resume. That works only for appends.

## The options

| Option | Why it lost or won |
|---|---|
| A record that ends the commit, which readers wait for | Every reader, steward and recovery would need the rule, and old versions would have to outlive marked records. Reasoned |
| A draft that replaces the session | It writes all blocks again, and needs etcd. It stays the way for more than 1 GiB |
| One queued change for each part, with flags that link them | A trial of 30 lines tore none of those 500 runs. But every place that fails, cancels or resends a write had to find the commit's first change, and a bad last part was found only after the others were sent |
| **One write that owns all its records** | A timeout, a cancellation, a refusal and a resend treat it as they treat any write. The writer only has to send the records a pipeline at a time |

Each way of finding a log's end takes some slot's mark: a resume and a reader that of a majority, and a salvage, a recovery, a revival and a retracing the highest that is left. A cut is such a mark
too. So none of them can split a commit. If a recovery goes back before a commit that has freed blocks, those read as *lost*.

## What the size of a commit changed

- **Planning.** Each change was planned by scanning the records in flight, which is 134 million steps for 16,384 (reasoned). They are now found by index and name.
- **The pipeline.** A stored record of a commit leaves it. Otherwise a commit of 1 GiB would hold every other session of the process to one record in flight.
- **Rolls.** A roll sends the whole commit again. So a commit counts towards its extent's size only once it is in the mark, and a large one waits up to 200 ms for a roll that is being prepared.
  An extent can therefore exceed its usual size by 1 GiB.
- **Stewards** outbid records that had been outside the log for 30 s, so a commit that took longer was sent again for ever. The design had accepted that as a limit. Now the 30 s start again whenever a
  look finds a later record. That costs one more pass after a writer has died.
- **The critical window** is judged by the length after the appends. Otherwise the usual "truncate the last turn and append the new one" would wait for parity that nobody needs.

## What it costs

`bench/python/commits.py` compares a commit with the same batch, in turns and with TLS. 14 nodes and the client shared four cores of a machine with a load of about 50. These are the processor time of
client and nodes together, as a ratio to the batch's (measured, medians of ten rounds):

| Blocks | C++ | C | Python | asyncio |
|---|--:|--:|--:|--:|
| 1 of 4 KiB | 0.96 | 1.04 | 0.96 | 1.02 |
| 16 of 4 KiB | 1.04 | 1.06 | 0.95 | 1.05 |
| 16,384 of 4 KiB | 0.75 | 0.75 | 0.73 | 0.77 |
| 256 of 64 KiB | 0.92 | 0.83 | 0.87 | 0.86 |
| 512 of 2 MiB | 0.75 | 0.80 | 0.71 | 0.70 |

The waits were 0.63 to 1.08 times the batch's. An earlier run of four rounds gave 0.72 to 1.08, and once 1.21, for 16 blocks from C++. A large commit is probably cheaper because it sends one mark and
makes no roll in between. Requests were not counted.

## What it is used for

The transformer's example stores a token with its passes in one commit, and has lost its truncation at a resume. The KV stores keep `append_batch`: each chunk stands by itself, and a cache gains from
the chunks that a failed batch leaves. For a sandbox's memory, the guide recommends a log of pages. With 1% of 1 GiB dirty at random, overwriting took 0.63 s with blocks of 2 MiB, 0.20 s with 64 KiB and
0.15 s with 4 KiB, and the log 0.009 s (measured before commits, on a busy machine).

## Tests

- The audit's scene `commits`, once, under TLS: 1,188 clients were killed in mid-commit while two racks and etcd failed, and 203 of those commits had taken effect. None of 1,892 resumes, streams, restores and
  exports was torn.
- 30% of the main campaign's seeds commit, and so do the runs with disks and with rollbacks. A planted mark inside a commit was caught by seeds 2, 6 and 4 of the three.
- Independent testing found that [a long commit was no use of its session](../../bugs/lifetime/bug-L1255-H1256-a-long-commit-was-no-use.md).
- The audit found that the blocking Python class lacked the method that warns of an unprotected window.
