# Security: a guard in front of the node

docs/operating/security.md says what it is. This is why. The options were weighed by reasoning, not built.

## The choices

**Where to check.** In the roles, every handler would need a caller, and so would the simulator. A guard
between the listener and the node has every rule in one `switch`, and an open cluster does not pass
through it. The price: the simulator's campaign never runs it; `tests/io/access` tries every kind of request
by reflection instead.

**Tokens.** A table in etcd would allow revoking one token, but would put etcd on the path of a resume.
Signed tokens do not. HMAC, not public keys: a node can do anything already, so its being able to issue
tokens loses little. A token goes once on each connection, so a request pays only a clock and a prefix.

**Slots.** The first idea was that an extent's random id is a secret. It comes from a Mersenne Twister
whose outputs a tenant can collect, so it is not. The guard looks up the slot's session. Two ways round
that turned up on reading repair: it serves fragments of slots that the node does not hold, and it copies
whatever a manifest names. Hence the guard's own NO_SLOT, and the vouchers.

**Each node allows an even share of a quota.** At first a quota was for each node, for fear that a share
would starve a small tenant, whose sessions live on 14 nodes. But then 64 MiB meant 250 GiB on 4,000 nodes,
and the fear was mostly wrong: a session that finds its nodes full already moves to others. On 16 nodes, one
session used 73% or 97% of its quota before it was told *full* (seven runs of the test in
tests/cli/test_security.py). A node that keeps each tenant's total would have been exact for small tenants
too, at the price of reports from every node, and of a bound that lapses when that node dies.

**An ended token** reaches a client as DENIED from each slot. Such a slot counts as failed, so the owner
rolls; if the gateways say the same three times, the handle ends as *denied*. One node with old keys is thus
left behind like any bad node, and there is no new path through the protocol.

**No `sendfile` under TLS**, even were it in the kernel: a cell reused meanwhile could be another tenant's.

## A tenant with a good token

At first a quota bounded only bytes. The attacks are in `tests/io/access/tenant_test.cc`, on 16 simulated nodes behind
real guards; "before" is the same test on the code of 24634cb.

| attack | before | after |
|---|---|---|
| a mark that claims four million blocks | 300 MiB of the steward's heap | under 4 MiB |
| 200 empty sessions, with a limit of 80 slots | 182 slots on a node | 80 |
| 320 extents, prepared and never published | 321 slots | 160 |
| ten closed marks that claim a record, each rolled by the steward | 11 extents | 2 |
| a closed mark at the highest ballot, for 20 minutes | 32 slots, one for each try | at most 10, and the pause doubles |

**A false length.** A slot cannot refuse such a mark: it need not hold the records that a true one names. So the
table and the steward's notes became sparse, in pages of 16, and cost what exists.

**Slots have their own limit.** Charging them with the bytes looked simpler, but then a full share, or one that repair
had overfilled, would stop rolls. A gateway cannot judge by its own store, since the tenant chooses the gateway and the
nodes to avoid. So the limit travels with the request, and each holder counts. It goes with the gateway's pings too:
a round that some nodes refuse leaves slots on the others for ten minutes. A count of the tenant's keys in etcd would
have missed unpublished extents. The price of 16 KiB is a guess at what leaves room for small sessions and spares etcd.

**Counting slots bounds etcd only if every manifest has its slots.** Reading the collector showed four ways to keep
a manifest and lose them: another session id, other holders, a voucher used again after a deletion, and a Create
after the slots were freed. The voucher now covers the first three. For the last, the gateway peeks at the slots
before a Create, which costs a tenant with a quota one round trip. A slot freed between the two is missed; to gain by
that, a tenant would have to hit the moment on most of the nodes at once.

**Marks are capped, and no longer refused.** A mark over 1 KiB used to be refused beyond the quota, and the test
showed that this stopped a resume. A cap that holds for everybody cannot: a resumer only writes back what some slot
took. The price is that an owner which cannot roll stops writing at 256 runs, eight times where it first tries to.

**The steward** finishes a roll that the tenant has no slots for, which keeps resumes working and is also the way
round the limit. The two quick ways are closed. docs/operating/security.md lists the slower ones that are left.

## What TLS costs the storm

`tools/lab run workloads/storm.toml --quick --set duration=32s --seed N`, with and without `--tls` (an
administrator's token, and no TLS to etcd), alternately, at 8497e1f. Other work ran beside it at a lower priority.

| seed | | resume p99 over wire | p50 | median time to fence | others' worst 5 s | cores, MiB for a node | the lab's lag, p99 |
|---|---|---|---|---|---|---|---|
| 697509 | plain | 1.01 | 1.42 | 22 ms | 3.0 | 0.093, 35 | 3.6 ms |
| | TLS | 1.46 | 2.12 | 354 ms | 5.5 | 0.127, 46 | 4.6 ms |
| 207150 | plain | 1.22 | 1.34 | 27 ms | 3.6 | 0.099, 39 | 1.8 ms |
| | TLS | 1.56 | 2.34 | 471 ms | 8.7 | 0.119, 44 | 8.4 ms |

So TLS adds 0.7 to 0.85 s to the slowest resume, and the storm misses its bounds with it. About half of that is spent
before the first byte is asked for. The handshakes of 54 cold clients and 42 nodes all share 32 cores here, which
real machines would not; [a later profile](handshakes.md) found the cause, and most of the cost is gone. A read on warm connections is under 1 ms slower.
An earlier comparison on a swamped machine had shown only 20% at the median.

All three runs with TLS, and neither without, had the checker report blocks *lost within the tolerance*
(16, 9 and 22). The third run's records were kept. Each of its 22 blocks had been written to a spare slot,
and three of its ten holders had failed, so *lost* was right. Once the paused holder was back, repair
filled a lower slot, and `_own_slots` in lab/check/losses.py counted that one in place of a failed one.
The checker now judges a block by the holders that it had. Why TLS brought it out is a guess:
handshakes make the first writes late, and so hedged.

## Twice the capacity

`tools/lab run workloads/overload.toml --seed 1 --quick`: 16 hosts with 50 Mbit/s each, for 60 s. The
peaks are from 64 sessions at the rate `max`.

| | peak, MB/s | offered | done | failed calls |
|---|---|---|---|---|
| writes, beside reads | 40.2 | 64 | 40.0 | 5,377 of both kinds |
| reads, beside writes | 11.6 | 96 | 6.5 | |
| both | 51.8 | 160 | 46.5 (90%) | |
| reads alone (`append_rate` 0, `read_rate` 12MB/s) | 40.5, short of CPU; the links carry 100 | 192 | **31.7** | 9,155 of 11,018 |
| reads alone, shedding | the links carry 100 | 192 | **89.8** | 3,912 of 11,023 |

No answer was wrong and no node died, but at first reads alone collapsed. A client serves its oldest read
first, so once the queue was as long as the deadline, each read started just in time to be cut off. Now a read
whose turn has not come after three quarters of its deadline is refused; that is the last row.

Those peaks were too low, as the machine had been short of CPU. Measured again on a quiet one, writes missed.
`--sim` showed the same, so the cure was found there. Writes alone are `--set group.greedy.read_rate=` with
`append_rate=10MB/s`; their peak ran for 25 s, and the mixed one for 30 s.

| MB/s | peak | offered | done before | done after |
|---|---|---|---|---|
| writes alone | 66.4 | 160 | 43.9 (66%) | **63.0 (95%)** |
| both | 72.7 | 160 | 52.3 (72%) | **85.0**, of which 65.7 reads |
| writes alone, simulated | 65.9 | 160 | 47.0 (71%) | 61.4 (93%) |
| both, simulated | 72.8 | 160 | 54.3 (75%) | 65.3 (90%) |

Each is one run. The mixed load does more than its "peak" because reads take a larger part, and carry no parity.

The guess was work lost at deadlines. It was hedges: 59,191 in a minute, against 1,710 at the peak. A fragment
that counts as late leaves the window although it is still on the link, so with 16 blocks in the pipeline each
hedge made room for the next. Hedges against a slot that is slow but answers now come out of the same budget as
a read's. In `--sim`, storm, power and flap-network give the same resume and append times as before (two seeds each), and
storm-late hedges 40% less for the same resumes.

## The fuzzers: ten million inputs each

At first `requests` and `replies` started a simulated cluster for each input, and ran at 20 to 27 inputs a
second. Random bytes never hit an id that exists, so both still alter fields of real traffic. But now a new
client gets its replies from a tape of what real nodes said, and one cluster takes 500 requests, through real
guards, from callers of five ranks. The price: a request's crash may need the inputs before it, which are kept.
The largest cost was a surprise: libFuzzer's own entropic schedule took three quarters of the time.

Under ASan and UBSan, with the flags of `tests/fuzz/run`, on a busy machine. `make fuzz RUNS=10000000` does the
like. Each count is a sum over processes with different seeds and one corpus.

| | inputs | processes | inputs a second, each | edges reached: 3,000 old inputs, 2 million new |
|---|---|---|---|---|
| frames | 10,000,000 | 1 | 52,600 | |
| tokens | 10,620,540 | 2, the second with `-max_len=96` | 12,700 and 24,600 | |
| http | 10,000,000 | 8 | 44,000 | |
| manifests | 10,000,000 | 1 | 6,900 | |
| arena | 10,068,127 | 2 | 3,000 and 3,600 | |
| requests | 10,005,176 | 6 | 750 to 1,100 | 5,684, 7,584 in src/ |
| replies | 10,010,646 | 5 | 650 to 1,000 | 2,340, 2,889 in the client's core |

These runs found no fault in the system; a short one before them found [a bitmap of 512 MiB](bugs.md). One process of
`requests` failed as it exited, because the fuzzer's last cluster outlived the logger; the fuzzer is mended.
Three others, with 97% of its inputs, were stopped when the sum was reached, and so made no check for leaks.
The runs came before the hedge budget for writes, the limits on slots and marks, and the later work on windows. No fuzzer covers the TLS stream,
the status pages behind the HTTP parser, or etcd's replies.
