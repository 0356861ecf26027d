# W18: a `get` that failed emptied the file behind a symbolic link

**How it showed.** A `get` of a lost session into a link left the last good copy empty. Found by the outside review of `0f9f5e8`.

**The cause.** Whatever was not a regular file was written in place, as a pipe must be, and a link counted as such.

**The fix.** `get` follows links to the file, and replaces that whole or not at all (`app/cli/replace_file.h`). Links in `/proc`, such as
`/dev/stdout` leads to, are still written in place, because their owner has the file open.

**Tests.** `test_a_get_that_fails_leaves_the_file_as_it_was` and `test_a_get_writes_through_links_and_keeps_the_permissions`.

**The cost.** The user must be allowed to write in the folder that the link leads to. No other attempt was made.

**What further testing found.** By reading, following links by hand would get around `fs.protected_symlinks`. The kernel is now
asked to follow them first. No test shows that, since it needs a setting of the whole machine.
