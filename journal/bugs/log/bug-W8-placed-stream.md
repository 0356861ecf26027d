# W8: a stream left unverified bytes in its caller's memory

**How it showed.** A C++ stream with `place` that failed left parts of blocks in the caller's memory, and went on writing
there after its `next` had been cancelled. The outside review of `0f9f5e8` found it. The simulator's streams have no `place`.

**The cause.** A read wipes its buffer when it fails, but not when it is cancelled, and a stream cancels the reads that
are ahead. A `next` that ran out of time did not stop them at all.

**The fix.** The stream remembers where it has placed each block. When it fails, it stops its reads and zeroes every block
that the caller cannot have been given. A `next` that times out or is cancelled fails such a stream. A stream without
`place` can still be continued, which Python's iterators need. Two more places had the mistake. A stream that is dropped
now zeroes its unfinished blocks. And a read of any kind whose block is overwritten meanwhile zeroes what it had of the
old version, which could remain behind a shorter one.

**Tests.** `PlacedStream` and `PlacedBlocks`.

**The cost** (reasoned). A stream that fails or is dropped writes zeros over at most what it reads ahead, 64 MiB by
default, on the client's thread.
