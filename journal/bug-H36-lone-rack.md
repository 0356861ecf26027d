# H36 (open): with one rack left, *lost* comes minutes late, and a forced deletion waits for it

**How it shows.** With 2 of 3 or 13 of 14 racks out and etcd healthy, a resume is *unavailable* long after the 15 s of P24. Since the fix of L11,
a forced deletion needs the same verdict, and ends as *in doubt*. A tester found it on real processes. No answer is wrong.

**The cause** (from the code). A node that hears no other rack takes itself for cut off, and counts silence 16 times more slowly
(`GossipPoller::is_cut_off`). It needs over two minutes to accuse a node.

**No fix has been tried.** Such a node could accuse at the usual pace while it reaches etcd's majority, but it would then spread false accusations
if only its links to the other racks are broken. A deletion that went on without the verdict would bring back L11, which was worse.

**Tests.** `test_lone_rack.py`.
