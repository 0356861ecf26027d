# W825, H824 and L827: three steps of a replacement did not go by the mark

**How they showed.** An independent test of the real programs, by a model, found the first two, and read the third in the code.

- W825: a resume cancelled a replacement while etcd was full, and the session then expired. The cancelled draft got the name, in 7 runs of 10.
- H824: etcd filled between the closing of the old mark and the link. 4 to 7 of 24 names could not be resumed until it had room.
- L827: 0.3.0 left a replacement half done, and a resume read a manifest from before it. The replacement then deleted the acknowledged appends.
  Four tries on real processes had not shown it. A story in the simulator does, every time.

**The cause.** [L712's fix](bug-L712-the-mark-decides-a-replacement.md) let the mark decide a replacement, but not everywhere. The removal linked any heir, a resume
waited for that link, and an heir without a tenure was always due.

**The fix** ([R20](../../../docs/internals/protocol.md#r20)). The name is the heir's exactly if the mark is closed in the heir's tenure.

- A removal names the closed mark's tenure, and the gateway first withdraws the heir of another.
- A resume or an open closes the mark if the heir is due, and after 2 s goes to the heir without the link. It passes a lapsed heir by. So it no longer asks whether etcd
  takes writes, waits for a publisher, or withdraws anything, and the mode in which a settlement gave up on etcd has gone.
- An heir of 0.3.0 counts as one of tenure 0, so any resume cancels it.

| Option (all reasoned) | Why it lost |
|---|---|
| The closed mark names the heir | A new stored field, which marks of 0.3.0 would lack. The tenure already says it |
| Every heir of 0.3.0 lapses | It would also cancel replacements that no resume has met |
| Withdraw a lapsed heir of 0.3.0 at once | Its live publisher deletes whatever the tenure, so both sessions would go, and it would report success. Repair therefore waits until that draft has been untouched for a minute |
| Refuse the requests of 0.3.0 | Its clients could not replace a session during an upgrade |

**What it cost.** A replacement that 0.3.0 left in doubt is cancelled if the old session shows any resume, even an earlier one, since nothing tells the two apart. Any removal still links
such an heir while it is named, because a mark that 0.3.0 has closed does not say why. A removal is 10 bytes longer. While etcd takes no writes, an open now finishes a due replacement, which fences the old owner.

**What is left.** A resume that has read the manifest before the heir was named, or from a member that lacks it, knows of no heir. If it then finds the mark closed and etcd down, that one
call is *unavailable*. And if every slot that had the closed mark loses it before etcd is back, which is beyond the tolerance, the name can be *lost* although its heir was in use.

**Tests.** `ResumedTarget.LeavesItsNameFree*`, `WithoutItsLastStep.*` and `HeirWithoutATenure.UndoesNoResume*` fail without the fix. The runs with drafts now have failures of etcd, and no
longer excuse a lapsed heir during a deletion. They and spec/replacing.pml catch W825 when it is planted, and the runs H824 too.
