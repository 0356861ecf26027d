# The etcd client: hedge what is cheap, and scout for the rest

**Cheap reads are hedged. Whatever needs the leader is sent once, while scouts look for a reason to send it again.** With gRPC and rolls spread over time,
seven real members carry 4,000 nodes through a power event. `shardkeep-catalogbench`, which measured that, is in commit c66b8df.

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
