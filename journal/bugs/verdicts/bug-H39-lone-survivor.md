# H39: no verdict while only one rack answered

**How it showed.** The first scenario for [H34](../network/bug-H33-H34-silent-gateways.md) left one node of 18 running. Three minutes later,
a read still ended as *unavailable*, although *lost* is promised within 15 s if most racks are out. No answer was wrong. It was found during that fix, and an independent audit then showed it on real processes, also with two or three racks left.

**The cause and the fix** are those of [H36](bug-H36-lone-rack.md): the node could not tell that from being cut off, and now calls the roll in etcd.

**Tests.** `LoneSurvivor.*` and `FewSurvivors.*`.
