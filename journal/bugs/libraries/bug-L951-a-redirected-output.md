# L951: `get s /dev/stdout >> log` emptied the log

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** The log had only the session's bytes, and the command succeeded. `export` and Python's `export` did the same. In a loop whose
output went to one file, each command erased what the one before had written.

**Cause.** On Linux, to open `/dev/stdout` opens its file anew, and `OutputFile` did that with `O_TRUNC`.

**Fix.** If the path stands for the standard output or error, or for a descriptor that appends, and that is a regular file, `OutputFile`
writes through a copy of the descriptor. Any other `/dev/fd/N` is still written from its start.

**Cost.** A program that hands a file to the command as its output must rewind it before reading, as with `-`.

**Test.** `test_a_backup_to_a_redirected_output_keeps_what_others_write`, whose nine cases fail without the fix.
