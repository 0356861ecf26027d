# W1961: a `snapshot` or a `drop` could fail for certain, and then take effect

**How it showed.** In one of 500 seeds with forks and losses, a `snapshot` ended as *unavailable*, and was listed six seconds later.

**The cause.** Since H1850, a client with a read-only token raised no doubt, because it would be denied. But it still sent the request. If `set_token` came between, a repeat could go out with the right to write.
In the simulator the token changed the other way, during a call that was waiting for its turn.

**The fix.** With a read-only token, both calls are denied without a request. Whatever is sent raises the doubt.

**Test.** `ForksAndTokens.ACallThatFailsWithAReadOnlyOneTakesNoEffectWithTheNextToken`.
