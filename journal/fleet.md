# Simulating the whole fleet, and what broke in it

Results are on [the page on scaling](../docs/operating/scaling.md), and earlier ones in [scaling-runs](scaling-runs.md). All is simulated unless it says measured.

## Making it fit

fleet.toml has 68 million blocks, 700 million fragments, and 3 million calls a second before any fault.
The [correctness simulator](simulator.md) has one thread and real bytes, so lab/fleet is a second world
around the same core.

| problem | answer |
|---|---|
| 170 TiB of fragments | buffers are sizes, and a checksum is a length: linked in place of `coding/` and the pool |
| the index alone would be 28 GB | a store of its own, which works preloaded records out when asked. It implements `Storage`, as the real one does. (At first its header hid the real one by include order, so the store's users were compiled twice) |
| some 60 nodes cache each manifest: 60 GB | they share one copy (`core/catalog/share.h`) |
| hours of CPU | racks in shards, which run side by side for one network latency at a time. A seed gives the same result on any number of threads |
| 8 million calls in the report | a sample of the reads and appends |

The threads mostly wait: a steward's visit is one event of milliseconds, and holds up its window. The
latency was therefore raised from 100 to 250 µs, which took a calm second from 6.2 s to 4.6. It
makes every read 0.3 ms longer, and so flatters ratios of read latencies. On a busy machine more threads
gain next to nothing.

A message costs 2.5 µs at each end and a payload byte 0.31 ns, from the measured [transport](transport.md)
(the sender's share was assumed equal). Checksums at 0.03 ns a byte are from ISA-L's 35 GB/s; coding,
parsing and dialling are estimates. etcd's 200 µs a look-up are from the measured [4,000 clients](etcd-client.md) over
gRPC. Those also took 190 µs a write, and the model takes 300, for slack. For the JSON gateway, and so up to the first
run of the second round below, it was 300 and 600. Its queues never drop work
that a client has given up on, which is harsh too.

## What the profiles found in the system

- **GCC 12's `std::ranges::copy` moves constant bytes one by one.** Measured: 109 µs for 256 KiB, against 8.
  Every rebuilt fragment paid it.
- A table took 160 bytes a block, at the owner and again at the steward. It now takes 64.
- A process walked all its peers four times a second, and kept up to 64 finished calls for each.
- A visit searched a sorted list about a hundred times for each block.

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

The second cure was checked only with small sessions:

    tools/lab run workloads/fleet.toml --sim --seed 1 --set duration=50s --set group.G.size=16MiB \
      --set group.G.read_rate=0.3MB/s --set group.G.append_rate=0.05MB/s     # for G = storm and working

It trades repair time for calm: a session that has lost one slot now waits up to 32 s. The last repair
came at 51 s, 10 s after the rest, and why was not looked into. The end of a grace is not spread at all.
The collapse takes thousands of nodes to show, so the tests are of the cures: `Crowd.*`, whose twenty nodes
have 4,000 members in their list, `AColdClientLeavesItsLookUpWithOneGatewayThatWaitsForABusyEtcd` and
`ANodeOfALargeFleetWaitsOutACrowdBeforeItHedgesARead`.

## A false alarm

The audit reported 1,576 blocks lost within tolerance. It looked for a slot's failed node in `holder`,
and repair had meanwhile begun to move it to `incoming` when it reverses a slot.

## The second round: it was not only etcd

Resumes were at 1.83 times the wire time, and etcd had the blame. But 400 nodes, with a tenth of the look-ups, gave 1.72.

**Every delay had been chosen at 500 Mbit/s.** At 25 Gbit/s the largest window is 2.7 ms long, so bulk never
met the 5 ms at which it yields, and took its full share from critical blocks. A hedge waited for ten times a whole read.
A storm on 120 nodes, seed 1, with fleet.toml's links and resumes:

| | slowest 5% of resumes, over wire | others' worst 5 s |
|---|---|---|
| delays as they were | 2.15 | 11.2 |
| divided by the peak rate over 250 MB/s, at most by 10 | 1.34 | 4.0 |
| **divided by the rate of the last 8 MiB over 1 Gbit/s, at most by 12** | 1.27 | 3.6 |
| the same, at most by 16 | 1.27 | 3.1 |

The peak rate was dropped because a process that has stood still reads its sockets at any speed, and would take a slow link
for a fast one (reasoned). In every row a reader also pings a late holder's rack: a session has another node of it in each extent,
and was finding them dead one read at a time. On real loopback the first form of this cost a third of a stream's rate (measured),
as the shorter delays took a busy thread for a queue; they now allow for the thread's own delay.

**Then the full fleet**, once for 22 s and once for its 60, before the run in the docs:

| found | cure |
|---|---|
| 11,000 reads a second at etcd as the 60 dead were noticed, and every node asked again and again whether they had stopped cleanly. Then the rolls came all at once, and others' worst 5 s were at 296 ms | A node gathers such news for longer in a larger fleet |
| Owner and steward had the same turn, and raced to roll: 3,500 lost swaps. A read that finds its extent rolled takes 5 ms for 1.3 | The owner has a head start |
| A dead steward's heir did not wait for its turn | It does. The first cure made *every* heir wait, and since a roll nearly always changes the steward, repair took two turns: 47 s |
| Repair moved in small pieces, at a message each | Whole fragments on fast links, two at a time |
| The collector went through all of a node's sessions every 5 s, which took 4 ms (measured in the simulator's process) | 32 at a time. It had also held up all of the simulator's threads |
| A steward listed, and a writer announced to, a hundred nodes in one go | A few each millisecond. Reasoned from the model's costs, and not tried by itself |

The turn is 28 s, not the 16 that etcd could take. By the accident above, the second run showed what reads make of repair at
620 GB/s: a p99 of 2.4 to 3.0 ms against 2.3. One turn of 16 s would have doubled that rate, for time that the bound does not ask for.

The full run at 5eb7fe5 ended with a trickle of repair, at 55 s. The first guess was balancing, set off by the cold start; but that
waits five minutes at this size, and a calm fleet made no such visit. The cause was the paused node.
It returns at 20 s, that is noticed some 2 s later, and any change in a holder gave a session a new turn, of up to 32 s.
A return costs etcd one write where a failure costs three, so it now waits a third of a turn. On 4,000 nodes with 60,000
lighter sessions (`--set group.G.size=`, 0.2 MB/s of reads and 0.1 of appends), repair then ended at:

| | 16 MiB, seed 1 | 16 MiB, seed 2 | 600 MiB, seed 1 |
|---|---|---|---|
| a whole turn | 52.2 s | 46.5 s | 52.5 s |
| **a third** | 38.2 s | 38.5 s | 39.0 s |

The full fleet.toml then ended its repair at 41.5 s. A turn that grows with the number of nodes that changed was not built: news of sixty nodes comes a few at a time, and the
early ones would all get short turns.

Not built: copies of the manifests on nodes chosen by the session's name, which would take etcd's queue out of a resume.

## Turns by the size of the damage

The turn of 7 ms for each member, plus 1 ms of head start, was the same for one node as for sixty. A steward now estimates the damage:
the nodes that have failed or returned, times the open extents that it is in itself, times 1.35 ms. It adds each batch of news to a
backlog, which answers the objection above: early news gets short turns, but only as many sessions as etcd can take in that time. The special
rule for returns is gone. An owner cannot know the damage, so it still goes by the fleet, with the same time for a session: 16 s at the target.

Simulated with 4,000 nodes and 60,000 light sessions (16 MiB, 0.2 MB/s of reads and 0.1 of appends), seed 1, one run each:

| | repair ended, s | others' read p99 during it, ms | in the worst 5 s |
|---|--:|--:|--:|
| by the fleet | 38.0 | 9.1 | 10.4 |
| by the damage, counted from when the news had been collected | 27.5 | 9.1 | 10.4 |
| **by the damage, counted from when the failure was heard of** | 25.5 | 9.4 | 10.7 |

**That misses the 25 s that fleet.toml asks for**, and its large sessions were not simulated; they took 3 s more before. Since
[the new roll](rolls.md) a damaged session costs four writes, 50,000 in all, which are 15 s of the model's leader. It is now busy
for about 85% of the turn, so a shorter one would only make creates and rolls queue. The next step is to have fewer writes, by naming the
incoming holders in the swap that seals. That was not built: most seals are an owner's, and go through a gateway that knows nothing of repair's plan.

## Stewards go first, and retire last

Three things still depended on the size of the fleet, or on nothing. All figures are simulated, with seed 1.

| problem | answer |
|---|---|
| A steward left each roll to the session's owner, whose turn is up to 18 s among 4,000 nodes even if one node has failed | It rolls at its own turn |
| A quarter of the turn went to the write that retires the old holders. That adds no redundancy, since readers already use the new ones | Turns allow for three writes, and the fourth comes after all of them |
| News of a return was collected for up to 2.5 s, like that of a failure, although it causes no question to etcd | It is collected for 0.1 s |

**A false wait.** Among 400 nodes, 5% of repair's bytes moved only after the frozen node had woken. Those sessions had lost a holder for good, and
had the frozen node in a *spare* slot. Repair assumed that a node in its grace has whatever is missing, so their blocks would have stayed short
for 45 s or more. It now assumes that only of the slots that a block normally uses. The price is one needless rebuild if a hedged write did go to that spare slot.

**Owners and stewards then raced.** Their turns were in the same order and nearly at the same times. The table has 60,000 sessions of 256 KiB that
append as often as fleet.toml's do, on 1,000 nodes with the delays of 4,000, so that etcd gets the full load.

| | etcd's leader takes 300 µs for a write | 450 µs |
|---|---|---|
| Owners' turns begin at once | repair ends after 21.2 s | 32.0 s, with 16,400 lost swaps |
| **Owners' turns begin 4 s later** | | 28.8 s, with 7,500 lost swaps |
| Owners' turns begin later, and all turns allow 450 µs for a write | 23.8 s | |

The last row would have left large sessions no time within 25 s. A first attempt at this experiment used 600 nodes with an etcd that was slower in proportion,
and repair took over 40 s. That probably overstates the danger, because the limit on background calls did not shrink with it. It does show that an etcd far
slower than the turns assume makes gateways place extents twice. Turns that adapt to etcd's speed were not built: a steward has only three damaged sessions to learn from.

## The queue of a stream

With [the new law for the window](window-law.md), a stream kept 1 ms of its own traffic waiting in the network. A working session's read finds its connections idle, so
slow start makes it five round trips, and in a storm each of them crosses two to four such queues. These runs had 600 or 1,000 nodes in 200 racks.

| | others' read p99 in the worst 5 s, over before | resume p99 over wire |
|---|--:|--:|
| 1 ms | 4.3 | 1.09 |
| 1 ms, and no slow start after an idle time | 4.0 | 1.09 |
| 0.5 ms | 3.1 | 1.15, with a slower etcd |
| 0.25 ms | 1.9 | 1.10 |
| **at most 512 KiB** | 2.5 | 1.07 |

On real processes that limit alone took storm-fast's full state from 1.32 to 1.62 times the wire time (measured, two seeds). So it went in together with
the allowance for a reader whose own thread is late.

## What a run costs

A message takes 1.3 µs among 20 nodes, 4 µs among 200 on one thread, and 7 to 12 µs in larger fleets on several. So most of the time goes into waiting for memory, and no
function has over 4% of the profile. mimalloc, tcmalloc and larger caches for jemalloc changed nothing. Headers now lie within their messages and are parsed on the
stack, and packets read less of the other host. We did not measure those changes by themselves, and the model grew at the same time. A run is no cheaper than it was: about 11,500 s of processor time for 890 million
messages, waiting threads included.

Cancelled timers stayed in the queues until they were due, and repair sets deadlines of minutes. A full run passed 43 GB after 18 simulated seconds, and was stopped. They are now dropped.
