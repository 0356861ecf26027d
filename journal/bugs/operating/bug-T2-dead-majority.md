# T2: nobody was paged for a session whose majority was dead

`status` counted such a session as unreachable, but not as a lost block, which is what the alert looks at. The outside review of `0f9f5e8` found it.

**Cause.** A steward counted a session as lost only if its nodes said that they had lost their votes. Dead nodes say nothing.

**Fix.** It also does so if no majority can form without nodes that were forgotten or replaced, or that have been down for
three minutes. For the last it must have most members as up, so that a node that is cut off pages nobody. Only the report
changes, and the next scan that finds the end of the log corrects it.

**Tests.** `Signals.ASessionWhoseNodesAreGoneForGoodCountsAsLost`,
`Unknowns.ASessionWhoseMajorityStaysDownCountsAsLostUntilItReturns`, and `Unknowns.NoSessionCountsAsLostOnTheWordOfANodeThatIsCutOff`.

**Cost (reasoned).** None. While half of the members are down and not forgotten, only the alerts about nodes fire.
