# L60: a firewall that spared one neighbour hid a node that was shut in

**How it showed.** The entry for [L39](bug-L39-node-that-is-shut-in.md) left this case untested, and independent testing of the servers found it. In the simulator, a node that only one of its pollers could call
stayed a holder of 15 sessions of 20, and their steward. After two racks had failed, bulk blocks could not be read.

**The cause.** A node took itself for shut in only if nobody polled it. All others announced broken links, so it ranked first.

**The fix.** A node names in its gossip the members that it misses, if those are at most four. A node that is named from more racks than
the tolerance announces that it is shut in. The others go on naming and probing it, so the state lasts as long as its cause. Counting
pollers lost, because four of them are too small a sample.

**Why it is safe.** As for L39: handicaps and graces are only hints (R14), and a holder that answers its steward is left alone.

**Tests.** `PartialFirewall.*`, in which the firewall opens again.

**The cost** (reasoned). A member's record in gossip grows by up to 35 bytes while it has broken links. Stewards find the node one
after another, so the verdict can take a minute or two. If more than four nodes are shut in at once, only the rule of L39 applies. A session
whose steward is one of the spared nodes keeps its slot on that node.
