# W809: `status` and `ok-to-stop` counted on a node whose disk was stalled

Independent tests of the real programs, by models, found it.

**How it showed.** One drive of three took 6 s for a flush, and its node refused writes. `status` listed it as up, and `ok-to-stop` allowed another rack. After that stop every session was *lost for now*.

**Cause.** A node left the survey only once a single commit had taken 30 s, and the table called up whatever answered.

**Fix.** A node is *stalled* while a read or a commit has taken 2 s, or its last commit has. The table says so, and if it holds any slot, the survey allows only its own stop. A survey makes such a disk commit again, so an idle one can show that it has recovered.

**An option that lost** (reasoned). To keep the verdict for some time after the last slow commit. One hiccup would then hold up all maintenance for that long.

**Cost.** Other nodes that start do not get ready beside such a disk, as beside a wrong clock.

**Tests.** `CrawlingDisk.AllowsOnlyItsOwnStopUntilItRecovers` and `SlowDisks.ThatHangCountAsDownUntilTheyWorkAgain`.
