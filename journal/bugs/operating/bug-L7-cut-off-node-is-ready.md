# L7: a node that was cut off said that the next may be rebooted

**How it showed.** A rebooted node reached etcd but no other node, and answered `/readyz` with 200. Reboots in turn then
lost 20 of 20 sessions. The outside review of `0f9f5e8` found it.

**Cause.** A survey asks the members that are up, and assumed that every session has a steward among them. The node had
all others as down, asked only itself, and held nothing.

**Fix.** A survey counts the racks in which members are down. Up to the tolerance, every majority has a node that is asked.
Beyond it, the answer is unknown unless the orphan sweeper says that it covers the sessions without a steward, and the
sweeper objects to each of those that may return. The change only turns a yes into a no, and frees nothing.

**Options that lost.** To demand a majority of the members says no for ever to a cluster that has shrunk and is whole. It
also says yes when many new machines cannot talk to the few old ones that hold everything.

**Tests.** `CutOffAfterAReboot.*`, `reboots_that_are_awaited`, and the first four of `Unknowns`, which include the twins.

**Cost (reasoned).** While nodes are down in more racks than the tolerance, the answer is unknown for up to two sweeps after
the sweeper has changed, or after a majority's worth of racks (usually eight) have failed. A sweep takes five minutes for
60,000 sessions, and needs etcd's majority. If no more racks are up than the tolerance, it stays unknown until the others
return or are forgotten.
