# Whole runs of CI while 0.4.0 was landed

Each run began in a clean clone, on one machine of 32 cores. A commit cannot list its own run, so the newest is missing here.

## The four refusals before

| Test | Cause | Fault |
|---|---|---|
| `ChainOfCallbacks.LeavesNoHoleIfAnotherCallbackBeginsAPipeline` | A client's helping thread had ended, and was not joined at the exit (T4060) | The product's |
| `test_a_session_that_was_left_halfway_is_recovered_whole` | A killed node of 0.3.0 keeps its arena's lock for a moment (H916) | That release's |
| The demo | One waiting session passed for a large failure (H1740) | The product's |
| `test_one_of_several_tools_may_change_an_argument_in_place` | Its tools raced, with PostgresSaver too | The test's |

The censuses of [the C++ tests](census-of-the-native-tests.md) and of [pytest's](census-of-the-python-tests.md) have the counts.

## The runs

| Commit | Beside it | Outcome |
|---|---|---|
| 1f166c1d | Both censuses and many builds, at a load of 300 to 400 | **Failed,** and was ended after 44 minutes, before ASan, the fuzzers, the models, the lint and a third of the planted bugs had run |
| 58068eaa | The same, at a load of 110 to 280 | **Failed,** and was ended after about 20 minutes for a run on the mended code. Its tests of real processes ran on to their end |
| f8204ea3 | Those tests, and trials of their failures | **Ended** after 21 minutes, since it still had those failures. Its tests of real processes and its models were stopped, ASan was unfinished, and the lint had not begun |
| b9862ec3 | Repetitions of four mended tests | **Ended** after 12 minutes with no failure so far, to take up that reading's verdicts on three tests |

| Run | Failure | Cause, and what was done |
|---|---|---|
| Both | The journal's index | It had not been written again |
| First | One case in C, and five of the upgrade from 0.2.0 | They gave seeds without the cluster's id, which is now required |
| First | `test_unequal_stages_are_refused` | A race that any run could have lost. Each of vLLM's workers rounds the host buffer down to its own rows, and the first makes the file. If that was the smaller, the other gave up before our tier was asked. The size now suits both, and both orders are forced. With the old size, one of the two forced orders fails |
| Second | Five of `GapInABusySession` | Their set-up waited for a roll to leave the steward, which rolls now keep. It now holds back the probes to the old holders |
| Second | `BrokenLinks`, with seed 6 | Three bulk blocks kept one fragment too many for over five minutes. Their steward had been accused by the other end of a broken link until that healed, and such a steward trims only five to ten minutes later, by design. The test now allows that case, for a surplus alone |
| Second | `test_status_says_why_etcd_cannot_be_used*` | A new bug of the product, from L1130's fix ([H4180](../bugs/rollback/bug-H4180-a-refused-certificate-was-dialled-for-ever.md)) |
| Second | `test_nodes_keep_a_later_session_for_a_newer_snapshot` | It waited for one wording of the alarm, and nodes may now notice the restore by its new log first. It takes either for a restore, and a new case with a copied folder demands the old one |
| Second | `test_reboots_that_ok_to_stop_allows*` **never ended** | Its set-up repeated until a roll left all its holders by chance, and rolls now keep the steward. It now drains them for that roll |
| Second | `test_a_further_flap_costs_no_repair`, with one fragment rebuilt | It is older: 1 of 8 runs on 948a51a3, and 2 of 44 since. The one failure with counters had a hedged write, and the flapping rack in the last spare slot of every session. We infer that the hedge went there. Allowing one fragment for each hedge was rejected by an independent reading. The test now checks those slots, leaves out a session whose write met a late node, and still demands that nothing is rebuilt |
| Third | The planted bug `ADroppedExtentProvesThatAWriteFailed` was not caught | R29's check of the session's length now also stops it, in a story with an append. A new scenario has an overwrite, and catches it |

## The report of a failure

CI's output used to begin with the installation and the stages that had passed. It now begins with the first test that failed, its statement, its error and its programs' last words, within 500 characters. A sanitizer's whole report follows.
After 75 minutes it names the stages that are still running. The schedule is unchanged: each test of real time now has a session of its own, so Linux gives it a fair share beside the builds.
