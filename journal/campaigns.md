# The long fault campaigns of 0.1.0

**The release, 92c0a66, passed 302,400 simulated seeds, an hour's soak on real processes, and all 22 promises of the audit.** Most earlier rounds failed, and
[bugs](bugs.md) has what they found. [Later seeds](million-seeds.md) have their own page.

## The simulator

| commit | seeds | failures |
|---|---|---|
| e65f785 | 100,800, and 100,800 from 1,000,001 | None. One seed was stuck in the model, which was cured |
| 8497e1f, 8a731a1 | 100,800 each, from 2,000,001 and 3,000,001 | None |
| b37a619 | 100,800 from 4,000,001 | Two bugs of the system |
| with those mended | 100,800 from 5,000,001 | One through the cure, and one through the referee |
| **92c0a66** | both of those ranges, and one from 6,000,001 | None |

## Soaks

Each is `tools/lab soak` for an hour on a busy machine, with about 272 faults and 600,000 calls. None saw a wrong or stale byte. None of the first four was
clean. Three of them had seed 838565892.

| commit | outcome |
|---|---|
| 6c270ed | 14 *lost* answers were flagged. Thirteen were faults of the checker. **One is not explained for certain:** no look fell between a trim and three failures, so the record cannot say whether repair had filled a slot first. The block read correctly once two nodes had returned |
| c987221 | 7 were flagged, all faults of the checker. One rested on [a repair that crawled](repair-pacing.md#on-busy-machines), at 17 MB in 13 s |
| 8497e1f | 4 were flagged, in sessions that no look had seen, and the rule was not loosened again to pass them. 63 calls timed out while the machine was starved, through [two bugs](bugs.md#in-the-sessions-code) that are fixed |
| 37877b6 | Void: [`tools/setup`](bugs.md) killed every etcd on the machine after 510 s |

So the lab now [records evidence](checker.md#evidence-in-place-of-inference) where it had inferred. These hours ran once each, and were judged by the rule of a8fad8d:

| commit | seed | faults | calls | violations | errors | degraded at the end | Porcupine |
|---|---|--:|--:|--:|--:|--:|---|
| bb537fe | 838565892 | 272 | 607,979 | 0 | 0 | 0 | passes |
| 0402365 | 1871203344 | 277 | 618,988 | 0 | 0 | 0 | passes |
| b37a619 | 838565892 | 272 | 608,564 | 0 | 0 | 0 | passes |
| **92c0a66**, the release | 838565892 | 272 | 607,954 | 0 | 0 | 0 | passes |

The first still ran with the old rule, which flagged one answer whose third failed holder only the ledger shows.

## The audit

| commit | seed | calls | outcome |
|---|---|---|---|
| 64fa65d | 253602936 | 71,051 | All 16 promises held |
| 8a731a1, af75c42 | 1729643411, for the first | 136,605 | All 20 held |
| 0402365 | 1900495846 | | A second auditor added five scenes, of which two failed (below) |
| b37a619 | 1433513365 | 141,787 | All 22 held |
| **92c0a66** | 376607204 | 164,533 | All 22 held, run by someone who wrote none of the last changes |
| 6a00fd2 | one for each scene | 195,820 | 28 of 29 held, and the machine was too busy to judge latency. Under a flood of reads, two more racks whose links had 0.1 Mbit/s counted as lost, in a scene that was not kept |

- `overtaken`: an idle handle whose extent had been rolled could neither read nor write without etcd's majority. That was a bug, fixed in f530562.
- `quota`: without etcd's majority, a tenant at its quota waited out its deadline and was told that too few nodes had answered, where
  the documents said *full*. Here the promise was narrowed, since nobody can then know that no other node has room: the answer stays
  *unavailable*, and now names the cause. The check was replaced to match, was reviewed by someone other than its author, and still failed before that change.

The new checks can fail. `outage` did on 18 racks (18 of 24 sessions stopped writing), `stranded` with 300 takeovers, `quota` with
tokens that had no quota and no end (670 MB against a bound of 121), and `interrupted` when etcd was only restarted, by a session that should have been gone.
That a session which opens shorter is caught is shown only by doctored records.

## The fuzzers

`requests` and `replies` ran at 20 to 27 inputs a second while they started a cluster for each. Now a new client gets its replies from a tape, and one
cluster takes 500 requests, so a crash may need the inputs before it. libFuzzer's own entropic schedule had taken three quarters of the time. Under ASan
and UBSan, as with `make fuzz RUNS=10000000`:

| | inputs | processes | inputs a second, each | edges reached: 3,000 old inputs, 2 million new |
|---|---|---|---|---|
| frames | 10,000,000 | 1 | 52,600 | |
| tokens | 10,620,540 | 2, the second with `-max_len=96` | 12,700 and 24,600 | |
| http | 10,000,000 | 8 | 44,000 | |
| manifests | 10,000,000 | 1 | 6,900 | |
| arena | 10,068,127 | 2 | 3,000 and 3,600 | |
| requests | 10,005,176 | 6 | 750 to 1,100 | 5,684, 7,584 in src/ |
| replies | 10,010,646 | 5 | 650 to 1,000 | 2,340, 2,889 in the client's core |

These runs found no fault, and a short one before them found [a bitmap of 512 MiB](bugs.md). No fuzzer covers the TLS stream, the status pages or etcd's replies.
