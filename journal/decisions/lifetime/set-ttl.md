# Changing the time to live

**The owner writes the new time into the mark, under a new ballot, and a gateway then copies it into the manifest.** The rule is in
[R12](../../../docs/internals/protocol.md#r12).

## The problem

A time to live was set only by `create`. A LangGraph saver with a longer one, a KV store with another one and `put --ttl` all went on to
write a session that then expired by the old time (L301). Three things can go wrong with a change: an expiry is under way, a steward's copy of
the manifest is old, or the caller has been fenced and does not know.

## The options

All were reasoned, and only the last was built.

| Option | Why it lost |
|---|---|
| Swap the manifest, with a use before and after it | A resume does not touch etcd, so a fenced owner's late swap could shorten its successor's time. Stewards would also need a linearizable read before each expiry |
| Roll, and let the closed mark carry it | It has one source of truth and no new request. But a roll needs a whole new extent, so it fails with three racks of 14 down while writes go on. Each call would also leave a small extent to compact |
| The mark alone | It needs no etcd. But if every mark is lost, the sweeper expires by the manifest, and *lost* would turn into *not found* |
| An empty record that carries it | It goes through the writer's queue, and needs as many slots as a write. A new ballot needs a majority, and an expiry already compares ballots |
| **The mark, then a copy** | Chosen. It costs four round trips to the slots and one write to etcd |

A first draft ordered the copies by the ballot. That costs ten bytes more in each vote, and leaves either a write to etcd at every resume or
a hole. A serial takes two. The owner first drew the serial itself, which was wrong: of two quick calls with one serial, a steward's roll
could carry the first into the manifest, where it won the tie. So the serial now follows the highest mark among the promises.

## Other settings that applied only at the creation

- `put --ttl` now sets it. `put --evictable` refuses a session that is not, before it fences anybody.
- A KV store gives its time to live to each branch that it finds, after the lookup. It adds no new position to a branch whose `evictable`
  differs, and begins another. Making that option changeable too would have put the evictor on the mark, for a case that a new branch solves.

## Tests

The suite `SetTtl`, the simulator's mortals, and `SET_TTL` in spec/expiry.pml, which holds in 64,549 states and catches five planted bugs.
