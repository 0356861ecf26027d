# H101: two stewards moved a session to and fro after every write

**How it showed.** In random history 560068, a healthy session rolled after each write, and its slots moved between three nodes, long after all faults
had ended. It was noticed during the work on [H85](../verdicts/bug-H85-gaps-in-a-busy-session.md).

**The cause.** A node that returns is told the penalties of its own rack only. So nodes that flap together each know that they flap, and take the others
for sound. As a steward, each moved the session to another, which then became the steward. Only an empty extent was exempt, so this went on until
the penalties had decayed, which takes up to 25 minutes.

**The fix.** A steward that hands a session over tells the next one the penalties of the session's flapping nodes. A node now also takes a penalty that is only slightly
higher than the one it knows, if that makes a difference to placement. Each move thus rules out one more node, and the moves end.

**Why it is safe.** Penalties are only hints (R14). A node that sees many others flap takes itself for the cause, and passes nothing on.

**Tests.** `Fleet.NodesThatFlappedTogetherDoNotPassBusySessionsToAndFro`.

**The cost** (reasoned). A handover takes one more message, of a kind that all releases know, for each flapping node that the manifest names.
