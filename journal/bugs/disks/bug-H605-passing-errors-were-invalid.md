# H605: a file system that was full for a moment kept a node down

**Found by** an independent test of the real programs, by a model.

**How it showed.** Another program filled the file system. The node ended, as it should. Its next start exited with 2, after which the
packaged unit tries no more.

**Cause.** The helpers for files and for the drive called every errno *invalid*.

**Fix.** One table in `file_error` makes a lack of space *full*, and a lack of other resources or a failing device *unavailable*. The drive
uses it, and sorts RocksDB's errors likewise. A `disk` that does not fit is *invalid* only if the file system could never hold it.
`get` and `export` still exit with 2 if they cannot write their file, since their other codes speak of the cluster.

**The option that lost** was to restart after any exit, which would hide a bad configuration in a loop.

**Test.** `test_full_file_system.py` fails without the fix.
