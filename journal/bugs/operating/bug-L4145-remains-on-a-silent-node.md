# L4145: `ok-to-stop` forgot the remains on a node that was down

An independent attack on [L3003's fix](bug-L3003-allowed-reboots-destroyed-remains.md), by a model, found it. Once the node with the last copy was stopped or frozen, its reboot was allowed, and `recover` then gave no block.

**The cause.** Only the holder objected, and a survey asks only members that are up.

**The fix.** If a node that is named is down, the steward of a lost session objects for it, and so does the sweeper, which answers only from a valid sweep.

**What it cost.** A question about a node that is down may wait for a sweep. Nobody knows what such a node still has, so it is refused even if it is empty.
`/readyz` and the `stop` line of `status` name no node, and still speak only of those that are up.

**Tests.** `Remains.CountOnANodeThatIsDown*`. Both fail without the fix.
