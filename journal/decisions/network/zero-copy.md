# Copying against zero-copy sends

**Nodes send from the arena with `sendfile`, clients copy, and both receive in place.**

A send copies into fresh kernel pages, which was 16% of a read's CPU. Commit 860f013 has the two losers, chosen by
`SHARDKEEP_SEND=zerocopy` or `splice`. Measured on an idle EPYC with `tools/lab compare`:

| | write CPU s/GiB | write GiB/s | read CPU s/GiB | read GiB/s |
|---|---|---|---|---|
| copy | 3.41 to 3.58 | 6.8 | 2.17 to 2.20 | 10.8 to 11.2 |
| `MSG_ZEROCOPY` | 3.75 to 3.86 | 6.1 to 6.3 | 2.33 to 2.39 | 10.5 |
| `vmsplice` and `splice`, at nodes and clients | 3.05 to 3.17 | 7.3 to 7.8 | 1.51 to 1.56 | 15.0 to 15.7 |
| a later run: copy | | | 2.12 to 2.23 | 11.2 to 11.8 |
| and `sendfile` from the arena | | | 1.48 to 1.53 | 16.1 to 16.7 |

`MSG_ZEROCOPY` loses because loopback copies after all. It may win on a real network card, which was not measured. Clients copy although
splicing saved 11% of a write, because a write ends before its slowest slot, and whatever the caller then put in its buffer could leave the machine.

Receiving in place means that a cancelled call must [take its memory back](transport.md). It is worth that, in CPU s/GiB on a busy Xeon:

| | write | read |
|---|---|---|
| in place | 3.16, 3.50, 3.46 | 1.33, 1.57, 1.41 |
| through a buffer | 3.39, 3.87, 3.76 | 1.58, 1.67, 1.55 |
| in place, but without `sendfile` | | 1.54, 1.76, 1.58 |

The kernel holds the arena's pages until the receiver has them, so a cell that is reused meanwhile sends other bytes. The checksum catches
that as it does corruption (reasoned; no test forces the race). The bytes may be another session's, so a connection that keeps tenants apart must copy.
