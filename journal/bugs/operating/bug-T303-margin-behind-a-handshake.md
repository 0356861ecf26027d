# T303: `status` showed too small a margin after reboots

**How it showed.** Three machines hung and were rebooted. With all nodes up, `status` then showed new bulk blocks with a margin of one, and
`test_handshakes.py` failed 20 of 60 runs side by side.

**The blocks were on enough racks.** A copy of the test asked `status` many times a second, and added up the nodes' own counts of fragments.
Six of 48 runs showed a margin of one. The sum was ten for each block meanwhile, and repair rebuilt nothing as the margin went back to two.
One other run had only nine for each block, which looked like the worst case. A repetition showed why: the gateway was stuck on one node in the same
way, and had placed the extents on 13 racks with k = 7. Nine is a margin of two there.

**The cause** was what [L1](../network/bug-L1-handshake-deadline.md) had left. A caller whose handshake of TLS began while a machine hung waited 20 s for it, and
all its calls queued behind that. A steward in that state took the node for silent, and did not count its fragments. It seemed to last under 2 s only because the
test's client was stuck for the same 20 s, and got *unavailable* for some blocks meanwhile. [A longer wait in the test](../testing/bug-flaky-tests-under-load.md) had hidden both.

**The fix.** A handshake that has taken a second sends a keepalive every second, which a rebooted machine answers with a reset. And a node that hears of
another's new incarnation uses new connections to it, because the first call on an old one would fail too.

**Not chosen** (reasoned). A shorter limit on handshakes would make an overloaded node start them again and again. Hiding the margin while a holder
that is up stays silent would have mended only the report, and would hide the first seconds of every real failure.

**The test** now demands that every read succeeds at the first try, and that `status` never shows a degraded block.

**What remains.** A steward that really cannot reach a holder counts that holder's fragments as missing, until another takes over.
