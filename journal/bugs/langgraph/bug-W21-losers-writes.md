# W21: a DeltaChannel showed the writes of a run that had lost

**How it showed.** Two runs executed one step, and the history had the loser's writes in place of the winner's. A fenced run's
write could also enter the history later. Found by the outside review of `0f9f5e8`.

**The cause.** Both tasks have one id, and the first writes count, while the first checkpoint won. A late write was also accepted
whenever its saver had stored the latest checkpoint, of whichever run.

**The fix.** Under [the rule for runs](bug-W19-overtaken-runs.md), the run whose writes are first is the one that wins, and runs
on one saver are told apart.

**Tests.** `test_the_writes_of_the_run_that_wins_are_kept` and
`test_an_overtaken_run_adds_nothing_whichever_worker_takes_a_later_turn`.

**The cost.** It is that of the rule. No other attempt was made.

**What further testing found.** The first fix missed a result of over 2 MiB that was half stored when the other run read the
thread. A record now counts from its last block. Test:
`test_a_run_that_reads_while_a_large_result_is_half_stored_is_fenced_by_it`.
