# H9: one damaged manifest stopped the repair of other sessions

After all nodes had restarted, none learned the manifests of its sessions, and `status` said that repair was idle.
The outside review of `0f9f5e8` found it.

**Cause.** Manifests are read in batches, one that could not be parsed failed its batch, and the cache tried that same batch
for ever. The proofs for freeing and the orphan sweep had the same flaw.

**Fix.** Each manifest of a batch has its own result. The cache tries an unreadable one again every 30 s, the collector
frees nothing of it, and the sweeper raises an alarm for a damaged one, and names it. At first it forbade no stop, which was a
mistake ([L38](../operating/bug-L38-reboots-beside-a-damaged-manifest.md)).

**Tests.** `damaged_manifest`, and `DamagedManifest.*`, in which the session returns once its value is put back.

**Removing such a session.** At first `rm --force` could not, because a deletion names the id in the manifest. It now names the damaged
value's revision, so a late copy cannot remove a value that was put back, or a newer session. It must also fence ([L11](../verdicts/bug-L11-forced-deletion.md)).
So the gateway asks all members for their slots of that name, between two reads that find the same damaged value, and the client sends those
slots the deletion notice once the key is gone. Holders free the memory by their usual proof. `ForcedRemoval.*` and `DamagedDeletion.*` show it.

**Cost (reasoned).** Such a deletion sends one request to every member. Nodes of an older release do not name their slots, so it waits until
the upgrade has reached all but as many racks as the tolerance.
