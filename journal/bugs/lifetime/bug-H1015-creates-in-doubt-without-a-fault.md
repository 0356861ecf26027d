# H1015: creates of unused names ended *in doubt* without any fault

A stress test of the real programs, by a model, found it in 7 of 86,685 creates during a churn.

**Cause.** Names share 65,536 tombstones, and a create fails if its tombstone was written after its nodes agreed. The client then tries again, unless the request had gone out twice:
the first copy might have succeeded, and that deletion might have been of this very session. A busy clerk or gateway is enough for a second copy. Each such create also left its 15 slots for ten minutes.

**Fix.** The gateway looks for traces. The tombstone refuses all later copies, and a read after that shows that the name does not hold this session. Had it been created and deleted, a
majority of its slots would have a closed mark, or be gone. If a majority answer without one, no copy has had any effect, and the client tries again. The first attempt's slots are then freed
within seconds, like those of any create that has lost its name.

A discarded draft has no closed mark. But nobody can have seen it, and its next attempt has another name.

| Option (reasoned) | Why it lost |
|---|---|
| More tombstones | It only lowers the odds, and they are never removed |
| Name the deleted session in the tombstone | The next deletion overwrites that |
| Send the same extent again with a later revision | A node gives up unused slots by writing that tombstone, and must be able to rely on it |

**Tests.** `Creation.AResentCreateSucceedsThoughAnotherNameWithItsTombstoneWasDeletedMeanwhile`, and `Creation.ACreateWhoseSessionWasDeletedIsInDoubtThoughItsSlotsAnswer` with its planted bug.
