# W31: a resume blamed a restore of etcd that had not happened

**How it showed.** Random history 3570 at `8000998`: a recovery timed out, and a later resume said that the session was *lost*
because etcd had been restored. The oracle was right.

**The cause** is that of [L19](../verdicts/bug-L19-failed-recovery.md). The recovery had closed the reserved successor. The resume followed
the roll there, and took a closed mark that leads nowhere for the sign of a restore. In L19's story a steward seals the roll first.
Here the resume arrives before the seal.

**The fix** is L19's, which covers both orders. Nothing more was changed. The history passes now, but takes another course.

**Tests.** `AbandonedSuccessor.*` scripts this order, and fails at `8000998`.
