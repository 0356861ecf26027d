# S8: other users could read the draft of a `get`

**How it showed.** During a `get` into a private file, the draft beside it had the umask's mode. It stayed after Ctrl-C. Found by the outside review of `0f9f5e8`.

**The cause.** The draft got the old file's mode only when it was complete, and a signal ran no clean-up.

**The fix.** The draft has mode 600, and no name until it is complete, so it vanishes however the program ends
(`app/cli/replace_file.cc`). It then takes the old file's owner, group and mode. On a file system that has no nameless files, such as NFS,
a draft with a random name and mode 600 can still stay behind.

**Tests.** `test_a_get_into_a_private_file_leaves_no_copy_that_others_can_read`. The fix costs nothing, and no other attempt was made.
