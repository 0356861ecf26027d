# L607: a draft with lost blocks replaced an intact session

**How it showed.** Three racks rebooted during `import --replace`. It exited with 0, and the name then had lost blocks.
Found by an independent test of the real programs, by a model.

**The cause.** `publish` waited for the writes' acknowledgements, which may be minutes old, and never looked at the blocks.

**The fix.** `check_wholeness` lists the draft as a new reader would. The nodes verify their fragments, and a block that is
still in doubt is read, which gives the verdict. A draft with a *lost* block is discarded.

Reading every block lost because it doubles an import's traffic. Asking the steward lost because a paused or busy repair would stop publications.

The first fix verified nothing, and a second independent test published a lost block with two dead racks and one flipped bit.

The second verified only 1 GiB or 16,384 blocks, to stay within the call's timeout, and so still published a larger draft with three corrupt
fragments of one block. Now all of it is verified, and the timeout begins anew after each such part.

**What it cost.** Each publication has the nodes read the draft once. A loss after the check is a loss
after the publication, also while that waits for the old session's silent nodes.

**Tests.** The suites `DraftWithoutRacks` and `LargeDraft`.
