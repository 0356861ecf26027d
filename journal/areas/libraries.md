# The libraries and the command line

**What holds now.** The Python binding [only starts calls](../decisions/libraries/python-binding.md), and Python waits on a descriptor, so
the client's thread never touches the interpreter. [The C interface](../decisions/libraries/c-interface.md) checks its pointers, and makes
the C++ call with no copy. The shared objects carry private copies of their libraries.

**What lost.** Sharing the system's libraries with the host.

**What its bugs have in common.** The library lives in somebody else's process, which forks, exits, runs out of descriptors or has symbols
of the same names. The commands' bugs are mostly output that was lost or replaced without an error.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [The C interface blocks, and the caller owns its errors](../decisions/libraries/c-interface.md)
- [Sessions over HTTP](../decisions/libraries/http.md)
- [The Python binding waits on a file descriptor](../decisions/libraries/python-binding.md)
- [A slow call is explained afterwards, from the requests that were awaited](../decisions/libraries/slow-calls.md)

## Bugs

- [W7: `put` said that nothing had happened, with a part of the file stored](../bugs/libraries/bug-W7-partial-put.md)
- [S8: other users could read the draft of a `get`](../bugs/libraries/bug-S8-private-draft.md)
- [H11: a tensor without memory of its own crashed Python](../bugs/libraries/bug-H11-tensor-without-memory.md)
- [H12: three ways to crash or hang the C++ client](../bugs/libraries/bug-H12-cpp-crashes.md)
- [W17: commands exited with 0 although their output was lost](../bugs/libraries/bug-W17-lost-output.md)
- [W18: a `get` that failed emptied the file behind a symbolic link](../bugs/libraries/bug-W18-get-through-a-link.md)
- [L22: a hangup deleted a cluster that was started with `nohup`](../bugs/libraries/bug-L22-nohup.md)
- [H23: Python aborted at its exit while a daemon thread's calls kept failing](../bugs/libraries/bug-H23-abort-at-exit.md)
- [H25: one rack could block operators' commands, and a frozen node repeated an old one](../bugs/libraries/bug-H25-operators-commands.md)
- [H28: `undrain` did nothing, and `update-racks` stuck](../bugs/libraries/bug-H28-undrain-and-update-racks.md)
- [H43: Python's `read` could take twice its timeout](../bugs/libraries/bug-H43-python-read-timeout.md)
- [H50: in C++, a write in the child of a fork could hang](../bugs/libraries/bug-H50-write-after-a-fork.md)
- [H51: a `restore` could wait twice its timeout for the first block](../bugs/libraries/bug-H51-restore-timeout.md)
- [W85: `get` without a standard output succeeded](../bugs/libraries/bug-W85-closed-output.md)
- [W166: a stream gave further blocks after its client was closed](../bugs/libraries/bug-W166-stream-of-a-closed-client.md)
- [H167: `connect` threw an exception if the process had no descriptor left](../bugs/libraries/bug-H167-connect-without-descriptors.md)
- [H195: without a free descriptor, a Python call raised a bare `OSError`](../bugs/libraries/bug-H195-bare-oserror.md)
- [W602: a log line landed in piped data](../bugs/libraries/bug-W602-log-line-in-piped-data.md)
- [H606: a fork beside another thread's first call wedged the child](../bugs/libraries/bug-H606-fork-beside-a-first-call.md)
- [W607: after a fork, a session had no blocks](../bugs/libraries/bug-W607-a-size-of-zero-after-a-fork.md)
- [L610, W609 and S603: four ways to replace a file](../bugs/libraries/bug-L610-one-way-to-replace-a-file.md)
- [L611: a reboot deleted the cluster of `up --disk`](../bugs/libraries/bug-L611-signal-deletes-disks.md)
- [H612: a cancelled import was never freed](../bugs/libraries/bug-H612-cancellations.md)
- [L612: `down` of a copied folder destroyed the original](../bugs/libraries/bug-L612-copied-folder.md)
- [H613: loading libshardkeep.so beside the Python package aborted the process](../bugs/libraries/bug-H613-two-clients-in-one-process.md)
- [H614: a mapping could not grow after a restore into it](../bugs/libraries/bug-H614-advice-split-the-callers-mapping.md)
- [H616: `rm --lost` named nothing if interrupted, and `rm` could not delete a damaged publication](../bugs/libraries/bug-H616-rm-after-harm.md)
- [H622: with TLS, calls in an exit handler timed out](../bugs/libraries/bug-H622-calls-in-exit-handlers.md)
- [W763: an export to an async file succeeded and wrote nothing](../bugs/libraries/bug-W763-export-to-an-async-file.md)
- [W764: C listed a session under another name](../bugs/libraries/bug-W764-zero-byte-in-c.md)
- [H765: the example in Go panicked on a slice of a struct's field](../bugs/libraries/bug-H765-go-slice-of-a-struct.md)
- [L822: the salvage of a wholly lost session replaced its backup](../bugs/libraries/bug-L822-an-empty-salvage-replaced-a-backup.md)
- [W901: three small wrong answers of the client and the command line](../bugs/libraries/bug-W901-small-answers-of-the-client.md)
- [W906: a session's name could break or forge the JSON of `du`](../bugs/libraries/bug-W906-a-name-broke-the-json.md)
- [H917: a silent peer kept a client's workers alive](../bugs/libraries/bug-H917-a-silent-peer-keeps-workers.md)
- [L951: `get s /dev/stdout >> log` emptied the log](../bugs/libraries/bug-L951-a-redirected-output.md)
- [W953: Python listed a name that is not UTF-8 as another session's](../bugs/libraries/bug-W953-names-that-are-not-utf-8.md)
- [H954: `rm a -- -x` was refused](../bugs/libraries/bug-H954-rm-and-two-dashes.md)
- [W958: a lazily negated tensor was stored with the opposite sign](../bugs/libraries/bug-W958-a-negated-tensor.md)
- [L1001: a host's `gf_mul` replaced the coder's](../bugs/libraries/bug-L1001-a-hosts-symbols.md)
- [W1945: over HTTP, a request that is held back whole can undo later writes](../bugs/libraries/bug-W1945-a-request-held-back-whole.md)
- [W2000: the server went on saying *lost* after a recovery](../bugs/libraries/bug-W2000-the-server-stayed-lost.md)
- [H2002: a snapshot that had timed out failed the next write](../bugs/libraries/bug-H2002-a-snapshots-two-timers.md)
- [L3008: a cancelled export spoiled the next one into the same file](../bugs/libraries/bug-L3008-a-cancelled-export-spoiled-the-next.md)
- [L3019 and L4044: C and HTTP gave a plain success for a truncation that left critical blocks with bulk parity](../bugs/libraries/bug-L3019-a-plain-ok-for-an-unprotected-window.md)
- [W3021: a `gather` behind a semaphore left a hole](../bugs/libraries/bug-W3021-a-gather-behind-a-semaphore.md)
- [H3036: `read`, `len` and cancellations stall asyncio's loop (open)](../bugs/libraries/bug-H3036-the-event-loop-stalls.md)
- [H3037: two C++ clients deadlock in each other's callbacks (open)](../bugs/libraries/bug-H3037-two-clients-deadlock-in-callbacks.md)
- [H3040: a failed allocation, or an export at the exit, aborts the process (open)](../bugs/libraries/bug-H3040-a-client-aborts-its-process.md)
- [H3041: closing a client fills the memory of all its waiting reads (open)](../bugs/libraries/bug-H3041-closing-touches-every-waiting-buffer.md)
- [H3043: nodes and clients crash on processors without PCLMULQDQ (open)](../bugs/libraries/bug-H3043-processors-without-pclmulqdq.md)
- [W4040: over HTTP, a recovery that had lost writes looked like a lost answer](../bugs/libraries/bug-W4040-http-hid-a-recovery.md)
- [W4041: `serve` said *not found* of a name whose session was being replaced](../bugs/libraries/bug-W4041-http-found-no-name-during-a-replacement.md)
- [H4042: with 65 tokens in turn, `serve` says *fenced* although nobody took over (open)](../bugs/libraries/bug-H4042-the-65th-token-is-fenced.md)
- [W4043: a write in C's queue passed a failure that had not been taken](../bugs/libraries/bug-W4043-a-failure-taken-out-of-turn.md)
- [W4045: `serve` stored a part of an upload as the whole block](../bugs/libraries/bug-W4045-http-took-a-part-for-the-whole.md)
- [H4046: a `shardkeep rewind` that was refused had fenced the owner](../bugs/libraries/bug-H4046-a-refused-rewind.md)
- [T4060: ThreadSanitizer reported a leaked thread if a program exited with a live client](../bugs/libraries/bug-T4060-threads-left-unjoined-at-exit.md)
- [W4143: tasks that are made behind a semaphore still leave a hole (open)](../bugs/libraries/bug-W4143-tasks-made-after-a-failure-leave-a-hole.md)
