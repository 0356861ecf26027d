# One way to decide a replacement

Whoever gives a session up for its heir takes the same three steps: it reads the session's mark, which revives the session if need be, checks the heir, and closes the mark within 5 s.

**The problem.** The publisher, repair and an opening each had their own sequence, and a draft with a lost block got through three times: L607, L831, and
[L1003 and L1011](../../bugs/lifetime/bug-L1003-L1011-an-unfit-heir-replaced-a-session.md). Each time, something could wait between the check and the decision, or the check was
weakened because the old session seemed lost. Now all waiting comes before the check, and a session goes without a mark only if its end is lost beyond revival.

| Option | Why it lost (all reasoned) |
|---|---|
| Count a session that may be revived as intact, and do not revive it | A cancellation needs a mark. Without one the tenure goes on, and a slow caller can still delete the session for an heir that has gone |
| The publisher checks again only after a cancellation | A slow etcd or a silent target opens the same gap with no cancellation |
| The publisher's first check counts while it is recent | It saves one check, but keeps a second sequence, and any short pause of the target is a gap |
| Check only once, after the heir is named | A draft that is *lost for now* would end *in doubt*, where it now fails for sure |
| No limit on the age of the check | Without etcd no verdict ends the wait for the target's nodes, so it could be of any age |

A failure between the check and the mark cannot be excluded by any rule. It is the same as one just after the replacement.

A renewal used to be followed by the mark at once, and is now followed by a check. A resume that passed a lapsed heir by after 50 ms would end the tenure during every check of a large
draft. So it looks again after that pause, and finishes the replacement if that has been renewed. Beside resumes without a pause, a publisher then needed 2 checks, and 138 without that (simulated).

**What it costs** (reasoned). A replacement has its nodes verify the draft twice, and takes one more round. A publication under a free name is as before.

**What found it, and what looks now.** The campaign's drafts had no disks, and judged a draft only when its publication began. The runs with disks had no drafts. `shardkeep-sim --heirs` has both.

| Planted bug | Seeds of 400 that catch it, at first | With the final mix of faults |
|---|--:|--:|
| A replacement revives nothing (L1003) | 5 | 18 |
| A publisher checks its draft once (L1011) | 13 | 23 |
| A revival links any heir (L1010) | 0 | 20 |

Faults at random times almost never left a lapsed heir in place until an eviction, so some runs now arrange that. Without planted bugs, 3,400 seeds of the first mix
and 1,000 of the final one passed (all simulated).

The model with a power cut added to all its other actors passed 34 million states and ran out of memory. So the power cut has a search of its own, of 412,000 states.
