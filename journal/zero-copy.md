# Copying against zero-copy sends

**Nodes send from the arena with `sendfile`, clients copy, and both receive in place.**

A send copies into fresh kernel pages, which this kernel zeroes first: 16% of a read's CPU in a profile.
The machine and the command are in [cheap-bytes.md](cheap-bytes.md). Commit 860f013 has the two losers,
chosen by `SHARDKEEP_SEND=zerocopy` or `splice`.

| | write CPU s/GiB | write GiB/s | read CPU s/GiB | read GiB/s |
|---|---|---|---|---|
| copy | 3.41 to 3.58 | 6.8 | 2.17 to 2.20 | 10.8 to 11.2 |
| `MSG_ZEROCOPY` | 3.75 to 3.86 | 6.1 to 6.3 | 2.33 to 2.39 | 10.5 |
| `vmsplice` and `splice`, at nodes and clients | 3.05 to 3.17 | 7.3 to 7.8 | 1.51 to 1.56 | 15.0 to 15.7 |
| a later run: copy | | | 2.12 to 2.23 | 11.2 to 11.8 |
| and `sendfile` from the arena | | | 1.48 to 1.53 | 16.1 to 16.7 |

**Nodes use `sendfile`** for payloads of 64 KiB or more. It is as good as `splice`, needs no pipe, and cannot
be used on any memory but the arena's.

`MSG_ZEROCOPY` loses because loopback copies after all, having pinned the pages for nothing. It may win on
a real network card; that was not measured.

**Clients copy**, although splicing saved 11% of a write. A write ends without waiting for its slowest slot, and
the caller then has its buffer back. Whatever the application put there next could leave the machine.

## Receiving in place

Payloads go from the socket straight to the caller's buffer or the arena, which is why a cancelled call must be able to
[take its memory back](transport.md). Is that worth it? Against a build that reads 320 KiB at a time into the connection's
buffer and copies from there, [side by side on the Xeon](cheap-bytes.md#a-second-round-on-a-xeon), in CPU s/GiB:

| | write | read |
|---|---|---|
| in place | 3.16, 3.50, 3.46 | 1.33, 1.57, 1.41 |
| through a buffer | 3.39, 3.87, 3.76 | 1.58, 1.67, 1.55 |
| in place, but without `sendfile` | | 1.54, 1.76, 1.58 |

The copy would cost 7 to 10% of a write and 6 to 18% of a read, and every connection a large buffer.

## A cell that is reused while the kernel refers to it

The kernel holds the arena's pages until the receiver has them, and on loopback until it has read them. No
acknowledgement says when that is, so a longer loan could not close the gap. If a fragment is freed and its
cell filled again in that time, the reader gets other bytes. That is the same as a corrupt fragment: every read
and every repair checks the whole against its checksum, and asks again, with each holder checking its own. It
costs a retry, on a fragment that was being freed anyway. This is reasoned, and rests on the tests for
corruption: no test forces the race itself.

The bytes may be another session's, so a reader could glimpse them. A connection that must keep tenants apart
has to copy, as an encrypted one does by nature.
