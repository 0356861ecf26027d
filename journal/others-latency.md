# What a failure costs other sessions

Sessions that a failure does not touch should keep their latency. In 0.1.0 they did not: in `power-fast.toml` their reads'
p99 was 3 times the usual during repair, and their appends' 5 times. We sorted the calls by the time since the fault, and
traced the messages of the slowest in the fleet simulator.

## The instant of the failure

In the simulator, nearly all slow calls began in the first 0.4 s. A read usually takes 3.2 ms there, and these took 10 to 36.

| What the traces showed | What we did |
|---|---|
| Pieces of a dead holder filled the window. Nothing overtook them, so they were hedged only after 20 ms of silence | A holder is *overdue* once a probe is late and another node has answered a later one. Its pieces are then hedged |
| The confirming round waited a fixed 4 ms before it asked the other slots | It waits for the probes' timeout |
| With 3 of 14 slots dead, a critical append had its 11 fragments at once, and waited 20 ms for a twelfth | An overdue slot is not waited for beyond the promise |
| A process met each dead node separately, in whichever session used it first | The first makes it ping all nodes in use. That needs no knowledge of racks |

| `power-fast.toml`, simulated, seeds 1 to 3 | reads' p99 during, over before | in the worst 5 s |
|---|--:|--:|
| before | 4.8, 4.3, 3.1 | 3.7, 3.9, 2.8 |
| overdue by the round trip of all calls | 3.0, 3.7, 2.8 | 2.6, 3.0, 2.4 |
| overdue by the round trip of probes alone | 2.5, 2.9, 2.2 | 2.3, 2.5, 2.0 |

The first attempt failed because pieces wait behind each other, so a resume in the same process raised the timeout to
10 ms and more. The price of the second is more hedges on slow links, where reads fetched up to 0.8% more than they needed, against 0.6%.
The calls that remain slow begin within 0.14 s of the fault, while the dead hosts' twelve sessions resume and fill the links.

## A steward's roll

An owner that met the steward's promise slept for 20 ms, and then took a ballot of its own in both extents: one traced
append took 31 ms. Now it reads the slots until the closed mark is on a majority, and the same append takes 9 ms, of which
half is sending the record again. We considered confirming reads by those same rounds, which would let them through even
while a steward is stalled. That would add a rule to the protocol to save at most 20 ms in a rare case, so we did not.

A lost block, an etcd without a majority, and restarts in turn held up no other call. `tests/scenarios/latency_test.cc` keeps it so.
