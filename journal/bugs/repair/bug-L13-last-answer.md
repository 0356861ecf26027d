# L13: a machine that answered once more before it died was hidden from repair

Found by the outside review of `0f9f5e8`.

**Cause.** Gossip had the node as down, it answered the steward's listing, and the pass found the session whole. Its
death then changed nothing in the member list, so the next look came with the routine pass, up to 15 minutes later.

**Fix.** A plan is *unsure* whenever the member list and a holder disagree, in either direction. The steward then looks
again, after at most 45 s, until they agree. This frees nothing.

**Tests.** `LastGasp.*`.

**Cost (reasoned).** While a holder answers although gossip has it as down, its sessions count as under repair.
