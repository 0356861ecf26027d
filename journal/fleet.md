# Simulating the whole fleet, and what broke in it

Results are in [docs/scaling.md](../docs/scaling.md). All is simulated unless it says measured.

## Making it fit

fleet.toml has 68 million blocks, 700 million fragments, and 3 million calls a second before any fault.
The [correctness simulator](simulator.md) has one thread and real bytes, so sim/fleet is a second world
around the same core.

| problem | answer |
|---|---|
| 170 TiB of fragments | buffers are sizes, and a checksum is a length: linked in place of `coding/` and the pool |
| the index alone would be 28 GB | a store of its own, which works preloaded records out when asked. Its header hides the real one, so the store's users are compiled twice |
| some 60 nodes cache each manifest: 60 GB | they share one copy (`catalog/share.h`) |
| hours of CPU | racks in shards, which run side by side for one network latency at a time. A seed gives the same result on any number of threads |
| 8 million calls in the report | a sample of the reads and appends |

The threads mostly wait: a steward's visit is one event of milliseconds, and holds up its window. The
latency was therefore raised from 100 to 250 µs, which took a calm second from 6.2 s to 4.6. It
makes every read 0.3 ms longer, and so flatters ratios of read latencies. On a busy machine more threads
gain next to nothing.

A message costs 2.5 µs at each end and a payload byte 0.31 ns, from the measured [transport](transport.md)
(the sender's share was assumed equal). Checksums at 0.03 ns a byte are from ISA-L's 35 GB/s; coding,
parsing and dialling are estimates. etcd's 600 µs a write and about 300 µs a read are from the measured
[4,000 clients](etcd-client.md) on a busy machine, and err on the slow side: a quiet machine later
took 3,000 to 4,000 writes a second. Its queues never drop work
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
