# L841: `status` and `/readyz` let a rolling reboot erase spared sessions

**Found by** an independent test of the fix of [L723](bug-L723-reboots-erase-spared-sessions.md) on the real programs, by a model.

**Cause.** A node objected only to a question that named it. `status` and `/readyz` ask whether any node may stop.

**Fix.** It objects to that question too. The objection is counted apart, and a node that has run since before the epoch ignores it for its own readiness.
Otherwise no node would be ready after a rollback.

**Cost.** A node that reboots or joins after the rollback is unready until `--free-later-sessions`. A tool that goes only by `/readyz` still reboots its first rack,
which is within the tolerance.

**Test.** `Safeguard.StopsARollingRebootThatGoesByStatusOrReadiness`.
