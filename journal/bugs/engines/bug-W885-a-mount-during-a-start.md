# W885: weights that were mounted during an engine's start passed for the loaded ones

**How it showed.** An engine loaded its model, other weights were mounted over that folder, and only then was the fingerprint taken. The engine shared its chunks with servers of the new weights.
A model found it while fixing [W613](bug-W613-weights-changed-during-a-start.md).

**The cause.** None of our code ran before the engine loaded. Afterwards only the times of inodes tell of a change, and a mount has none.

**The fix.** Both engines call plugins before they load, so the package now is one (`_start.py`). It notes the table of mounts, and the device, inode and time of each of the model's files. If those differ when
the fingerprint is taken, the server shares nothing. That needs no clock, so it also sees the model's files change on a file server that lags, and the move of a folder far above them. If the plugin is turned off,
a model on a mount counts as changed, unless that is the root or a folder like /tmp.

**The options that lost,** all reasoned. To distrust every mount would end sharing in all containers. A `.pth` file would run in every Python program. A hash of the tensors would have to be agreed among
ranks, which cannot be tested without GPUs.

**The cost.** Each process of an engine imports the package, even if it does not use it. Whoever lists an engine's plugins must add `shardkeep`.

**Tests.** `test_mount_during_a_start.py`.
