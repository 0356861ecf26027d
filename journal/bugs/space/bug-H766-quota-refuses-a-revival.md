# H766: a tenant's quota refused its revival

**Found by** an independent check of the promises, by a model.

**How it showed.** After a power cut, a tenant at its quota of slots was told *lost for now* with every node up, in 39 resumes
of 40. Its sessions came back only when their stewards got to them.

**Cause.** The new extent of a revival or a recovery was charged like that of any roll.

**Fix.** The gateway drops the limit for a recovery if its member list shows that a holder of the open extent has lost its vote.
The request's own word would not do, since a tenant could then add slots without end. A higher limit would only have
moved the refusal to a later power cut.

**Cost.** A tenant gets one more extent for each session and failure, as it does from the steward.

**Tests.** `AtTheQuotaOfSlots.*`.
