# W606: a deleted session stayed in the listing

**How it showed.** etcd filled up while published drafts were being deleted, and some names stayed in `sessions`.
Found by an independent test of the real programs, by a model.

**The cause.** The link was removed by a second transaction, whose error was ignored.

**The fix.** One transaction removes the manifest and its link. Passing the error on lost: a gateway that dies between the two, or an expiry, has no caller
to try again. The other steps of `src/core/manifests` were read, and none ignores an error.

**What it cost.** Such a deletion reads the link first, and writes once where it wrote twice.

**Test.** `Draft.ThatIsDeletedLosesItsNameEvenIfEtcdFillsAtThatMoment`.
