# H23: Python aborted at its exit while a daemon thread's calls kept failing

**How it showed.** A program whose daemon thread polled for a missing name ended with SIGABRT. Found by the outside review of
`0f9f5e8`.

**The cause.** Errors were made by Python code that ran inside a C++ handler. At its exit the interpreter ends a daemon thread
wherever that runs Python code, which C++ does not allow there.

**The fix.** The binding makes an error without running any Python code.

**Tests.** `test_the_interpreter_exits_cleanly_while_a_daemon_threads_calls_fail`. An older test sent Ctrl-C into the Python code
that is now gone. `test_no_python_code_runs_while_an_error_is_being_converted` replaces it.

**The cost.** There is none. No other attempt was made.
