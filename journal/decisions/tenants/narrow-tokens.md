# Tokens are narrowed in their text, and a node confirms for readers

## The problem

The weakest token that could read a session could delete all of its tenant's, so none could go to a sandbox or a dashboard. And [an expired token ended every handle](../../bugs/tenants/bug-H1017-an-expired-token-ends-handles.md).

## A reader that may not write

A reader writes the highest mark back before it trusts it (R10). With the right to do that, it could write any mark.

| Option | Why it lost or won (reasoned) |
|---|---|
| Slots sign their marks, and take one back only with a signature | A signature for each vote. And a reader that is refused must take a ballot, which cannot be signed for |
| The reader waits until somebody else has finished the mark | After an owner's death nobody may come |
| The reader passes the mark to a node | The node cannot tell a true one from a false one. `spec/read_only.pml` fails with that |
| **The reader names the session, and a node reads the mark itself** | It reuses the reader's own code, also for deletions. It costs a read from etcd, and so the reader looks twice first |

Two requests that look like reads were not harmless. A `Get` for a verdict makes a slot refuse earlier Puts, and a `List` can raise the count that releases must state. The guard checks the first against the slot's mark, and
strips the second. The price: a read-only reader may say *lost for now* where an open slot that has missed the mark could have made that *lost*.

## Prefixes

The guard asks the node once for each prefix, so the core knows nothing of them. Filtering one listing of the whole tenant would read every name for a token that reaches three, and a page could come back empty. A draft
counts by the name that it is to get. Otherwise the prefix `a~` would reach the drafts of `a`.

A narrowed token has a new form, which earlier releases refuse. Other tokens keep theirs.

## Renewal

A connection takes a second `Hello`, of the same tenant, so no handshake is repeated and no call is cut off. One node checks the token first. A node that lacks its key keeps it, and takes it once the key has come. At first it dropped it, and an independent test got 10 s of false denials (H1571). A forked child in Python connects with the renewed token, or it would get back what was narrowed away.

An owner's handle could not read once its token was read-only (H1946, before the release), because it confirms a read by sending its mark. It now looks at a majority instead, and finds no later mark there.
That is a reader's rule, for a mark that is known to be chosen. After a steward's roll it is still *denied*, since it follows a roll as an owner. The simulator's owners never have such a token, so only a test on real processes covers this.
