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

The lab's workloads, with their failures and TLS, have not been run again since these fixes.
