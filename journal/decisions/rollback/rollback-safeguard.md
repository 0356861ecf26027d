# A safeguard for rollbacks

**Outcome.** `accept-restore` checks every block of a retraced session before etcd takes its manifest. Whatever is not whole is named, and nothing
of it is freed until the operator says so ([the rule](../../../docs/internals/recovery.md#after-a-rollback-of-etcd)).

## The problem

Retracing has had over twenty bugs. Each became a loss only because the command trusted its own reasoning, recovered the session, and so let the nodes
free the rest. In [L603](../../bugs/rollback/bug-L603-rollback-revives-a-write.md) and [L606](../../bugs/rollback/bug-L606-blocks-given-up-in-silence.md) it said "Lost: 0" meanwhile.

## Options

| Question | Chosen | Lost, and why |
|---|---|---|
| How is a block checked? | From all slots' headers, which say who has a fragment | Reading 60,000 sessions of 4 GB through one command takes two days at 10 Gbit/s (reasoned). So a corrupt fragment is left to the scrubber |
| When? | Before the swap, so that the manifest keeps the result and every run lists the same | A salvage afterwards costs more reads of etcd, and comes too late to wait for a newer node |
| A block is missing, and all slots are there | The session is held back | Waiting for newer nodes was tried first. It was wrong: a block that was lost before the rollback made the command wait for nothing, and 10 of the campaign's first 416 seeds failed |
| What does `--without-newer-nodes` give up? | What no member has, as before. Never records that members hold | If only `recover` released a session, an outage that wipes three racks would take one command for each |
| How does a node tell a later session from a deleted one? | None of its slots shows the new epoch, and no hint of its deletion has come | A key in etcd for each takes as many writes. A stand-in manifest would take the name from a session of the snapshot |
| Does a drain free such a session? | No | A snapshot may bring back a drain that had been ended |
| A draft of the snapshot | It is taken out of etcd, and so spared | Recovered, it was swept as abandoned, although it may have been published since |

## Costs

These are reasoned.

- The command lists every header on every slot: about 50 bytes each, or 1.4 MB for a session of 4 GB on 14 slots. That is 84 GB for 60,000.
- A session that is held back is not repaired, and keeps restarted nodes unready. That now includes one that had a lost block before the rollback.
- Sessions that the snapshot lacks take space, and keep drains from ending, until `--free-later-sessions`.
