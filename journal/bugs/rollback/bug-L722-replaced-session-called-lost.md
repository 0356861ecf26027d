# L722: the command called a replaced session lost, and its advice deleted the heir

**Found by** an independent test of [the safeguard](../../decisions/rollback/rollback-safeguard.md) on the real programs, by a model.

**How it showed.** A snapshot caught a `publish(replace=True)` between its decision and the old session's deletion. After the rollback the name was listed
as lost, although it opened with its new contents. The advised `rm` deleted those.

**Cause.** The command ignored the manifest's heir, and printed the old session under the name that both share.

**Fix.** It finishes the replacement, and speaks only of the heir. That costs nothing.

**Test.** `Safeguard.ListsNoSessionWhoseHeirIsInTheSnapshot`.
