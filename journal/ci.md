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
