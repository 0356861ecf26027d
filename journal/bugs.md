# Bugs that the fault tests found

- After etcd was restored to just before a session's creation, one node's audit brought the revision back up, and another freed its slot. A proof must now explain the last change that the node heard of ([collection](collection.md)). Test: `ServerTest.FreesNothingWhenEtcdLosesAChangeThatTheNodeOnlyHeardOf`.
- On five machines with a tolerance of 2, losing two racks made *critical* blocks read lost. A bulk record had two copies, so its header went with them, and the gap could have been an overwrite (R9). A bulk record now always has more fragments than the tolerance. Test: `FewRacks.KeepThePromiseOfTheirTolerance/5Tolerating2`.
- A nearly full cluster never answered *full*: nodes with less room than a fragment still looked usable to the gateway, so the owner rolled until its deadline. The owner now names the nodes that refused the write. Test: `BadInput.AFullClusterRefusesAppendsKeepsItsDataAndCanBeEmptied`.
- 4,000 nodes that started at once kept a real etcd saturated with their own scouts, hedges and scans, and never all signed in ([etcd client](etcd-client.md)). Test: `Fleet.DISABLED_StartsSwapsAndLooksUpAllAtOnceWithThreeMembersFrozen`, run by hand because it needs the whole machine.
