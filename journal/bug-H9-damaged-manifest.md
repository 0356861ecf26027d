# H9: one damaged manifest stopped the repair of other sessions

After all nodes had restarted, none learned the manifests of its sessions, and `status` said that repair was idle.
The outside review of `0f9f5e8` found it.

**Cause.** Manifests are read in batches, one that could not be parsed failed its batch, and the cache tried that same batch
for ever. The proofs for freeing and the orphan sweep had the same flaw.

**Fix.** Each manifest of a batch has its own result. The cache tries an unreadable one again every 30 s, the collector
frees nothing of it, and the sweeper raises an alarm for a damaged one, and names it. At first it forbade no stop, which was a
mistake ([L38](bug-L38-reboots-beside-a-damaged-manifest.md)).

**Tests.** `damaged_manifest`, and `DamagedManifest.*`, in which the session returns once its value is put back.

**Cost (reasoned).** None. `rm --force` still cannot remove such a session, because a deletion names the id in the manifest.
`ForcedRemoval.Takes*` shows that, and is expected to fail. A fix needs a deletion that names the damaged value's revision
instead, or a late copy of it could remove a newer session of that name.
