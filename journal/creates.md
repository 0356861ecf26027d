# A create that lost to a rival is not in doubt

**A resent create that meets a rival asks the name's grave, and can then say *exists* for certain.**

**The problem.** A create's request is hedged and resent. If a later copy is refused, an earlier one may have made the
session, and somebody may have deleted it since. Trying again would then create it twice, which the simulator once saw
([bugs](bugs.md)). The first cure called every resent create *in doubt* if it met a rival or a deletion. But two workers that
start one session at once on a busy cluster are ordinary, and neither `shardkeep put` nor the checkpointer expected that answer.

**The options** (reasoned).

- Leave it to each caller. Every program that does "create or resume" would need the same extra case.
- Keep the id of every deleted session in etcd. That settles all but timeouts, and grows without bound.
- **Chosen:** ask the name's grave, a key that every deletion touches. If a rival has the name and the grave is untouched
  since the create was prepared, no copy has taken effect. None will, because the rival's deletion would touch the grave.
  The answer is then *exists*, for certain. It costs one more read of etcd, and only in a lost race.

**What stays in doubt:** a timeout, and a resent create that meets a deletion. Names share 65,536 graves, so rarely the deletion
is another name's. The library cannot settle these without risking a second effect. A caller that only wants the session to exist can: it
resumes, and makes a new create if nothing is there. `shardkeep put` and the checkpointer now do.

The simulator's referee used to let a create that said *exists* take effect all the same. It now holds it to be a definite failure.
