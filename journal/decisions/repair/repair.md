# Stewards that look afresh, and nodes that pull

**A steward looks, takes one step and looks again, and the nodes pull what they lack.** So recovering from an
interruption is the normal path.

Repair has to survive being interrupted anywhere, by the very failures that it is for, and must cost
almost nothing at 60,000 sessions when there is nothing to do. [docs/internals/repair.md](../../../docs/internals/repair.md) says
what it does. Pacing and grace have entries of their own: [pacing](repair-pacing.md), [grace](repair-grace.md).

## A plan that is carried out, or a look before every step

| option | verdict (reasoned) |
|---|---|
| A job with stages, kept in etcd | Each stage is a write, and each needs its own recovery |
| A job with stages, kept in the steward | A successor needs the same recovery, and has nothing to start from |
| **Look, take one step, look again** | Recovery is the normal path. A repair costs three listings; for a 4.5 GB session each is about 1.3 MB |

Only two things about a move are in the manifest: who is incoming, and a random number by which the second
swap knows its own move. Without the number, the model retires a holder for a node that was named,
dropped, emptied and named again.

## Keeping up with writers

A moving window demotes a block with every append, and only the steward may trim it. Listing everything
every 2 s would be 10 MB/s for each node at the target. So a steward keeps the table while a session is
being written, and lists only what is new or just demoted. It learns of writes for free, as it is one of
the slots that get every mark.

The first trim listed all slots in one round. The model (`spec/freeing.pml`) broke that: the slot to be
trimmed must be stamped before the others are confirmed, and the manifest checked after. A read of etcd for
each trim would be 30,000 a second at the target. In the open extent, a majority that is not closed proves the
same thing, so etcd is asked only about sealed ones.

A census that races with an overwrite sees a live record without fragments. Whenever something seems short,
the steward therefore finds the mark again, and counts only what is still live.

## Receipts in place of a listing

After a single append, the steward used to peek at and list all 15 slots, and did so again 30 s later. That was 60
messages for a call that takes 25. The listing only repeated what the owner had just been told by the same slots.

| option | verdict (reasoned) |
|---|---|
| Look later, or less often | A missing twelfth fragment would wait longer |
| Go by the steward's own slot | It knows nothing of the other slots, and a third of the stewards get no fragment |
| The owner reports trouble only | A lost report looks like good news |
| **The owner vouches for plain appends, in the mark's own message** | Chosen. Whatever is lost or unusual leads to a pass, as before |

A Put no longer starts a pass, since it comes before its receipt. A record that never gets a mark is therefore noticed after
its holders' 5 s, and not after 1.5 s. It is freed 30 s later in either case. Overwrites and moving windows still get their
passes, because there is something to free.

Measured with TLS on 24 racks, once each and in turn with `c66b8df`: an append to a resting session took 175 packets in place
of 313. That includes the saving of the pings before a write.

## What a small repair costs

Simulated: a session of 16 blocks of 512 KiB loses two holders, one of them a spare, among nodes that have not met
(`tests/scenarios/flow/costs_test.cc`).

| | messages | Get | List | Peek | hints | pairs of nodes |
|---|--:|--:|--:|--:|--:|--:|
| at first | 785 | 332 | 161 | 146 | | 113 |
| Small fragments are fetched whole, a small session gets no helpers, and later passes leave the empty open extent alone | 443 | 128 | 116 | 58 | | 30 |
| The seal names the new holders, the old ones are retired as soon as every task has succeeded, and a steward does not look at the extent that it has just opened | 317 | 128 | 43 | 28 | 31 | 30 |
| **No check of a successor that has just agreed, and only a slot's nodes hear that its move has ended** | 289 | 128 | 43 | 13 | 18 | 30 |

**Measured** with TLS on 24 racks and an idle machine, in turn, for each of 300 such sessions when two racks die:

| | packets | dials | CPU, ms |
|---|--:|--:|--:|
| `c66b8df` | 1,196, 1,454, 1,269 | 10 to 14 | 60, 67, 64 |
| now | 588, 657, 647 | 4 | 31, 36, 38 |

On eight cores of a busy machine the CPU time fell only to 0.63 to 0.70 of the old, and the last row of the first table made no
difference that could be seen there.

A count by kind in a simulated fleet of 300 nodes found three more causes. The mark that closes an extent, and the first append to the next
one, each brought passes of their own. The spare slots were sent the headers that the new holder was about to get, each over a new
connection. And a roll probed three spare racks. With the third row, a damaged session's requests there fell from 509 to 384,
and its dials from 19 to 13.

A repair now takes three writes to etcd in place of four, so retirements no longer need [a later turn](fleet.md#stewards-go-first).

These were weighed and not built:

- Using the listing from before the roll for the move. A holder may have gained a fragment since, which another steward's trim counts on.
- Leaving out the last pass in place of the one before the retirement. `spec/freeing.pml` relies on a look after every change of holders.
- Leaving out the roll's probes of the surviving holders (12 messages). They set the timeout for the others on a busy machine.
- Rolling without a first look, if a holder is already known to be silent. In a large fleet, a steward rarely meets the same dead node twice.

## Who reads the block

Simulated, `tools/lab run workloads/power.toml --sim --seed 1` to `3`, with the window yielding at 2 ms:

| | seconds until the damage was rebuilt |
|---|---|
| only nodes that lack a fragment | 14, 16, 19 |
| other holders help, except with blocks that have no margin | 14, 13, 14 |
| **other holders help with all** | 12.5, 12.8, 13.5 |

Session sizes are Pareto, so without help a few nodes worked on alone for half of the time. Help costs 5%
more bytes. Handing fragments on by pushing was dropped before it was built: it would have needed a second
kind of pacing, where a pull reuses the reader's, and is the same code as a drain's copy.

That first form of help was planned for each extent by itself, in bytes, and took no notice of which nodes were
busy: repair's rate fell by half towards its end. Now the steward chooses the reader as it sends each order, and a
helper uses its own fragment. Simulated power.toml (60 s, seeds 1 to 8, the window yielding at 0.75 ms) went from
5.9 times the wire time (5.5 to 6.2) to 4.4 (4.1 to 4.8), and others' read p99 from 1.28 to 1.32 times what it was.
Real processes agree on the time: [journal/runs/scaling-runs.md](../../runs/scaling-runs.md#the-full-fleet-simulated).

## What went wrong

- **Late twelfths.** A writer left out the twelfth fragment whenever the best slot left was on probation.
  Repair then read 2 MiB to add 256 KiB, up to a minute after the failure, and its span came out at 20 times
  the wire time. The writer now does so only while a slot has really failed.
- **A lost block kept its neighbours degraded.** The dead holder stayed, rightly, but so the rebuilt
  fragments sat on an `incoming` node for good, which readers ask last. The two now change places.
- **A flapping rack does not see itself flap.** Its own nodes kept their sessions there, and only 65% of its bytes
  were drained. Others now tell a rack that returns what they hold against it.
- **A test that could not fail.** With a planted bug that freed a rebuilt fragment, the test of that race
  passed, because it waited long enough for repair to undo the harm. It now looks at once.

## New nodes

Moving each session to the racks that it would get today needs no measuring, but a new rack mostly displaces
a session's last choice, which is a spare slot with no data. So stewards go by memory: they ping their
session's holders and 32 random nodes, and move a slot if the source would still be a tenth fuller. In
`Fleet.NewNodesAndNewRacksTakeTheirShareAndThenNothingMoves` (simulated) a new rack has over 70% of the mean
within three minutes. It has not been run at the target's size.

## Leaving a full node

A holder can refuse a fragment with half of its memory free, if that lies in small holes. So a stuck session
treated such a holder as full to the brim, and moved to any node that was not. If that node could not take the
fragment either, it counted as full in its turn, and the slot moved for ever.

| option | verdict (reasoned) |
|---|---|
| Wait longer after each move | It moves for ever, more slowly |
| Remember the nodes that were tried | The move itself may change the steward, which then knows nothing |
| Add the missing bytes to what the target must have free | Two nodes with their room in holes still pass the slot back and forth |
| **Every move must make progress that cannot be undone** | Chosen |

Nodes now tell their largest free piece. A move is made if all that the slot holds and lacks fits in that piece,
which ends the shortage. Otherwise it must meet the ordinary rule of balancing, with the nodes' true fill, so the
slot only ever goes to emptier nodes; and the largest missing fragment must fit. Other writers may take the room
meanwhile, so this holds for a cluster at rest. The simulated hour that had 126 moves now has none.
