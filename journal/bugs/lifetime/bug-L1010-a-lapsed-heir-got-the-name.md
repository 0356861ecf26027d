# L1010: a revival gave the name to a draft whose replacement had been cancelled

This had only been read in the code, and is real (simulated). A resume ends the tenure of an heir, which nobody has withdrawn yet. The session is then evicted or
expires, and the power fails after its mark is closed. The revival found the deletion's mark, and removed the session without naming its tenure. The gateway took that for
a removal by release 0.3.0, and linked the heir. So a name that should have been free led to a draft from before the resume. A recovery did the same.

The mark was an optional argument of `CatalogClient::erase`. It is now required, and the gateway makes no exception for a removal without a tenure. An expiry that a
revival finishes is thereby reported as one, too.

Going through every removal of a manifest found one more: the eviction of what is left of a lost session linked any heir. It now waits until the replacement is settled.
A session of which no node has anything still leaves its name to any heir, since nothing can show a resume then.

**Tests.** `LapsedHeirOnDisks.*`, `LapsedHeir.*`, and `shardkeep-sim --heirs`, which catches the first when it is planted.
