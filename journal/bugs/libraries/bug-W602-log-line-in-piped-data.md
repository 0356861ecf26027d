# W602: a log line landed in piped data

**Found by** an independent test of access control, by a model.

**How it showed.** `ca.pem` was unreadable for a moment during `get` or `export` to a pipe. The warning went into the middle
of the data, and the command exited 0.

**Cause.** spdlog's default logger writes to the standard output, and only a node replaced it.

**Fix.** A client has one line to log, and writes it to the standard error with a logger of its own. The default one may be
the application's, so the library leaves it alone. The program sets the default to the standard error for all commands,
which also takes warnings out of the output of `found` and `up`.

**Cost.** None.

**Test.** `test_a_warning_about_the_authority_goes_to_the_standard_error`.
