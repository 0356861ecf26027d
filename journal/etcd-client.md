# The etcd client: hedge what is cheap, and scout for the rest

**Cheap reads are hedged. Whatever needs the leader is sent once, while scouts look for a reason to send it again.** With gRPC and rolls spread over time,
seven real members carry 4,000 nodes through a power event. `shardkeep-catalogbench`, which measured that, is in commit c66b8df.

A resume waits for one look-up, and sometimes for one swap, at the moment when up to three of etcd's
seven members have died without a word. A frozen member returns no error, so only time can tell it
from a busy one, and the two call for opposite cures: ask others, or ask less.

## What it does

The interface to a member (`core/catalog/kv.h`) is one transaction and compaction. Everything else is in
`KvClient`, which does no IO, so the simulator runs it too.

- **A read of any copy** goes to the member that won the last race. After 2 ms plus three usual read
  times it goes to three more, one of which must be alive, and later to the rest.
- **Whatever needs the leader** is sent once. While it waits, cheap reads scout for a reason to send
  it again: its member is silent, or the Raft term has risen, so that what was passed to the old
  leader is lost. A fixed resend timer would have to be both shorter than 100 ms, to follow an
  election closely, and longer than a busy etcd's seconds. (Reasoned; it was not built.)
- A swap can therefore race with its own copy. Values carry the tokens of their last eight swaps.
- All keys lie under a random cluster id, which every transaction reads back. etcd's own cluster id
  is derived from its configuration, so it cannot be relied on to change when etcd is wiped.
- A node has at most 8 calls to the leader in flight, 2 of them for background work, and fewer while
  etcd is slow: see [the second collapse](#with-60000-manifests-and-a-power-event-it-collapsed-again).

## One client, seven real members

`etcd_test --gtest_filter='Seven*' --gtest_output=xml`, five runs, on a 32-core machine that was
busy with other work (load average about 70). Heartbeat 50 ms, election 500 ms, data in memory.

| | range over the runs |
|---|---|
| slowest of 20 reads, all healthy | 3.7 to 12.7 ms |
| the same, the leader and two others just frozen | 10 to 20 ms |
| the same, one member left | 12 to 17 ms |
| a swap, with the leader and two others frozen between its read and its write | 0.5 to 1.3 s |
| of which after a survivor showed the new term | 0 to 42 ms |

## 4,000 clients: the first version collapsed

A test, since replaced by the benchmark below, ran 4,000 catalogs against
seven members, three of them frozen. All sign in at one instant; 20 s later all swap 4 KiB; 20 s
later all look up. One run of each version, on the same busy machine. The time is the slowest node's.

| version | sign in | swap | look up |
|---|---|---|---|
| scouts every 50 ms; hedge delay at most 0.2 s; losers' connections closed after 0.25 s | not done in 19 s | not done in 19 s | 12.1 s |
| scouts rest 24 read times; hedge delay up to 1 s; losers get 2 s | 96% done in 19 s | 2.8 s | 1.4 s |
| and pages of the member register are bounded by key, and failed reads back off | 2.5 s | 2.5 s | 0.33 s |

The wrong guess was that a serializable read is too cheap to matter. Each scout is hedged, so 4,000
waiting writes made enough of them to keep etcd slow, which kept the writes waiting. The second was
that a `limit` makes a range cheap: etcd counts the whole range, so a page of 32 members cost a walk
over thousands. Each step changed several things at once, and their shares were not measured.

## With 60,000 manifests and a power event, it collapsed again

`shardkeep-catalogbench --processes 4` adds the rolls and swaps of 12,000 sessions, and freezes the
leader and two others as they begin. That phase needs about 92,000 requests. On a virtual machine of 8
cores for etcd and all 4,000 nodes, with the data on disk:

| | requests | all done after | roll p99 | p99 of a look-up 6 s after the event |
|---|---|---|---|---|
| before, one run | 355,000 | 25.4 s | 23.8 s | 14.8 s |
| after, three runs on that machine | 139,000 to 199,000 | 13.8 to 19.9 s | 4.0 to 11.9 s | 0.4 to 4.8 s |
| after, three runs on one a third slower | 110,000 to 287,000 | 18.4 to 33.9 s | 5.4 to 22.6 s | 0.3 to 14.6 s |

Every waiting call scouted and was sent again after a second, and was given up after three, though etcd
went on to do it. The changes, which were not measured one by one:

- A scout that sees its member's revision rise knows that the call merely stands in a queue. The call is
  not sent again, and its scouts grow rarer.
- A node believes the slowest of its recent answers, and halves that every second.
- While the leader takes over 250 ms, a node has its share of 4,000 turns, and at least one. Nodes rest
  between background calls so that about 128 have one under way. Neither needs any agreement.
- A call's deadline begins again when it gets its turn.

It helps, and it is not a cure: on the slower machine two runs of three were as bad as before. They did
settle. The first burst, 12,000 rolls in 2.5 s, comes before any node has seen a slow answer, so only
spreading the rolls themselves can prevent it. They were spread over 32 s, which left repair too little
of its 45.

## Making each call cheaper, and making fewer

Go's profiler (`ETCD_ENABLE_PPROF=true`), on the four members that were left during the power event,
put 36% of their time in the JSON gateway, and its garbage besides. We had taken the gateway to be about
as fast as gRPC. Two changes were built:

1. **gRPC**, framed by nghttp2 on the node's own loop, with one connection to a member. The gRPC library
   would have brought its own threads into every node.
2. **A swap starts from the value that the node has just seen** (`core/catalog/recent_values.h`). A seal
   follows its prepare, and repair's second swap its first, so a damaged session costs 2 reads and 3
   writes instead of 4 and 3. The compare finds a stale guess out. An edit that declines, or deletes,
   is run again on a real read, so a guess never decides anything (R14).

One run each of `shardkeep-catalogbench --processes 4`, all four side by side on 8 cores apiece. They share
one disk and slow each other, which makes this harsher than the runs above.

| | CPU of the whole run | the event is over after | roll p99 | p99 of a look-up 6 s after |
|---|---|---|---|---|
| JSON, all at once | 539 s | 32.9 s | 13.5 s | 4.8 s |
| gRPC | 389 s | 25.3 s | 6.9 s | 1.3 s |
| and no second read (`--all-at-once`) | 360 s | 22.0 s | 5.5 s | 1.5 s |
| and spread over 16 s: **chosen** | 391 s | 25.0 s | 0.77 s | 0.55 s |

So a spread is still needed, since an owner cannot write while its roll waits, but half the old one does.

What was not built, and the most that it could have given. A throw-away program kept 512 swaps of fresh
keys in flight on seven members with 32 cores, for 3 s a row:

| swaps in a transaction | bytes in each | swaps a second |
|---|---|---|
| 1 | 1,700, like our manifests | 8,100, and 5,100 when repeated last |
| 1 | 500 | 9,000 |
| 3 | 1,700 | 12,400 |
| 16 | 1,700 | 17,200 |

- **Smaller manifests** would gain a tenth.
- **Batches** would double or treble the rate, but one event gives a node of 4,000 just three sessions,
  seconds apart. Only a funnel of a few elected nodes could fill a batch: a new hop and a new way to fail,
  where 2,250 writes a second are needed. It is the next step if that need doubles.
- **Not rolling**, or naming the incoming holder in the roll's own swap, would save one write in three. But
  an open extent's slots are its voters (R3), and the owner who rolls knows nothing of repair's grace. (Reasoned.)

A quarter of etcd's time now goes to copying its buffer of recent writes, which 3.4 does for every
transaction. `--backend-batch-limit=400` gave the first row 9,800 and 8,300 in one try; nothing here sets it.
