# The etcd client: hedge what is cheap, and scout for the rest

**Cheap reads are hedged. Whatever needs the leader is sent once, while scouts look for a reason to send it again.** With gRPC and rolls spread over time,
seven real members carry 4,000 nodes through a power event. `shardkeep-catalogbench`, which measured that, is in commit c66b8df.
When etcd is [slower than that](#a-slow-etcd), the nodes slow down with it.

A frozen member returns no error, so only time can tell it from a busy one, and the two call for opposite cures. A fixed timer for
resending would have to be both shorter than 100 ms, to follow an election, and longer than a busy etcd's seconds. So cheap reads look
for a silent member or a new Raft term. With the leader and two others of seven just frozen, reads took 10 to 20 ms, and a swap 0.5 to 1.3 s.

## Two collapses

4,000 clients ran against seven members, three of them frozen. These are the slowest node's times, in one run each on a busy machine.

| version | sign in | swap | look up |
|---|---|---|---|
| scouts every 50 ms; hedge delay at most 0.2 s; losers' connections closed after 0.25 s | not done in 19 s | not done in 19 s | 12.1 s |
| scouts rest 24 read times; hedge delay up to 1 s; losers get 2 s | 96% done in 19 s | 2.8 s | 1.4 s |
| and pages of the member register are bounded by key, and failed reads back off | 2.5 s | 2.5 s | 0.33 s |

We had thought a serializable read too cheap to matter, but 4,000 waiting writes made enough scouts to keep etcd slow. We had also
thought that a `limit` makes a range cheap, but etcd counts the whole range.

A power event adds the rolls and swaps of 12,000 sessions, which need about 92,000 requests. Every waiting call was sent again after a
second. Now a scout that sees the revision rise knows that its call is merely queued, and nodes make fewer calls while the leader is slow.

| | requests | all done after | roll p99 | p99 of a look-up 6 s after the event |
|---|---|---|---|---|
| before, one run | 355,000 | 25.4 s | 23.8 s | 14.8 s |
| after, three runs on that machine | 139,000 to 199,000 | 13.8 to 19.9 s | 4.0 to 11.9 s | 0.4 to 4.8 s |
| after, three runs on one a third slower | 110,000 to 287,000 | 18.4 to 33.9 s | 5.4 to 22.6 s | 0.3 to 14.6 s |

That is no cure, because the first burst comes before any node has seen a slow answer. Only spreading the rolls can prevent it.

## Making each call cheaper, and making fewer

etcd spent 36% of its time in the JSON gateway, so nodes speak gRPC, framed by nghttp2, since the gRPC library brings its own threads. A
swap also starts from the value that the node has just seen, which halves a damaged session's reads. One run each, side by side:

| | CPU of the whole run | the event is over after | roll p99 | p99 of a look-up 6 s after |
|---|---|---|---|---|
| JSON, all at once | 539 s | 32.9 s | 13.5 s | 4.8 s |
| gRPC | 389 s | 25.3 s | 6.9 s | 1.3 s |
| and no second read (`--all-at-once`) | 360 s | 22.0 s | 5.5 s | 1.5 s |
| and spread over 16 s: **chosen** | 391 s | 25.0 s | 0.77 s | 0.55 s |

Three more savings were not built. Manifests of 500 bytes in place of 1,700 would take etcd from 8,100 swaps a second to 9,000. Batches of
3 and 16 reached 12,400 and 17,200, but only a funnel of elected nodes could fill them, and 2,250 are needed. Not rolling would save one
write in three, but an open extent's slots are its voters.

## A slow etcd

**While its calls are slow, a node rests between changes, for longer in a larger fleet. Nothing is sent again for being late.** All figures in
this part are simulated. With an etcd half as fast as the design assumes, 4,000 nodes that lost three racks overloaded it for good. Four loops kept it so:

1. Among 4,000 nodes, the timer that resent a call fired before the second probe, so no call ever saw progress. Each was sent three times, and
   its timeout did not count as slowness. Now the probes decide, and every timeout counts.
2. A change that took over a second went to more gateways. Each placed an extent and wrote, and the losers' slots then cost proofs.
   Now it stays for 15 s with a gateway that answers pings.
3. One call in flight for each node is still 4,000, and a queue of 12 s at an etcd ten times too slow. A limit on calls cannot go below one, but a rest can.
4. A slow read was forgotten before the node's next one, and the hedge delay was capped at 1 s. So every read and probe went to four members.

The rest replaces the share of calls in a busy cluster, the pause between background calls, and the memory of the slowest leader call.

The simulator's etcd had been kinder than a real one. It now makes linearizable reads wait for the writes before them, and refuses writes when it is
5,000 behind. It still carries out cancelled calls, which is right for writes and harsh for reads. It lacks etcd's own timeout of 7 s, which no call waits for.

These are single runs of [scale/fleet.toml](../../../workloads/scale/fleet.toml) with the costs of virtual machines and seed 1. The small fleet has 400 nodes that
were patched to pace themselves as 4,000, and a tenth of the etcd. Every run with the rest ended with no failed call and no degraded block.

| nodes | etcd slower by | writes before | writes now | last slot moved before, s | now | etcd needs | resume p99 before, ms | now |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 400 | 1 | 3,788 | 3,804 | 23 | 23 | 11 | 174 | 184 |
| 400 | 2 | 4,789 | 3,818 | 38 | 28 | 23 | 344 | 352 |
| 400 | 4 | 36,493 in 150 s | 4,090 | not in 145 | 60 | 46 | 426 | 428 |
| 400 | 10 | 22,145 in 150 s | 5,909 | not in 145 | 204 | 114 | 931 | 940 |
| 4,000 | 2 | 323,191 in 75 s | 39,087 | not in 55 | 28 | 23 | 1,281 | 1,262 |
| 4,000 | 4 | | 41,099 | | 65 | 46 | | 1,347 |

| tried on 400 nodes | result |
|---|---|
| Rests after slow writes alone, with the second and fourth loops left in | Four times slower, it collapsed as before, from reads |
| All else, but changes go to another gateway after 1 s | Four times slower: 6,466 writes for 4,297 |
| A timeout without progress does not count, so that an outage causes no rest | With reads 23 times slower, no change was ever made. Now it counts, and one read stays out to end the rest when etcd is back |
| Only writes lower the estimate | Changes that needed no write kept an old one, and a few sessions ended 15 s after the others |
| A gateway that is cut off from etcd keeps the changes that wait for a turn | Among 4,000 members, a creation that met one took 15 s. Now it refuses them, and that takes 3 s |
| 250 or 300 changes under way in place of 500, or a threshold of 100 ms | No better |

What remains: a steward gives up a change after 15 s and scans again, which is part of the waste at ten times. Creations and deletions wait
behind repair's rolls. And a stall of etcd that is too short for a timeout looks like a queue, so the nodes that were waiting rest once, for some seconds.
