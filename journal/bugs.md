# Bugs that the fault tests found

- After etcd was restored to just before a session's creation, one node's audit brought the revision back up, and another freed its slot. A proof must now explain the last change that the node heard of ([collection](collection.md)). Test: `ServerTest.FreesNothingWhenEtcdLosesAChangeThatTheNodeOnlyHeardOf`.
