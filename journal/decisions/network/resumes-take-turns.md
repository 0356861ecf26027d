# Resumes in one process take turns

**A busy process lets 32 resumes or opens go on at a time, and one more whenever its thread is idle.** Before, of 4,000 that began together, the median ended after 6.9 s and the last after 7.2.
Each round waited for the same round of all the others. Their first appends then came at once too, and in four runs of five with 2,000 or 3,000 sessions some were refused as an overload.

| Option | |
|---|---|
| A fixed number at a time | Reasoned. Sessions with silent nodes would hold all turns for seconds, and a long path would bound the rate |
| A turn that ends after some time | Reasoned. A short one limits nothing on a busy machine, and a long one slows a long path |
| A number that doubles while nothing ends | Reasoned. A slow machine looks like a stall |
| **A fixed number, and more while the thread is idle** | Kept. It needs no timer, and never leaves the thread waiting while a resume could begin |
| Turns before the lookup | Reasoned. A lookup costs the client so little that it would begin thousands in the first idle milliseconds |

Measured on four cores of a machine whose load was over 100, with 24 nodes on the same cores, so only the order counts. 3,000 sessions are each resumed, read and appended to.

| Seconds until so many had ended | 1% | 10% | half | all |
|---|--:|--:|--:|--:|
| Before, in the one run of five that was not refused | 4.7 | 5.0 | 6.0 | 7.4 |
| After, two runs, of which none was refused | 0.4, 0.5 | 1.8, 1.5 | 6.0, 5.1 | 8.5, 9.3 |

So the first end early, but the median is still at 0.55 to 0.7 of the last, and whether the last is later is lost in the noise. Only the takeovers take turns, and reads and appends may queue up behind them (not traced).
The estimate by which a process refuses writes is unchanged, so thousands of appends at one instant may still pass for an overload.

[The tests](../../../tests/scenarios/takeover/many_resumes_test.cc) hold the order on a thread that is never idle, and that silent sessions delay no other.
