# Tenants, tokens and certificates

**What holds now.** [One guard](../decisions/tenants/security.md) between the listener and the node checks signed tokens and every quota. A
tenant may store any mark or header, so nodes trust none.

**What lost.** The other designs were only reasoned, and that entry has them.

**What its bugs have in common.** A modified client spent what no quota counted: a node's heap, its thread, or repair's copies. Or it stored
a mark that somebody with more rights then believed.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [Tokens are narrowed in their text, and a node confirms for readers](../decisions/tenants/narrow-tokens.md)
- [Security: a guard in front of the node](../decisions/tenants/security.md)

## Bugs

- [S1: one deeply nested mark cost other tenants their sessions](../bugs/tenants/bug-S1-nested-marks.md)
- [H3: renewing certificates dropped etcd's hosts](../bugs/tenants/bug-H3-renewed-certificates.md)
- [S3: a tenant could stop the repair of other tenants' sessions](../bugs/tenants/bug-S3-short-fragments.md)
- [S4: one connection made a node take gigabytes of heap](../bugs/tenants/bug-S4-heap-of-requests.md)
- [S5: unread replies kept freed fragments outside the quota](../bugs/tenants/bug-S5-unread-replies.md)
- [S6: one Release froze a node](../bugs/tenants/bug-S6-long-release.md)
- [S7: repair stored many times a tenant's quota](../bugs/tenants/bug-S7-multiplied-headers.md)
- [S9: a tenant's name could add lines to an administrator's listing](../bugs/tenants/bug-S9-names-in-listings.md)
- [H19: a read with a revoked token waited for its deadline](../bugs/tenants/bug-H19-revoked-token.md)
- [S75: one tenant could stop the others' large writes](../bugs/tenants/bug-S75-table-of-pieces.md)
- [W130: a deletion failed as *denied*, and had taken effect](../bugs/tenants/bug-W130-denied-after-the-fact.md)
- [S601: a forged mark led an administrator into another tenant's session](../bugs/tenants/bug-S601-forged-mark.md)
- [S604: a tenant could exhaust a node's memory through many connections](../bugs/tenants/bug-S604-many-connections.md)
- [L905: `certs` destroyed an authority's key, and other mistakes passed in silence](../bugs/tenants/bug-L905-credentials-and-flags.md)
- [W908: nodes counted on a member whose certificate had expired](../bugs/tenants/bug-W908-expired-certificates.md)
- [H1017: an expired token ended every handle, and the cure stole sessions](../bugs/tenants/bug-H1017-an-expired-token-ends-handles.md)
- [S3045: tenants within their quotas fill etcd (open)](../bugs/tenants/bug-S3045-tenants-fill-etcd.md)
- [S3046: one caller's unfinished requests stop an open cluster (open)](../bugs/tenants/bug-S3046-unfinished-requests-stop-an-open-cluster.md)
- [H3057: a certificate that is loaded a few seconds early counts as expired from then on (open)](../bugs/tenants/bug-H3057-an-early-certificate-counts-as-expired.md)
- [W4048: `usage` showed a name and a size beyond a token's prefix](../bugs/tenants/bug-W4048-usage-beyond-a-prefix.md)
