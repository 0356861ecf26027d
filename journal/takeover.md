# Taking over in three round trips

## The problem

A cold client needed 20 to 64 ms over loopback to take over a session of 8 GiB, 31 ms in the median, before it asked for
a byte (`bench/resume/run.py`). The critical blocks of a storm at 25 Gbit/s need only 200 ms. By reading, there were four
causes:

- Every slot sent every header, so the client parsed 10 to 12 copies of each. Pages of 512 headers followed one another,
  which made eight round trips for a full extent.
- The first Promise had the lowest ballot, so every resume of an extent but the first was refused once.
- A dead seed cost a fixed 10 ms, even one that refused the connection.
- A session that is resumed for every turn paid for all its headers each time: 6,000 turns took five minutes.

## The headers

| | round trips until the first Get | headers parsed | |
|---|--:|--:|---|
| All headers from all slots (0.1.0) | 3 to 9, and 1 for the refusal | 10 to 12 for each record | 31 ms, measured |
| All headers from two slots that are chosen in advance | 3, or a timeout | 2 | Reasoned. In a storm both may be dead, and a slot lacks the records that were hedged past it |
| **Outlines from all slots, then each header from the first that has it** | 3 | 1 | 8.3 to 10.3 ms, measured on a busy machine |

The outlines travel beside the Promise and the headers beside the Accept, so the second step is free. Nobody waits for a
dead node, since only a slot that has answered is asked. A slot with at most eight records sends them at once, which
keeps a read-only handle's refresh at one round trip. `Resume.*` in `tests/scenarios` counts the round trips for 1 to
30,000 blocks, and with four slots silent.

## The ballot

| | |
|---|---|
| Let each slot raise the ballot to one above its own | Reasoned. A late copy of such a Promise would depose a later owner, and the acceptor's rule would change |
| Have the gateway peek at the mark | Reasoned. It moves the round trip, and does not save it |
| **Start from the wall clock** | No rule changes. A clock that is behind the last resumer's by more than the time between them costs the one refusal that every resume used to pay |

## The seed

Asking three gateways at once would triple etcd's reads in a storm. The client therefore pings three others, and the
first answer gives it a round trip to measure the silence by. A gateway's own wait for a dead member of etcd already
went by measured reads, and is unchanged.

## A resume for every turn

A process keeps the logs of the handles that it has closed, up to 65,536 records. It uses one again only if the manifest
has the same extents, which rules out a `recover` in between, so each roll costs one full listing. Over 3,000 turns, a
resume and an append take 5.3 ms (`bench/small/run.py`, on a busy machine).
