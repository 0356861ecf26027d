# H18: one flapping rack of three was rebuilt at every flap

Its fragments were rebuilt on a spare slot at each outage, and trimmed at each return. The outside review of `0f9f5e8` found it.

**Cause.** If over a quarter of the nodes flap, the network is blamed and none counts as flapping. One rack of three is over a
quarter.

**Fix.** The network is blamed only if those nodes are also in more racks than the tolerance. The rack that is cut off still
sees that many flap, so it drains nobody. A trim does not count on a flapping node, so it frees less than before.

**Tests.** `Operated.OneFlappingRackOfThreeIsNotRepairedAgainAndAgain`.

**Cost (reasoned).** The extra fragments stay while the rack counts as flapping.
