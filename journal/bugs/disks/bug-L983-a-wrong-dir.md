# L983: a wrong `dir` made every session *lost*

**Found by** an independent test of [L952's fix](bug-L952-a-wrong-disk-dir.md), by a model, on three and on nine nodes.

**How it showed.** After a power cut all nodes were started with a mistyped `dir`, which by default has the disk too. Each drew a new id and replaced the member of
its name. Every session was *lost*, and stayed so after the path was corrected.

**Cause.** The note is in `dir`, so it was missing. The member's record in etcd held back only a node with the same path.

**Fix.** A node with a disk does not replace a member with a disk whose path is another, unless that member was forgotten or the operator has created `moved`. It exits as
*unavailable*. A renamed folder has the member's id, and is accepted as before.

**Cost.** A new machine that takes a member's name with another `dir` needs `forget` or `moved`. If it joined by `forget` and etcd is then rolled back to before that, its next start needs one of them again.

**What it cannot tell.** A node that has both a wrong `dir` and no `disk` passes for a new machine without a disk.

**Tests.** `test_a_wrong_dir_on_all_nodes_loses_nothing_and_a_renamed_one_is_accepted` and `test_a_new_machine_may_have_another_dir_on_the_operators_word` fail without the fix.
