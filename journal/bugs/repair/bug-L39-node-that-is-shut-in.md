# L39: repair preferred the one node that nobody could call

An attempt to break the fix of L8 found it. A firewall let nobody connect to one node, which stayed up because it called the
others. It became the steward and the decoder of most sessions, repair stalled, and later failures destroyed blocks.

**Cause.** Every healthy node missed one member and announced a handicap, while the broken one missed none. That came with
the fix of L8. Repair had also always waited without end for a holder that was up but silent.

**Fix.** Every member is polled for gossip each second. One that has not been for 20 s, while another misses a member,
announces that it is shut in, until the next poll. That grade is worse than any number of broken links, and the others
stop counting their links to it. Repair moves nothing to it, and gives it the grace of a node that is down.

**Why it is safe.** Handicaps and graces are only hints (R14), and a holder that answers its steward is left alone.

**Tests.** `test_shut_in_nodes.py`, and `Handicap.ANodeThatNobodyCanCall*`, in which the firewall opens again.

**Cost (reasoned).** Repair around such a node begins about 20 s later than around a dead one. A node that one of its
neighbours on the rings could still poll was not found to be shut in, which was [L60](bug-L60-partial-firewall.md).
