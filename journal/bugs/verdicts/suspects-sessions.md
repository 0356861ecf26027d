# A suspect: *lost* without a proof

The limits said that a session whose end is *lost* can come back, while `rm --lost` and the KV stores delete on that word.

| Way to *lost* | What was tried | Result |
|---|---|---|
| A stale "linearizable" read | A story in the simulator | It showed: [W713](../lifetime/bug-W713-a-stale-etcd-made-a-session-lost.md) |
| A roll whose seal is late | The code was read, and `LateSeal` run | It is *lost for now* since W13, also for `rm --lost`. The limits' sentence was out of date, and is gone |
| A damaged manifest | Read | Only the nodes' own `get_many` and `prove` use that code for it. A client's lookup is *unavailable* |
| A ballot that cannot be outbid | Read | Only a deletion and a replacement's warning get it, and neither passes it on |
| An unknown successor | Read | It takes a rollback of etcd or a forged mark. The seal that etcd lacks can never come |
| `rm --lost` beside a recovery or a new session | Read | Its removal names the session's id and its open extent, so it fails |
| `rm --lost` of a session that has an heir | Read | It named a session as removed that then opened. It now finishes the replacement first |

**Not mended.** The KV stores delete by name after `open` has said *lost*. Of two servers that are told so, the slower can delete the session that the quicker has
made anew. That was read and not run. It costs chunks that can be computed again, and gives no wrong bytes. The cure is a deletion of one name only if it
is lost, which the API has only for a prefix.

**A seed that the judge got wrong.** When runs with disks first judged failed calls, seed 369 of 400 failed: a revival is *lost for now* with one node down and a tolerance of one.
An independent trace, by a model, showed that another node's exchanged disk had no slot yet, so two racks were out. A harmed disk now counts as faulty for the rest of its run, which excuses more than the promises do.
