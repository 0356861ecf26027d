# L10: one slow node held back the repair of all other slots

**How it showed.** One of three new holders had a link of 1 Mbit/s. The other two got their fragments at its pace, and three
more racks, a minute later, destroyed critical blocks. The outside review of `0f9f5e8` found it.

**Cause.** A task ended only when every new holder had its fragment, a pass runs twelve tasks at a time, and it ends with
its last task. A slow node that decodes had the same effect.

**Fix.** The node that decodes gives up on a holder that takes 2 s, and four times as long as reading the block did. The
steward gives up on a decoder that takes 5 s, and eight times as long as the longest finished task. It then plans again,
and for a minute prefers spare slots and other decoders. Tasks that serve only slow nodes go last and have no such limit, so
they end however slow the node is. A pass that has left something out retires no holder, so nothing is freed sooner.

**The option that lost.** To ban the slow node, like a full one, stops the repair where no spare slot is left.

**Tests.** `CrawlingRepair.OneSlowNewHolderDoesNotHoldBackTheOthers`, and `SlowNode.*` for a slow decoder and for a slow
node that cannot be avoided.

**Cost (reasoned).** A node with a long queue of more urgent work can pass for slow. That costs a scan, up to twelve blocks
that are decoded twice, and fragments on spare slots, which reads have to decode. No node is judged while an operator's cap is
set, nor one that is the only decoder, as in a session of up to 16 MiB that has lost one slot.
