# L723: a rolling reboot erased the sessions that were being spared

**Found by** an independent test of [the safeguard](../../decisions/rollback/rollback-safeguard.md) on the real programs, by a model.

**How it showed.** Without disks, `ok-to-stop` allowed each reboot while sessions were "kept on the nodes". A newer snapshot then found nothing of them.

**Cause.** Such a session has no manifest, and so no steward to repair it or to object.

**Fix.** A node without a disk objects to its own stop while it spares a session. Readiness is left alone, since the session would keep every node from getting
ready after a rollback. Failures still wear such a session down, because repair needs a manifest.

**Cost.** Rolling reboots wait for `--free-later-sessions`.

**Test.** `Safeguard.LetsNoNodeBeStoppedThatSparesASessionInItsMemory`.
