# L712: the replacement of a silent session undid a later resume

**How it showed.** Most nodes of a session were silent, and a `publish(replace=True)` ended in doubt. They returned, a worker resumed the session through a
member of etcd that was behind, and its acknowledged appends vanished. Found by a model, which read the fix of [L602](bug-L602-a-replacement-undid-a-resume.md)
and wrote the story for the simulator. An independent test of the real programs, by a model, got the same from a healthy session through a gateway that was cut off from its nodes.

**The cause.** etcd decided a replacement, and the mark decides a resume. L602's fix joined the two by a warning in the mark, which silent slots cannot take. That warning
had also caused three regressions, made some resumes need etcd's majority against a promise, and let a resume discard a live publisher's draft that was only *lost for now*.

**The fix** lets the mark decide both ([R20](../../../docs/internals/protocol.md#r20)). Each resume changes the mark's tenure. etcd names an heir only for one tenure, and the
deletion compares the two. A resume needs to know nothing of drafts. The warning has gone, with its withdrawal, the gateway's check of silence, and the publications
and discards that a resume made for others. The promise on etcd has lost its exception.

| Option (all reasoned) | Why it lost |
|---|---|
| Refuse to replace a silent session | It breaks a promise, and resumes that find a warning would still need etcd |
| Compare the mark's owner | A resume that is retried can win the session back, so an heir that was withdrawn could become due again, and the name would be left free. A revival changes the owner too |
| Compare the clocks of the resume and the publication | Nothing else rests on clocks for its safety |
| A live publisher deletes whatever the tenure | Its deletion could cross a withdrawal, and leave the name free |

The tenure was first a counter with random bits, in every mark after a resume. Those 10 bytes shifted the timing of `PowerFailure.ReadsKeepTheirLatencyWhileLargerSessionsResume`,
which then gave 1.22 against its bound of 1.2. Seeds 1 to 10 gave 1.14 to 1.22 (simulated), so the system has little margin there, whatever the mark's size. The resume's own ballot costs
its writes no byte, and a client of 0.3.0 usually changes it too.

An independent test of this fix found two losses, which are mended. A resume went past an heir that 0.3.0 had named, which no resume cancels, so it now waits for etcd there. If its manifest is too old to show
that heir, the loss remains. And a session whose end was lost was replaced while the only slot that remembered its resume was silent, so all but the publisher now await every slot.

That remaining loss, and two more finds of the test, were [fixed later](bug-W825-H824-the-closed-mark-says-who-inherits.md).

**What cannot be had.** Say that a session is resumed, all nodes that know of that fall silent, and a publication ends in doubt. In a second run the resume comes after
the publication, on the silent side of a partition, which has one member of etcd. The resume writes nothing to etcd and the publisher reaches no slot, so both runs
leave the same state. The second must keep its writes. So the replacement is cancelled in the first too, and the draft stays a draft.

**What it cost.** A mark is up to 12 bytes longer once its ballot is no longer that of its resume. A replacement takes a round on the old session and a read of etcd more than in 0.3.0. A call that
finds a lapsed heir waits half a second. 0.3.0 ignores the new fields, so the fix is whole only once nodes and clients are upgraded.

**Tests.** The suites `SilentTarget`, `DeadPublisher`, `ResumedTarget` and `Replacement`, the campaign's runs with drafts, and spec/replacing.pml.
