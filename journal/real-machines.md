# Real machines: no coordinator, and what 200 of them showed

The results are in [docs/scaling.md](../docs/scaling.md). This is how they came about.

## How a run is made

A program that tells hundreds of machines what to do would be a second distributed system to debug,
and would share the faults that it inflicts. So each machine derives the whole plan from a seed and
goes by its clock. The price: repair cannot be awaited, only given a fixed time, and the fault log is
the planned one. Two early runs had their power cut 12 s late and nothing said so; the last sample of
each failed machine shows it, and is worth a look after every run.

The storm's sessions are of one size here. With Pareto sizes, the p99 of 20 resumes and that of 120
belong to different sessions, and their ratio would measure the draw.

Bare TCP first ran with the system's default options and let bulk bytes overtake critical ones. It now
has the store's options and order, so that it is a fair yardstick.

## The first version: look-ups buried etcd at 200 machines

Commit "Tell a header that repair copied from a fragment that was freed"; milliseconds.

| machines | seed | resume p50 | resume p99 | bare TCP p99 | slowest take-over | all read p99 | bare TCP p99 |
|---|---|---|---|---|---|---|---|
| 25 | 1 | 312 | **839** | 669 | 84 | 3,237 | 1,424 |
| 25 | 2 | 406 | **1,041** | 656 | 50 | 4,085 | 1,555 |
| 100 | 2 | 311 | **1,173** | 1,747 | 131 | 2,921 | 2,384 |
| 200 | 1 | 482 | **2,398** | 997 | 2,104 | 4,377 | 2,070 |
| 200 | 2 | 368 | **855** | 496 | 192 | 3,739 | 1,893 |

In the first run at 200, 32 of 126 resumes took 1.6 to 2.1 s to take their session over, and moved
their bytes as fast as the rest. Their counters after one second told why: 24 gateways dialled, all
answering pings, and two to five manifests received and thrown away. A client asked three more gateways
every 100 ms and kept only the latest eight; each gateway asked all seven members within some 20 ms;
and etcd, on one core that it shared with a resume, answered each question just after it had been
given up. It also lost its leader twice. 126 look-ups were enough. Neither one machine nor the etcd
benchmark had shown it, since there etcd has many cores and the benchmark has no clients.

The simulated fleet ran into the same collapse, and the cure is the one made there: a client asks one
gateway first, and does not add more while that one answers pings. The other run at 200 had not
collapsed, so three good runs afterwards are evidence and no proof.

## Two false alarms from the checker

Both were bulk blocks that a hedged write had put on three nodes which then failed, so *lost* was
right. The first look of each run showed their holders.

- Repair copies headers to slots that never had the fragment, and the checker took those for former
  holders: 49 and 53 "violations" in two runs on 25 machines. A listing now tells them apart.
- A paused holder came back and repair added a fragment, which the nearest look then counted: 2 in one
  run. A look after such a return no longer adds holders.

## What limits a resume now

Moving the bytes, on one core that also runs the network's tunnel, a node, and the generator that checks
every byte. The take-over is a tenth of the time or less, and bare TCP has as long a tail. The median is
about twice bare TCP's, and reading flat out gives less than half of its rate. No profile was taken there.

A storm still hedges some 80 times for each resume, at the cost of 1.5% more bytes. In one preload on
25 healthy machines, a few hedged writes made an owner roll to an extent with k = 6. Both were left.

## What did not work: 4,000 sessions on one machine

`workloads/scale/many-racks.toml` creates 4,000 sessions at one instant from 400 processes. In four
tries (two on 32 cores at a load average of 70 to 125, two on 8 cores with nothing else) some create
passed its 30 s, and the run ended before its timed part. etcd, which has a 500 ms election timeout in
the lab, lost its leader each time that we looked. One guess was that calls timed out in a node's own
queue; giving nodes of a small fleet more turns changed the error's text and not the outcome. What is
left to try: a bound on creates in flight in the client, and on gateways asked while all are slow.
