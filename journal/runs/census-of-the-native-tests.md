# A census of the C++ tests of real time

Under load alone, the only test that failed now and then was the one that CI had met, and its cause is mended. A slow etcd showed three more causes.
Each test of real time that is new in 0.4.0 has passed at least 20 runs under load. Six short ones have passed 500 under each sanitizer, and the seventh under one.

The census covers `net_test`, `access_test`, `cluster_test`, `api_test`, `etcd_test` and `drive_test`, without the tests whose names begin with `Long`. ThreadSanitizer
runs the first three. Each run was a new process in its own session, on five cores. Other builds and tests shared the machine, whose load average was 140 to 480 on 32 cores.
All counts are measured.

## What ran

*Load* is the tests at once plus the busy processes. 7 + 7 stands for CI's. The code changed during the census, so the last column says which it was:
**A** is 0.4.0 before this round, **B** has the fixes below, and **C** also has most of the round's other fixes.

| Build | Tests | Load, and faults | Runs | Failed | Code |
|---|---|---|--:|--:|---|
| release | all 372 | 7 + 7 | 372 | 0 | A |
| release | 17 new or changed | 7 + 7 | 68 | 0 | A |
| release | 3 new of TLS | 10 + 3, the test paused for up to 0.9 s | 205 | 0 | A |
| release | all 380 | 14 + 14 | 380 | 0 | B |
| release | 16 of the fixes and outages | 6 + 0 | 16 | 0 | B |
| release | 30 new or changed | 5 + 3, and 10 + 10 | 218, 390 | 0 | B |
| release | 32 short | 14 + 3, the test paused for up to 0.7 s | 320 | 0 | B |
| release | 16 new or changed | 10 + 3, nodes paused for up to 1 s | 160 | 0 | B |
| release | the 90 on clusters that freeze nothing | 3 + 0, nodes paused for up to 1 s | 90 | 0 | B |
| release | the 145 with etcd | 10 + 3, some of etcd's flushes take 3.5 s | 145 | **8** | B |
| release | 2 of `EtcdOutage` | 20 + 0, the same etcd | 26 | **12** | B |
| release | the same 2 | 8 + 0, one member's flushes take 1 s | 8 | 0 | B |
| release | the 145 with etcd | 8 + 0, some flushes take 3.5 s | 145 | 0 | tests B, nodes C |
| release | all 381 | 7 + 0 | 381 | 0 | C |
| release | the new one of `NodesOrder` | 4 + 0, the test paused for up to 12 ms | 500 | 0 | C |
| tsan | the test that CI had met | 14 + 7 | 100 | **1** | A |
| tsan | all 322, and all 323 | 7 + 7, and 14 + 14 | 322, 323 | 0 | B |
| tsan | 6 of exits and of the fixture | 14 + 14 | 180 | 0 | B |
| tsan | 18 short | 14 + 14 | 720 | 0 | B |
| tsan | 5 new short | 7 + 2 | 2,500 | 0 | B |
| tsan | the other 2 new short | 3 + 0, and 10 + 2 | 500, 500 | 0 | C |
| tsan | all 323 | 7 + 2 | 323 | 0 | C |
| tsan | 8 of exits, the fixture and outages | 7 + 2 | 146 | 0 | C |
| asan | all 375 | 7 + 7 | 375 | **1** | B |
| asan | 6 new short | 10 + 7 | 3,000 | 0 | B |
| asan | 4 of exits, and 22 new or changed | 6 + 0, and 5 + 0 | 12, 265 | 0 | B |

The table leaves out the runs that showed that a new test fails without its fix.

## What failed

| Failure | Times | Whose fault | Cause and cure |
|---|--:|---|---|
| `ChainOfCallbacks.LeavesNoHoleIfAnotherCallbackBeginsAPipeline`: a thread leak | 1 | Product | [A thread stayed unjoined while its client lived](../bugs/libraries/bug-T4060-threads-left-unjoined-at-exit.md) |
| The create of a session was *in doubt*, in five tests | 7 | Product | A slow etcd made the client send it again. Such a create now starts over if no copy can have succeeded |
| `EtcdOutage` with frozen members never ended | 12 | Rig | It waited for the state `T`, and a process under strace stops in `t` |
| `EtcdOutage.OfTheQuorumLetsASessionWithThreeSlotsDownResume`: the resume was *unavailable* | 1 | Test, by inference | The member that survived seems not to have heard of the session. The test now waits for that before the fault. 34 attempts did not repeat it, and 12 of those ended early for the two causes above |
| `AProgramExits`: LeakSanitizer reported the client | 1 | Test | The compiler dropped a pointer that nothing read. It failed for both kinds of seeds |

## What reading found

- [A stalled worker let a timeout overtake a reply](../bugs/network/bug-H4061-a-stalled-worker-hid-a-reply.md). A test now forces that.
- `TlsTest.ARequestPassesTheHandshakesThatWait` asserted an order on a real clock, where a stall of 0.5 s ends every handshake's wait. Its server's clock now stands still. No run had failed.

A census of 39d4699b had found four more, whose cures came with these. `NodesOrder` got a clock that stands still, and the fixture of `WatchedSocket` stops its loop once the socket is lent.
No client may outlive its test on a cluster, and each test of real time has a session of its own. [The rules](../../tests/README.md#steady-tests-in-c) come from both.

## What is not reached

- `NodesOrder.ServesOnlyTheLatestBulkyHintOfASessionAndRepairBeforeThat` came late, and has not run under AddressSanitizer. Nor has any of code C.
- AddressSanitizer did not run at twice CI's load. Paused nodes and the slow etcd met only the release build.
- The new tests on clusters have 13 to 16 runs each under AddressSanitizer. The changed ones of `Memory` and `Cancel` have 3 under ThreadSanitizer.
- New tests without real time, such as those of `LeanHandshake` and the guard, ran only in the rounds of all tests.
- Most old tests on clusters ran fewer than ten times. One that fails once in a hundred runs would probably have been missed.
- In the census of 39d4699b, four tests failed if nodes paused for over 0.5 s, because placement then chooses a narrower code: `Memory.HoldsBlocksOfAnySizeWithLittleWaste`,
  `BadInput.AFullClusterRefusesAppendsKeepsItsDataAndCanBeEmptied`, `RackLoss.OfSixMakesBlocksLostAndNeverWrong` and `Restart.LostBlocksComeBackWithTheirHolders`.
  They passed here, and are unchanged, so that can still happen.
