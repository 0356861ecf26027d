# W801: `status` called sessions lost that were waiting for their revival

An independent test of the real programs, by a model, found it.

**How it showed.** All nodes lost power, and one came back with a blank disk. While thousands of sessions were being revived, `status` called intact ones LOST and advised deleting them.

**Cause.** The orphan sweeper took a session without voters for lost if its expected steward did not know of it within a second. That may be the blank node, or a busy one.

**Fix.** If enough of the holders are up and have disks, the sweeper hears them, as a revival does. The session is lost only if too few can testify, and its manifest has not changed meanwhile.
A verdict from the time when those nodes were down ends with their return.

**An option that lost.** To go by the member list alone. It cannot tell a blank disk, so sessions whose disks are all blank would never be reported.

**Cost.** One message to each holder, for each such session and sweep.

**Test.** `TrueReports.SessionsThatAwaitTheirRevivalAreLostOnlyIfTooManyDisksAreBlank`.
