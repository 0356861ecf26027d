# Random histories

The campaign passed 66,000 fresh seeds with all the bugs of `0f9f5e8` in place, because it avoided or excused them. The
outside review wrote a second generator without those excuses, which is now `sim/histories/`.
[The simulator's page](../docs/testing/simulator.md#random-histories) says what it does.

It is kept beside the campaign, and not merged into it. The campaign checks concurrent calls against a model, and so
must know which faults excuse what. The histories make one call at a time for each session, and so can afford to read
the arenas after every fault.
