# Drafts

**A draft is an ordinary session under a hidden name, and one transaction in etcd gives it the real one.** The rule is
[R20](../../../docs/internals/protocol.md#r20).

## The problem

An import must appear whole or not at all, and `put --replace` must never leave a part of the file, or nothing. Both may come through a pipe,
take minutes and span many extents, while nodes fail.

## The options

All were reasoned, and only the last was built.

| Option | Why it lost |
|---|---|
| Keep the records out of the mark until the last | They must fit one extent, nothing repairs them, and a roll loses them |
| Append behind the old blocks, and then move index 0 | Tables, stewards, the window, compaction and retracing all go by the index. The options could not change |
| Rename the manifest | Every holding stores its session's name, and a node frees those whose name etcd does not have |
| Two fixed names for each session | Every lookup and creation would read two keys, and a listing would need values |
| A link, with the heir in the deletion's mark | The draft may be removed as abandoned while the publisher is paused. Its late mark then deletes the old session too |
| **A link, with the heir in the old manifest** | etcd orders the publication and the removal. Sessions that were never drafts pay nothing |

A time to live seemed the obvious way to remove abandoned drafts. But it must be lifted at the publication: before it, a crash leaks the draft, and
after it, a crash loses the session. So a draft goes by a compare-and-swap on its stage, which needs no fence and no correct clock.

## What went wrong

The steward first asked only for the open extent's last touch. A new extent has had none, so an upload that rolled more often than it was touched
was deleted after 61 s (measured). The tests had kept only an idle draft for that long. The minute now starts anew at each roll, and the deletion
holds only while that extent is open.

Only opening a name is atomic. A `get` that had opened the old session was told *not found* when that went, which a script takes for a free name:
62 of 360 beside a loop of replacements (measured). `get` and `export` now open the name again.

## Tests

The suites `Draft` and `RivalDrafts`, two planted bugs, and spec/drafts.pml, which holds in 150,407 states and catches three more. The campaign
made no drafts until [L602](../../bugs/lifetime/bug-L602-a-replacement-undid-a-resume.md).
