# Blocks' versions

**A version is a hash of the name of the record that the caller wrote, and the library itself keeps the account of what a buffer holds.**
The rule is [R19](../../../docs/internals/protocol.md#r19).

## The problem

A planned move copied the whole session after the takeover, because nothing said which blocks had changed since an earlier copy. At
25 Gbit that is a pause of 1.46 s for 4 GiB (measured). A block that is wrongly skipped is a stale read, so a version may never come back.

## What a version is

All were reasoned, and only the last was built.

| Option | Why it lost |
|---|---|
| A counter in the mark | A recovery or a restore of etcd sets it back, and a deposed owner counts on beside its successor. Records of 0.2.0 have none |
| The block's checksum | It is free, and equal bytes would match across sessions. But a CRC is linear: all blocks that end with their own CRC-64 have the same one |
| The session's id and the record's place in the log | A recovery opens a new extent at the position of a successor that it has lost, and the numbers begin again |
| Eight random bytes in every header | Every fragment carries the header, and records of 0.2.0 would need a second rule |
| **The extent's id, the ballot and the number** | R1 already makes that unique. Only a copy by compaction stores it |

A copy that 0.2.0 has made names no original, so it counts as a write of its own. Nobody can have seen its earlier version.

## What `have` is

The first idea was `have=session.list()`, with nothing returned. That is a trap: a read-only handle catches up while it streams, so its list
can be newer than the buffer, and the next restore would skip a stale block. So `restore` updates the account in place, also when it fails.

If a block changes its size, all behind it lie at the wrong offset. Fetching them would make a header that grows by a byte cost the whole session.
They are shifted instead, 4 MiB at a time, because one `memmove` of gigabytes would stall the client's other sessions.

In Python, `version` is an attribute beside the four fields of the tuple, as in `os.stat_result`. A fifth field would have broken every
program that unpacks or compares a description.

## Figures

`bench/python/life_cycle.py move --gbit 25`: 4 GiB in blocks of 2 MiB, of which 21 are overwritten, on 20 nodes with TLS. Nodes and client shared
eight otherwise idle cores, and all traffic one token bucket. Five rounds were measured.

| | ms |
|---|---|
| The copy ahead | 1,453 to 1,495 |
| The pause | 21.5 to 25.8 |
| Of that, the resume | 2.9 to 5.9 |
| The wire time of 42 MiB (reasoned) | 14.1 |

With one block of 1 KiB the pause is 4.0 to 4.9 ms. With a million of them, of which 10,000 had changed, it was 605 and 625 ms on unshaped
loopback: the resume listed again the headers that the reader beside it already had. It now starts from a copy of that reader's log, and the pause
is 249 to 334 ms. Of that the resume takes 64 to 120 ms, where it took 24 to 39, because it copies the table before it returns. The two builds ran one
after the other and not in turns, and other changes lie between them. Sharing the table's pages would save the copy, and was not tried.

## Tests

The suite `Versions`, and five planted bugs. The campaign's oracle keeps one buffer for each name across all handles and sessions, and judges
skipped blocks like fetched ones. It and the histories, which have recoveries and restores of etcd, demand that bytes and versions match one to one.
