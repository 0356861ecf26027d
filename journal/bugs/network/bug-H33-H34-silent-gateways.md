# H33 and H34: a client timed out before it came to a living node

**How it showed.** In the campaign's seed 7002330 at `a9e6f39`, an idle owner's nodes had all been replaced, and its append timed
out (H33). The outside review of `0f9f5e8` had suspected this. In random history 3591 at `8000998`, 16 of 18 nodes were frozen, and a
read timed out without a verdict (H34). The oracles were right.

**The cause** is the same. Pings to the silent holders used up the client's budget, and no answer refilled it. Each further
gateway then had to wait out the patience of 6 s, so a call of 30 s tried at most five.

**The fix.** A request whose gateways have all been mute for 2 s pings the others, and asks one that answers. Any gateway may be
asked at any time, so no rule changes. To waive the budget and go on in turn would not do (reasoned): 32 dead gateways take longer
than a call, even at a second each.

**Tests.** `SilentGateways.*`. Without the fix, three of four appends time out, and the verdicts take 18 to 24 s. Both seeds pass with it.
In 7002330 the client finds the living node after 2 s, and in 3591
the read has its verdict after 14 s.

**The cost** (reasoned). While its gateways are mute, a request sends up to 64 pings and one more attempt in 6 s, outside the budget.
A process's requests share the pings. A client that knows more than 64 nodes draws that many each time, and may need several draws.
