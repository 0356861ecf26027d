# H4046: a `shardkeep rewind` that was refused had fenced the owner

An independent test of the clients, by a model, rewound a session to a snapshot that differed in 16,385 blocks. The command said to fork instead, but the running owner was fenced, and its label was gone.

**The cause.** The command resumed the session before anything had checked a commit's limits.

**The fix.** It first compares the versions of the session's blocks with the snapshot's, on read-only handles. The libraries and HTTP rewind through a handle that is already the owner, and fence nobody.

**What is left.** The rewind still decides after the resume. It can refuse then if the owner has written past the limits meanwhile, or if blocks whose headers are lost kept the command from comparing.

**What it cost.** The command lists the session and the snapshot once more.

**Tests.** `test_a_rewind_beyond_a_commits_limits_fences_nobody`, which fails without the fix.
