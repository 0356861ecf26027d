# W17: commands exited with 0 although their output was lost

**How it showed.** `ls`, `status` and `token` succeeded with their output on a full disk. Found by the outside review of `0f9f5e8`.

**The cause.** The output waited in a buffer until the program's exit, where nobody looked at the error.

**The fix.** The program flushes before it exits, and a failure gives exit code 1. `put` is the exception: its file is stored even if its
one line of output is lost, and a failure would have it stored twice.

**Tests.** `test_a_command_whose_output_is_lost_does_not_exit_with_0` and
`test_a_put_that_has_stored_its_file_succeeds_although_its_output_is_lost`. The fix costs nothing, and no other attempt was made.

**What further testing found.** `put` still failed if its terminal or its pipe's reader had gone. It now ignores that too. Test:
`test_a_put_that_has_stored_its_file_succeeds_although_its_reader_is_gone`.
