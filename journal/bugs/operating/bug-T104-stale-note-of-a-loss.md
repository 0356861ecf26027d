# T104: `status` went on counting a lost block of a deleted session

**How it showed.** Random history 9300799 failed as *status*. Minutes after the only session had been deleted, `status` still said that a block is lost.

**The cause.** Holders keep a note of a session's lost blocks, until its steward counts none or the session has left them. One holder had not been told to
trust a restored etcd. Such a node frees nothing and takes no deletion for true, so it kept its note until its next restart.

**The fix.** A node with that alarm keeps no notes. They only bridge a change of stewards, and the other holders still have theirs.

**Tests.** `Status.ForgetsTheLossesOfADeletedSessionBesideANodeWithAnAlarm`.

**The cost** (reasoned). None, since only reports use the notes.
