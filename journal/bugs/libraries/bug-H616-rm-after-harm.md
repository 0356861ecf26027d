# H616: `rm --lost` named nothing if interrupted, and `rm` could not delete a damaged publication

**Found by** an independent test of the real programs, by a model.

**Causes.** `rm --lost` printed only what the call returned at its end. And the gateway looked for damage only at the name's own key.
For a session that began as a draft that is a sound link, so it refused as if etcd were slow.

**Fix.** `remove_lost` can report each deletion, and the command prints and flushes it at once. `find_damage` follows the link, so the
gateway fences and erases the manifest under its stored name, and then removes the link.

**Cost.** The command's names are no longer sorted. Deletions that are under way at an interruption may still go unnamed.

**Tests.** `test_rm_lost_prints_all_that_it_has_deleted` and `test_rm_takes_the_name_that_ls_shows`. Both fail without the fix.
