# T1: `status` said that all is well while nearly all racks were down

With three racks left, none of which held the session, `status` said "Everything is readable, because no session is
stored". The outside review of `0f9f5e8` found it.

Nobody sweeps etcd while no more racks are up than the tolerance, and the survey took that silence for good news. This is
the mistake of [L7](bug-L7-cut-off-node-is-ready.md), whose fix and cost cover it. The sentence now says that the answer is
not known, and in how many racks nodes are down. A random history then showed the same claim after the dead racks had been
forgotten, so a node now also sweeps if no more racks are down than the tolerance.

**Tests.** `Status.DoesNotSayThatAllIsWellWhenNearlyAllRacksAreDown`, and its twin
`Unknowns.AFewNodesThatAreLeftKnowAgainOnceTheOthersAreForgotten`.
