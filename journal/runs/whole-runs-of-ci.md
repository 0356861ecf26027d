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
| 58068eaa | The same, at a load of 110 to 280 | **Failed,** and was ended after about 20 minutes for a run on the mended code |

| Run | Failure | Cause, and what was done |
|---|---|---|
| Both | The journal's index | It had not been written again |
| First | One case in C, and five of the upgrade from 0.2.0 | They gave seeds without the cluster's id, which is now required |
| First | `test_unequal_stages_are_refused` | A race that any run could have lost. Each of vLLM's workers rounds the host buffer down to its own rows, and the first makes the file. If that was the smaller, the other gave up before our tier was asked. The size now suits both, and both orders are forced. With the old size, one of the two forced orders fails |
| Second | Five of `GapInABusySession` | Their set-up waited for a roll to leave the steward, which rolls now keep. It now holds back the probes to the old holders |
| Second | `BrokenLinks`, with seed 6 | Three bulk blocks kept one fragment too many for over five minutes. Their steward had been accused by the other end of a broken link until that healed, and such a steward trims only five to ten minutes later, by design. The test now allows that case, for a surplus alone |

## The report of a failure

CI's output used to begin with the installation and the stages that had passed. It now begins with the first test that failed, its statement, its error and its programs' last words, within 500 characters. A sanitizer's whole report follows.
After 75 minutes it names the stages that are still running. The schedule is unchanged: each test of real time now has a session of its own, so Linux gives it a fair share beside the builds.
