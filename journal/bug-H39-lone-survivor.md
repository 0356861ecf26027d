# H39: no verdict while only one rack answers (open)

**How it showed.** The first scenario for [H34](bug-H33-H34-silent-gateways.md) left one node of 18 running. Three minutes later,
a read still ended as *unavailable*, although *lost* is promised within 15 s if most racks are out. No answer was wrong.

**The cause.** A client gives a holder up only if the gateway presumes it dead (R11). A node that hears no other rack takes itself
to be cut off, and needs two minutes to accuse the few members that it polls. Only then does it turn to the next few. In the
scenario it presumed 4 of the 14 holders dead. With two survivors the verdict comes, but in history 3591 a read still timed out 70 s
after the failure.

**Not tried.** That slowness keeps a node that really is cut off from accusing healthy ones. A cure would have to tell the two
cases apart, perhaps by whether the node reaches etcd's majority.

**Tests.** `LoneSurvivor.*` is an expected failure.
