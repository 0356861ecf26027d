# H51: a `restore` could wait twice its timeout for the first block

**How it showed.** A `restore` on a read-only handle with a timeout of 4 s failed after 7 s, without having read a block. Independent
testing of the clients suspected it.

**The cause.** The timeout applies to each block. But a restore first refreshes its handle, or waits for an owner's listing, and that step had a whole timeout of its own.

**The fix.** That step and the first block share one timeout, as they do in a stream.

**Tests.** `SlowRestore`.

**The cost** (reasoned). A restore that used to need both timeouts now fails as *unavailable*.
