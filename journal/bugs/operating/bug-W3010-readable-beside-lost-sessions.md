# W3010: `status` called everything readable beside lost sessions

A review of the code, by a model, found it in `39d4699b`, and showed it on real processes: for 4 s after all nodes had rebooted, and for 14 s among 2,000 sessions after each restart of the first member.

**The cause.** Only that member's sweep of etcd knows of a session whose nodes have all lost their memory. Until it got there, no objection counted as a yes. And a finished sweep was outdated only by racks that stayed down, not by those that came back empty.

**The fix.** The sweeper's report says whether it is complete, in the same message as the losses, so that a restart cannot come between the two. Without that, the headline is "not known" and `racks_that_may_fail` is null.
Racks that have rebooted or were forgotten now outdate a sweep too, and a session with few voters left lowers their number. A sweeper that is asked for its report and has no valid sweep begins one at once, and `status` waits half a second for it.

**What it cost.** After the first member has failed or restarted, `status` gives no margin for as long as a sweep takes: a second for every 5,000 sessions (by its pace, not measured), and only while etcd has its majority. `ok-to-stop` does not wait for that.
Handing a finished sweep on to the next member would avoid most of it, at the price of more state.

**Tests.** `Unswept.*`. Three of the four fail without the fix.
