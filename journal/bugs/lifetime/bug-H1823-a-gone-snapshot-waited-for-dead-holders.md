# H1823: a read of a snapshot that had gone waited for its dead holders

**How it showed.** One seed of the campaign (simulated). A parent expired while a handle on its snapshot was idle, and an operator then switched three of its former holders off.
The handle's next restore timed out after 10 s, where the guarantees promise the right bytes or *not found*.

**The cause.** A read that is short of fragments reads the manifest again, and ignored *not found* there. A session's own handle learns of a deletion from its mark, but a snapshot has none.
And without a manifest, the handle never hears that the silent holders are dead.

**The fix.** That answer ends the read, and so does a manifest that lacks the snapshot (`session/read/reader.cc`). The seed then passed.

**What is left.** It has no scenario yet. A first one kept nine of 14 holders silent, and took 9 s with the fix as without, though its answer was right. Probably the read is not short until they
have timed out (reasoned). One with three silent holders is the next to try.
