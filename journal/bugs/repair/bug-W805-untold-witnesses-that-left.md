# W805: resumes waited for machines that had been replaced

An independent test of the real programs, by a model, found it. It is in `7c022a74` too.

**How it showed.** Nodes were killed during revivals. Later, two of three machines were replaced. `status` called everything readable, but resumes of those sessions said *lost for now*, and advised forgetting nodes that were no members.

**Cause.** The revival had not told its witnesses, so the first resume had to (R18). Those that have departed count as told. But a resume reads any copy of the manifest, and only a linearizable read makes the gateway look for departures.

**Fix.** A resume that cannot tell enough of them reads the manifest linearizably, and tries again if that shows more departures.

**An option that lost.** To read so at once. Such resumes would then need etcd's majority even when the witnesses answer.

**Cost.** That resume first waits a few seconds for the departed.

**Test.** `UntoldWitnesses.ThatWereReplacedHoldUpNoResume` fails without the fix.
