# W1945: over HTTP, a request that is held back whole can undo later writes

**How it shows.** A proxy keeps an overwrite, so its caller repeats it and then overwrites the block again. The original arrives last, and wins.

**The cause.** A repeat withdraws only an original whose head has reached the server. One that comes later has the same bytes as a new request, and the same generation.

**It is open,** since no cure is both simple and sure (all reasoned):

| Cure | Why not |
|---|---|
| Callers number their writes | The server stores nothing. After its restart, the original could be the first request, and claim the session |
| A write states the block's version | A rewind brings versions back, and a truncation has none |
| A write states the end of the log that it expects | Sure, and probably the way. The library has no such value yet, and a caller could no longer overwrite two blocks at once |
| The server claims anew for each overwrite or truncation | Sure. But each would cost a resume, and raise the number with which callers fence other systems |

A resume before the repeat is sure, as it is after *in doubt* in the library.

**Test.** `test_a_request_that_was_held_back_whole_undoes_nothing` is expected to fail. Its control resumes.
