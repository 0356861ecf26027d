# L4021: a commit or a rewind that changed nothing did not keep its session

An independent check of the promises, by a model, rewound an idle session twice a second. With a time to live of 5 s, it expired half a second after an acknowledged call.

**The cause.** Such a call has no record, so it only confirmed the owner, as a read does.

**The fix.** It now also touches a session that can expire or be evicted, which costs that call one more round. A truncation to the present length would have stored a header for each call.

**Tests.** `EmptyChange.CountsAsAUseIfItIsACommitOrARewind`.
