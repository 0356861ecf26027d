# H810: creates failed on three machines beside a disk with commits of 3.2 s

An independent test of the real programs, by a model, found it after [H601](bug-H601-slow-disk-stops-placement.md)'s fix.

**How it showed.** Creates gave up after a few seconds, and said that only two racks were up.

**Cause.** A node refuses pings and agreements from the third second of a commit on. Placement took that for a dead node, both in its search and while it waited for the agreement.

**Fix.** The refusal says that it is the disk's. A create that cannot do without the node asks it again, and waits for its agreement while gossip has it as up. A roll leaves its slot absent instead.

**Cost.** Beside a disk that hangs for good, such a create takes 6 s or more to be refused, until the node counts as down.

**Test.** `CrawlingDisk.StopsNoCreate`.
