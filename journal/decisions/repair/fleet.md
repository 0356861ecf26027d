# Pacing a whole fleet

**Whatever thousands of nodes would ask of etcd at one instant is spread over turns, whose length follows the size of the damage.** Stewards go before
owners, and a client asks one gateway. Without that, etcd collapsed twice in [the simulated fleet](../testing/fleet-simulator.md). All figures are simulated unless
they say measured, and [the page on scaling](../../../docs/operating/scaling.md) has the results.

## etcd collapsed, twice

1. **Look-ups.** A cold client asked three gateways, and three more every 100 ms; each gateway, remembering
   a quick etcd, soon asked all seven members. The 4,000 resumes sent 39,000 reads a second, answers came
   after their deadlines, and the retries kept it so: not one write in the 28 s that were run. Now a client
   asks one gateway unless that misses its ping, and a node waits 50 µs for each member of the fleet
   before it hedges. The price is 200 ms for a look-up that goes to a dead member first.
2. **Swaps.** Three racks touch 12,000 sessions, and each needs a roll and two swaps. Spread over 16 s
   they were more than the leader takes. Late writes were sent again, 6,000 a second in all, and owners
   sat with a closed extent: others' read p99 was 6 s. Over 32 s, etcd keeps up at about 1,000 writes a
   second. Sessions that have lost two slots of an extent do not wait for their turn.

## It was not only etcd

Resumes were at 1.83 times the wire time, and etcd had the blame. But 400 nodes, with a tenth of the look-ups, gave 1.72. Every delay of [0.1.0's
windows](../flow/flow-control.md) had been chosen at 500 Mbit/s, so at 25 Gbit/s bulk never yielded. A storm on 120 nodes:

| | slowest 5% of resumes, over wire | others' worst 5 s |
|---|---|---|
| delays as they were | 2.15 | 11.2 |
| divided by the peak rate over 250 MB/s, at most by 10 | 1.34 | 4.0 |
| **divided by the rate of the last 8 MiB over 1 Gbit/s, at most by 12** | 1.27 | 3.6 |
| the same, at most by 16 | 1.27 | 3.1 |

The peak rate lost because a process that has stood still would take a slow link for a fast one (reasoned). The full fleet then showed more:

| found | cure |
|---|---|
| 11,000 reads a second at etcd as the 60 dead were noticed, and every node asked again and again whether they had stopped cleanly. Then the rolls came all at once, and others' worst 5 s were at 296 ms | A node gathers such news for longer in a larger fleet |
| Owner and steward had the same turn, and raced to roll: 3,500 lost swaps. A read that finds its extent rolled takes 5 ms for 1.3 | The owner has a head start |
| A dead steward's heir did not wait for its turn | It does. The first cure made *every* heir wait, and since a roll nearly always changes the steward, repair took two turns: 47 s |
| Repair moved in small pieces, at a message each | Whole fragments on fast links, two at a time |
| The collector went through all of a node's sessions every 5 s, which took 4 ms (measured in the simulator's process) | 32 at a time. It had also held up all of the simulator's threads |
| A steward listed, and a writer announced to, a hundred nodes in one go | A few each millisecond. Reasoned from the model's costs, and not tried by itself |

At 5eb7fe5 a paused node's return gave a session a whole new turn, and repair ended after 46.5 to 52.5 s. With a third of a turn it ended
after 38.2 to 39.0. Not built: copies of the manifests on nodes chosen by the session's name, which would take etcd out of a resume.

## Turns by the size of the damage

A turn was as long for one failed node as for sixty. A steward now estimates the damage as the nodes that have failed or returned, times
the open extents that it is in itself. An owner cannot know that, and still goes by the fleet. With 60,000 light sessions and seed 1:

| | repair ended, s | others' read p99 during it, ms | in the worst 5 s |
|---|--:|--:|--:|
| by the fleet | 38.0 | 9.1 | 10.4 |
| by the damage, counted from when the news had been collected | 27.5 | 9.1 | 10.4 |
| **by the damage, counted from when the failure was heard of** | 25.5 | 9.4 | 10.7 |

A damaged session costs four writes, which keep etcd's leader busy for 85% of the turn. Naming the incoming holders in the swap that
seals would save one, but most seals go through a gateway that knows nothing of repair's plan.

## Stewards go first

| problem | answer |
|---|---|
| A steward left each roll to the session's owner, whose turn is up to 18 s among 4,000 nodes even if one node has failed | It rolls at its own turn |
| A quarter of the turn went to the write that retires the old holders. That adds no redundancy, since readers already use the new ones | Turns allow for three writes, and the fourth came after all of them. [A repair now needs only three](repair.md#what-a-small-repair-costs) |
| News of a return was collected for up to 2.5 s, like that of a failure, although it causes no question to etcd | It is collected for 0.1 s |

Owners and stewards then raced, because their turns were in the same order. This is the full load on etcd, from 1,000 nodes:

| | etcd's leader takes 300 µs for a write | 450 µs |
|---|---|---|
| Owners' turns begin at once | repair ends after 21.2 s | 32.0 s, with 16,400 lost swaps |
| **Owners' turns begin 4 s later** | | 28.8 s, with 7,500 lost swaps |
| Owners' turns begin later, and all turns allow 450 µs for a write | 23.8 s | |

The last row would have left large sessions no time within 25 s. With 600 nodes and an etcd that was slower in proportion, repair took
over 40 s. Turns that adapt to etcd's speed were not built: a steward has only three damaged sessions to learn from.
