# W955: SGLang's backend, attached late, could miss a change of the weights

**Found by** a reading of the connectors, by a model. It was shown on SGLang's classes, and not on a running server.

**How it showed.** A running scheduler attached the backend between `begin_weight_update` and `end_weight_update`, or after its weights' memory had been
released. The backend then used the keys of the weights of the start.

**Cause.** The backend watches only from its import on. Of earlier changes it knew by a note that SGLang leaves when an update *ends*.

**Fix.** It also asks the scheduler whether an update is open, and whether the weights were ever released.

**What it left.** A reset of the weights, and an update of only a draft model, are [W959](bug-W959-sglang-attached-after-a-reset.md).
To distrust every late backend would end all sharing for those who attach it that way.

**Test.** `test_so_does_one_that_is_attached_within_an_update_or_after_a_release`, which fails without the fix.
