# S3: a tenant could stop the repair of other tenants' sessions

Found by the outside review of `0f9f5e8`.

**Cause.** A tenant wrote fragments that were shorter than their header said. A rebuild asked for bytes that did not
exist, was told INVALID, and asked again for five minutes. Four such jobs kept a node from rebuilding anything else.

**Fix.** A holder that answers INVALID counts as not having the fragment, so the job fails within a round trip. Nothing is
freed because of that answer, and an honest fragment never causes it.

**Tests.** `ShortFragments.*`.

**Cost (reasoned).** None. The forged session is still tried again, at the pace of any stuck session.
