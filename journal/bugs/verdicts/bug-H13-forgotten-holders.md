# H13: after `forget`, an open handle never got its verdict

Found by the outside review of `0f9f5e8`.

**Cause.** A view has no contact for a node that is no longer a member. A handle kept its old contact, which said that
the node was not presumed dead, and so it doubted every *lost* for ever.

**Fix.** When a newer view names a holder and has no contact for it, the handle presumes it dead. It still asks the node
at the old address, and reports *lost* only if that has failed too. So it knows no less than a new handle would.

**Tests.** `ForgottenHolders.*`. The fix costs one walk over the manifest for each new view (reasoned).
