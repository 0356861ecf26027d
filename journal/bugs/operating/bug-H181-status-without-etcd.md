# H181: `status` called everything readable while all of etcd was down

Found by independent testing on real processes.

**How it showed.** With no member of etcd up, no session could be opened, but `status` still began with "Everything is readable".

**Cause.** The sentence ignored etcd. The report knew only that etcd had no majority, and sessions do open without one.

**Fix.** A node reports whether any member answered its latest read. If etcd has no majority and some node hears no member, the sentence says that the answer
is not known, and why. Each node reads every few seconds, so the sentence trails the outage by about as long.

**Why it is safe.** Only the sentence changes. `ok-to-stop`, `/readyz` and the number of racks are as before.

**Tests.** `StatusWithoutEtcd.*`, with a twin in which one member is left.

**Cost** (reasoned). A node's report has one more field, which nodes of the last release do not set.
