# CI side by side

## The problem

`.ci/run` took 44 to 58 minutes for about 27,000 seconds of processor time, which is 14 minutes of 32 cores. Its stages ran one after
another. Some mostly wait (`test-bugs` kept 3.5 cores busy), and others end in a long tail on one core. Three of its last five runs
had failed, each on one unsteady test.

## What was done

- **Stages run side by side,** the longest chain first. Each stage of tests has its own namespaces, so ports, shared memory and process
  ids cannot clash, and a stage leaves nothing running.
- **Priority takes the place of isolation.** Tests of real time run at the normal priority, simulated ones at nice 10, and compilers,
  Spin and clang-tidy at 19. The kernel then gives the waiting tests their cores at once, and the rest fills the gaps. Fixed sets of
  cores were the alternative, and were not built: those of the waiting tests would idle.
- **The simulator's watchdog counts processor time.** It had counted the wall's, and had failed good seeds at a low priority.
- **ccache is shared** between checkouts and with the wheel. With a warm cache, a second checkout built the simulator in 4 s and the wheel in
  14 s (measured once). The last release's package is kept in the user's cache.
- **`tools/repeat`** runs copies of a test beside busy loops. With room in its captures, `DscpOnTheWire` passed 40 runs of 40 that way on four
  cores. It had failed 70 of 3,000, so that sample is small.

## What it takes

Each was measured once, from a clean clone of `b7b346bf`, and passed.

| Run | Minutes |
|---|--:|
| `.ci/run` on 32 cores, as the project's CI | 11.5 |
| The same with an empty compiler's cache and no package of the last release, beside five other checkouts' builds and tests | 29.5 |
| `make test` on two cores, already built | 18.6 |

The cold run used 29,900 seconds of processor time, which is 15.6 minutes of 32 cores.

## What lost

Precompiled headers, with the standard library, protobuf, spdlog and GoogleMock in one header. These are seconds for one file, measured
once each, beside other compilers:

| File | -O2 | -O2, precompiled | -O1 | -O0 |
|---|--:|--:|--:|--:|
| `paxos/mark.cc` | 2.1 | 1.4 | 2.1 | 2.2 |
| `log/log_end.cc` | 4.9 | 5.4 | 4.5 | 5.1 |
| `restores_test.cc` | 17.4 | 14.4 | 13.3 | 12.8 |

The large files spend their time on templates, so they gain a sixth at most. ccache would need looser checks to work with such a header, and
it would hide missing includes. A whole build takes 50 minutes of one core, and a change to any `.proto` repeats nearly all of it.

## Filing the tests by mechanism

Fixed bugs had stayed in `tests/bugs`, so verdicts were tested in two programs, and 76 files of Python lay in one folder. Now `tests/scenarios` and `tests/processes` have a folder for each
mechanism, and 288 tests have new names. Before and after the splits and renames there were 2,578 tests, with the same 18,122 assertions and numbers in C++.

| Choice | Why |
|---|---|
| One program for all scenarios, and not one for each folder | A test is found by its name alone. Each planted bug links all of them, which takes 0.8 s, against about 5 s to compile its file |
| `make check` leaves out what the sanitizers leave out | The fixed bugs were not part of it before, and those tests are about half of the scenarios' time |
| An open bug on real processes stays in its mechanism's folder | It needs that suite's isolation |

The merge had two traps. Two suites of one name but with different fixtures fail in one program, which would also have made a planted bug look caught. And a label that is set by a pattern
caught one more test, which would have left the sanitizers unnoticed. A search of the names found the first, and comparing ctest's lists the second.

## Repeating the newer tests of real time

These ran on five cores beside five busy processes, on a machine with a load of up to 200. Those with a star also ran ten at a time beside twenty.

| Tests | Runs |
|---|--:|
| The worker threads* | 300 |
| Transfer and versions in Python* | 70 |
| Eviction on real nodes | 60 |
| Transfer on the command line* | 40 |
| The chunk store* | 30 |
| `ThreadedClient`, and all of `access_test` | 15 each |
| C and Go, the full file system, all of `net_test`, open streams, and the commands for nodes, security and sessions | 10 each |
| The lab's power cut of a site | 6 |

One run failed. Its cluster did not start, within 52 ms, while a build was replacing the program. With so few runs, a test that fails once in a hundred may have been missed.
