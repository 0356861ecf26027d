# H3058: a create was *in doubt* although nothing had been deleted

An independent census of the tests, by a model, saw the demo's create end so in 2 of 32 runs with slow flushes under etcd. With nodes that stood still while another restarted, 7 of 423 creates did.

**The cause.** A create is refused if one of its nodes has registered again since it agreed. If the request had gone out twice, the client could not tell that refusal from one for a deletion, after which an earlier copy may have succeeded.

**The fix.** If no tombstone of the name has been written, and the name is free, no copy has succeeded. None will, since the new registration stays. The gateway says so, and the client places the session anew. It says so only if it knows every holder,
so that its conditions are among those of any other gateway, and only if its etcd had reached the create's revision. An independent reading, by a model, found no way to create twice or to revive a deleted name.

**What remains.** A fork, an absent slot, an unknown holder or a new epoch still gives a needless *in doubt*. No test fails if the guard `is_final` is forced true.

**Tests.** `Creation.AResentCreateThatMeetsARestartOfItsNodesIsNotInDoubt`, `Creation.ACreateWhoseSessionWasDeletedIsInDoubtAlthoughItsNodesHaveRestarted` and `Creation.ACopyThatWasRefusedForGoodDoesNotTakeEffectLater`.
