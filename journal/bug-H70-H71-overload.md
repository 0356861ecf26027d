# H70 and H71: overload costs more than its aims allow (open)

**How they showed.** A check of overload, written by an independent tester, runs a real cluster with TLS in four forms. Calls must be timely again within
10 s. Where the load rises, the calls done in any 5 s must also be 70% of the most ever done, or of those offered.

- **H70.** One machine with one core gets up to eight times its usual calls, and serves less than that share.
- **H71.** All nodes share one core and get those calls, and are late for more than 10 s afterwards.

Neither is new, and no run had a wrong answer. Eight clusters ran side by side, each on four cores of an otherwise idle virtual machine, in three rounds.
These are all the runs. In those in brackets, the host kept the machine's cores waiting.

| | `0f9f5e8` | `e5aa573` |
|---|---|---|
| H70: worst goodput, % | 61, 67, (52, 50), 59, 67 | 67, 71, (41, 53), 58, 68 |
| Timely again after, s | 2, 4, (8, 7), 3, 2 | 5, 4, (11, 9), 3, 5 |
| Failed calls | 0, 0, (9, 34), 0, 0 | 0, 0, (0, 0), 0, 0 |
| H71: timely again after, s | 12, 16, (not in 25, twice), 12, 14 | 15, 12, (not in 25, twice), 16, 16 |
| Worst goodput, % | 78, 87, (87, 85), 77, 88 | 89, 83, (95, 92), 81, 77 |
| Failed calls | 5,560, 6,646, (12,190, 11,854), 4,137, 6,119 | 1,145, 302, (7,885, 7,796), 686, 181 |

[The other two forms](cost-of-fixes.md#overload) passed in all runs on that machine. On a busy one, `d7e944f` failed both in its only run of each. It was timely
after 11 s with a starved core, and after 25 s with a capped link, where 16 calls failed. There it passed the form of H71, with 6 s.

**The causes,** as far as they are known. H70's worst seconds are those in which the machine drops one packet in seven. In H71, a session's writes must go
in order, so new ones wait until its backlog is gone.

Counting reads and writes apart confirms the second. In the overload, 410 writes a second were offered and 160 done, and only writes were late afterwards, until that
backlog was gone. Refusing them would end it, but only reads may be refused as *overloaded*. In H70 the core is full, and moved 13,000 to 15,500 packets a second in the
overload, and 15,000 in its best span. That span comes when no new calls compete for the core, so even a machine that wastes nothing falls short of it.

**Other shares for the writes** (`kPiecesBesideBacklog`, which is four) were tried on `8341abe`, one run after another on four cores of a very busy machine. These are all the runs. The first row includes two of each form on `69e8d8b`.

| | H71: timely again after, s | Its worst goodput, % | H70: worst goodput, % |
|---|---|---|---|
| Four pieces beside a backlog of reads | 9, 6, 9, 12, 10, 5 | 76, 88, 88, 96, 79, 83 | 70, 72, 0, 80 |
| Two pieces | 14 | 93 | 48 |
| Four, and late reads rest while writes are late | 14, 12 | 58, 90 | 64, 44 |
| Eight, and late reads rest | 5, 9 | 82, 93 | 81 |
| Eight | 4, 6, 4, 12 | 77, 78, 75, 52 | 49, 66 |

The run with 0% had not recovered 40 s after the overload, and 1,865 of its calls failed. It has not been traced. With eight pieces, about 250 writes a second were done in one overload, and
recovery was mostly quicker. But one run missed both aims, H71's model failed as before, and H70 scatters too much here to tell whether they harm it. So they were not kept, and deserve
a comparison on an idle machine. With them, a starved core was timely again after 2 s and a capped link after 9 s, in one run each.

**What failed.** [The work on H1](bug-H1-starved-readers.md#goodput-and-recovery-under-overload) tried fewer pieces in flight, and no hedges while calls wait. Neither
stood out from the noise. It also let writes pass late reads. Far fewer calls fail since, but recovery is no quicker.

**Tests.** Two tests of `RisingLoad.*` are expected to fail, and each has a control. They are models with one client, and their figures are not the real ones.
In particular, the simulator drops whole messages where TCP would send a packet again, so H70 is far worse there.

**The cost.** None, since nothing is fixed.
