# Bugs that the fault tests found

- After etcd was restored to just before a session's creation, one node's audit brought the revision back up, and another freed its slot. A proof must now explain the last change that the node heard of ([collection](collection.md)). Test: `ServerTest.FreesNothingWhenEtcdLosesAChangeThatTheNodeOnlyHeardOf`.
- On five machines with a tolerance of 2, losing two racks made *critical* blocks read lost. A bulk record had two copies, so its header went with them, and the gap could have been an overwrite (R9). A bulk record now always has more fragments than the tolerance. Test: `FewRacks.KeepThePromiseOfTheirTolerance/5Tolerating2`.
