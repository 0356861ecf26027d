# H903: a disk's index can outgrow its room

**Found by** the project's CI, in one run of four. It is open.

**How it showed.** On file systems of exactly their `disk`, two nodes stopped with "No space left on device" while they wrote their index.

**Cause.** It is not traced, and no fix was tried. The likeliest is that the index now [borrows space](bug-S602-H607-the-index-had-a-fixed-share.md).
An independent test of that change, by a model, had seen a folder reach 32,456 of its 32,768 KiB.

**Test.** `test_a_node_stays_within_the_size_of_its_disk[exact]`, which shows it only now and then.
