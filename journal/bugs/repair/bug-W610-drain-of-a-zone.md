# W610: the drain of a zone succeeded and did nothing

An independent test of the real programs, by a model, found it on `7c022a74`.

**Cause.** The command checked the name with the function of `ok-to-stop`, which knows zones. A node is drained only by its own name or its rack's.

**Fix.** It is refused, with the advice to drain each rack. A zone's name that is on the list already can still be undrained. To drain zones would be a new feature, which the manual never offered.
`forget` has never taken a zone. The fix costs nothing.

**Test.** `TrueReports.TheDrainOfAZoneIsRefusedSinceItWouldMoveNothing` fails without the fix.
