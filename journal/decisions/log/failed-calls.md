# What a failed call means

**A write is *in doubt* only while its mark is on its way, a failed write of any kind fails those behind it, and a create that lost to a
rival says *exists* for certain.** The options were weighed by reasoning.

The first idea was to copy the payload of a write that timed out and keep pushing it, which makes every timeout *in doubt*. But only the
owner can put a record into a mark. Until it has, the record can be withdrawn, and the owner takes a new ballot.

## Pipelines

A test from outside gathered an overwrite that failed and an append, and the append landed. The rule had been written for appends alone.

- Narrow the promise to appends. It is the cheapest, and leaves callers no way to order a commit record but to wait.
- Close the handle at any failed write. That cannot leave a hole, but a mistyped index would cost a resume.
- **Chosen:** the writer does not look at the kind of a failed write, and every refusal in C++ goes through it. Python
  cannot hand over a write whose arguments have no C++ form, so it holds that error back until the other tasks of the
  `gather` have started, and refuses them. The price is that threads which share a handle for unrelated writes can
  fail one another's, as their appends always could.

The simulator had missed it because its check was copied from the code and not from the promise, and its writes failed only by faults.
The check now knows nothing of kinds, one seed in four makes wrong writes, and three planted bugs are each caught at seed 14.

## Creates

A resent create may have made a session that somebody has deleted since, so trying again could create it twice. The first cure called
every such create *in doubt* if it met a rival. But two workers that start one session at once are ordinary.

- Leave it to each caller. Every program that does "create or resume" would need the same extra case.
- Keep the id of every deleted session in etcd. That settles all but timeouts, and grows without bound.
- **Chosen:** ask the name's grave, a key that every deletion touches. If a rival has the name and the grave is untouched
  since the create was prepared, no copy has taken effect. None will, because the rival's deletion would touch the grave.
  The answer is then *exists*, for certain. It costs one more read of etcd, and only in a lost race.

A timeout stays in doubt, and so does a resent create that meets a deletion. A caller that only wants the session to exist then resumes it.
