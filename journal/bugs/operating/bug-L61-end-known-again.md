# L61: `ok-to-stop` did not wait for the repair of a session whose end had been unknown

**How it showed.** Two racks of three rebooted, and the operator recovered a session from the third. `ok-to-stop` at once allowed the third to stop, and
that reboot destroyed the blocks that had not been rebuilt yet. Ordinary faults did the same: two racks of 16 lost power, and etcd was away between the
reservation and the seal of the steward's roll. The allowed reboot then destroyed 76 blocks of 100. Independent testing of the servers found both on real
processes, with repair slowed down by its cap. This breaks the promise that a reboot which `ok-to-stop` allows loses nothing.

**The cause.** A scan that cannot find the end of the log leaves out the open extent. It therefore found no work, and noted all failures so far as repaired.
When the end became known again without another failure, the missing fragments passed for writes that were on their way.

**The fix.** Such a scan, or one whose steward may be blind, now takes back the note that all is repaired. Three neighbouring gaps are closed too. A steward's
verdict that the end is lost, which excuses a session, holds only for the extent that it scanned. A recovery counts as a change among the holders, because
it can make released blocks live again. A node with a slot beyond an open extent that has no majority reads the manifest before it answers, in case the hints of a recovery were lost.

**Why it is safe.** Each change only adds an objection, which ends with the next scan that finds nothing to do, or with one read of etcd.

**What remains.** If all hints of a recovery are lost, a node may still have read the manifest between getting its slot and the recovery's write. That is likely only
when the recovery goes on in a successor that was reserved earlier. The session is then excused until a node's sweep reads the manifest. That was not reproduced.

**Tests.** `EndKnownAgain.*`, which also needs the stop to be allowed in the end.

**The cost** (reasoned). A stop waits for the repair that it used to skip.
