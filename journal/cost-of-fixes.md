# What the fixes cost together

**Large blocks cost about what they did, and small ones may cost a tenth to a quarter more.** The runs scatter too much to say more.

This is `shardkeep bench` with eight sessions, against `shardkeep up --racks 20 --memory 256MiB` on loopback and without TLS. The two commits
took turns on an otherwise idle virtual machine with 32 cores. The figures are calls a second, one for each run.

| Phase | Blocks | `0f9f5e8` | `c7c534a` |
|---|---|---|---|
| write | 2 MiB | 1,120, 928, 1,148 | 1,017, 1,200, 1,143 |
| resume | 2 MiB | 39, 119, 118 | 118, 128, 123 |
| stream | 2 MiB | 17, 40, 39 | 34, 40, 37 |
| read | 2 MiB | 1,920, 1,978, 1,889 | 1,772, 1,884, 1,884 |
| write | 4 KiB | 2,337, 2,319, 2,150 | 1,758, 2,046, 2,181 |
| resume | 4 KiB | 33, 33, 36 | 25, 29, 34 |
| stream | 4 KiB | 5.8, 6.4, 5.8 | 3.8, 4.4, 6.4 |
| read | 4 KiB | 3,908, 4,260, 4,655 | 4,228, 4,201, 4,369 |

A whole run took 166 to 197 seconds of processor time before, and 180 to 208 after. Nobody has traced the difference. The likely causes are
that [each request is inspected](bug-S1-nested-marks.md), and that it [names its node and cluster](bug-L5-whom-a-request-is-for.md).

## Racks that lose power

**On fast links, a resume beside working sessions takes about twice as long, and repair ends about 2 s later.** That is the price of
[halving those sessions' latency](bug-H7-others-latency.md). These are runs of power-fast.toml with TLS, in turn with `0f9f5e8`. Both series are of
trial builds of that fix, and `d7e944f`, which was kept, has not been measured. The first (`33893cc`) paced resumes of up to 250 MB, and the second (`a923970`) also put off rolls.

| | `0f9f5e8` | First trial | `0f9f5e8` | Second trial |
|---|---|---|---|---|
| The median resume, ms | 236, 244, 250 | 460, 472, 462 | 237, 317, 273 | 463, 467, 482 |
| Repair ends after, s | 5.8, 6.1, 5.9 | 8.1, 7.2, 7.1 | 5.2, 5.7, 5.8 | 7.5, 7.5, 8.2 |
| Others' read p99 in the worst 5 s, over before | 4.36, 4.35, 3.24 | 1.41, 2.02, 1.87 | 3.36, 4.59, 4.10 | 2.41, 2.36, 2.01 |

On the slower links of power.toml, the median resume took 337, 363 and 327 ms on `0f9f5e8`, and 362, 345 and 331 ms in the second trial.
The lab's storms have not been run again since these fixes.

## Overload

**A machine catches up about 2 s later than it did.** For 10 s it lost most of its core, or its link was capped at 5 Mbit/s. The figures are the seconds until
its calls were timely again, and the aim is 10. Eight clusters with TLS ran side by side, each on four cores of an otherwise idle machine. No call failed.

| | `0f9f5e8` | `1dacb18`, before the last fixes of H1 and H7 | `e5aa573`, after them | The same, but writes give way to late reads |
|---|---|---|---|---|
| A starved core | 1, 1, 0 | 2, 3, 2 | 2, 3, 3 | 4, 3, 4 |
| A capped link | 6, 6, 4 | 6, 7, 7 | 7, 8, 7 | 7, 8, 7 |

So most of it came before those two fixes, which add a second at most. Nobody has traced it. Under a rising load, the first and the third of these commits
[both miss the aims](bug-H70-H71-overload.md). [H1's entry](bug-H1-starved-readers.md#goodput-and-recovery-under-overload) has runs with single fixes switched off.
