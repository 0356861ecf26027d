# L602: a replacement undid the writes after a later resume

**How it showed.** A worker died in `publish(replace=True)`. The next one resumed the old session, and its acknowledged appends vanished up to 19 s
later. `delete` returned and the name still opened. `discard` called a draft published while the old owner still wrote.
Found by an independent test of the real programs, by a model.

**The cause.** etcd decided a replacement, but only the publisher and the steward acted on the heir. And a resume writes nothing to etcd, so nothing
ordered it against a request that was still on its way.

**The first fix** has since been [replaced](bug-L712-the-mark-decides-a-replacement.md). Resume, open, delete, recover and discard finish a replacement that they find. The publisher
first leaves a warning in the old session's mark, which every resume reads. Its request names the session that it has warned.

| Option (all reasoned) | Why it lost |
|---|---|
| Every resume reads etcd again after its claim | Resumes would need etcd's majority, and a late request would still overtake them |
| The publisher fences the old owner first | A publication that fails would have fenced, and a resume would not know of it |
| A resume that finds the warning voids the request | Frequent resumes would starve a live publisher |
| That resume discards the draft | One resume would waste an upload of minutes |
| **That resume finishes the publication** | Both want the same outcome, so neither waits for the other |

**What it cost.** A replacement takes one more write to etcd and two rounds on the old session. The first resume after one that was cut short needs
etcd's majority. `Mark` and `Publish` have a new field each, which 0.3.0 ignores, so the fix is whole only once nodes and clients are upgraded.

A second independent test found three regressions, which are mended. A `discard` left its warning behind, and now takes it back. A short timeout ran out while
the publisher awaited the verdict on silent slots, so it now takes the gateway's word. And a salvage failed while the old session could not be deleted.

**What was left** is L712. A session whose majority is silent cannot be warned, and its replacement is promised to take effect once the nodes return. The gateway
checks the silence again, so a request that has waited does no harm. But a resume can still miss that decision if the nodes return between the check and
etcd's commit, or if its member of etcd is behind for the whole outage. Refusing such a replacement would close this, and would break that promise.

**Tests.** The suites `DeadPublisher` and `Replacement`, the campaign's runs with drafts, and spec/replacing.pml. The last two each catch this bug and
L607 when they are planted.
