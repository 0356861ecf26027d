# The audit of 0.3.0

**No acknowledged write was lost, and no call returned a wrong byte.** The checker raised 77 flags, which are below. Two findings
are not settled: verdicts that did not come on a starved machine, and two clients that died without a trace.

A model that wrote none of the product ran all this on `7f13f3ad`, with real processes on 14 shared cores. The machine's load reached 350,
so latency was not judged, and the scene `bystanders` was left out. Three of the runs used the owner's recorder and checker, which are not in
this repository, adapted to the new errors. Unlike the original, they allow *lost for now* to a client that is cut off, and a truncation that says
that it is unprotected, except where calls must be timely.

| Run | Seed | Calls | Faults | Flags |
|---|---|--:|--:|--:|
| The owner's scenes with earlier additions, 30 in all | 503298 | 466,631 | 1,094 | 67 |
| Eight scenes that also check versions, replacements, refused writes, revivals and `ChunkStore` | 153069 | 83,260 | 244 | 1 |
| Half an hour with TLS and disks | 647499 | 241,344 | 363 | 9 |
| 19 scenes of `tools/audit`, which held 33 of its 34 promises and did not test latency | one for each | 141,479 | | 0 |

The half hour had two tenants, sessions drawn by Zipf's law, 28,723 restores with `have`, and 3,263 replacements that succeeded. Its faults
included 20 power cuts of the site that dropped unflushed pages, 48 blank or old disks, kills, pauses and partitions. Nothing was called *lost*.

The three promises that the previous audit found broken held: no *lost for now* on a flooded link, a quota named as the cause, and a stream
beside its owner's truncation.

## The flags

No check was loosened to remove one.

| Flags | What was seen | Cause |
|--:|---|---|
| 53 | With 3 of 24 racks gone and 9 frozen, one client's calls ended *unavailable* after 30 s, with no verdict | **Probably the machine, but not proven.** The load was 290 to 350, and the four other clients did not run for 50% to 66% of those 80 s. They did get verdicts. The same round was then played 12 times, at a load that fell from 195 to 75, and no call timed out. Nor did one in 10 rounds on code from before H506's fix |
| 6 | A stream ended *unavailable* with three or more racks out | The owner had changed that very block meanwhile. The guarantees allow that, and the checker does not |
| 7 | A truncation returned as unprotected | Each overlapped a rival's resume or deletion, which the guarantees also allow |
| 4 | `set_ttl` ended *in doubt*, with a message that the session had expired | The product: it calls every failure after its proposal *in doubt*. The time had run out, so the answer is true, but *fenced* would say more |
| 7 | Writes of one pipeline succeeded behind a truncation that had "failed" | The checker. The client was killed while the truncation waited for its parity. It had taken effect: it cut 38 blocks to 25, and the next append got the index 25 |

## In the trials before it

- **Two clients died, and the cause is unknown.** On `e9a0f144`, in two separate clusters, they went within 4 s of each other, with no
  traceback and no failed assertion. Both had just been stopped by the audit, and wrote nothing afterwards. That suggests a signal from
  outside, but the audit kept no exit code, and the kernel's log had been overwritten. It now records the code and a traceback. None died
  in the runs above, nor in four more rounds of each of the two scenes. Those of `tools/audit` paused a client 347 times.
  A later try on a machine with a load of about 80 paused six Python clients 2,304 times, for 5 ms to 8 s, often together with up to five nodes. They wrote, fenced each other, restored and cancelled
  reads from threads and an event loop. None died. That try did not look for the calls without a verdict.
- A truncation with no rival returned as unprotected after 1.2 s, just after two racks had died. By the code, its steward refuses as soon as repair
  has a setback. The guarantees had said that it waits for 10 s. The page was changed, and the code was not.
- The control: on drives that ignore most flushes, both checkers reported missing writes. The owner's also caught 19 of 19 doctored records.
- A node that refused its `node-id` after a power cut was the harness's mistake, which had copied that file back without a flush.
