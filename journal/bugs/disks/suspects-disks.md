# Suspects about disks, and what a try showed

Models named these from the code and from earlier entries. Each was tried on real processes. The drives that hang or fail were ext4 on a
loop device over FUSE.

| Suspect | The try | Outcome |
|---|---|---|
| A false entry behind a good checksum stops its node at every start | One record was deleted from a stopped node's index, through RocksDB | **It showed (H866):** an abort at 3 starts of 3. Clients lost nothing. A slot whose records contradict its sums now goes by the records, and repair replaces the rest: `ReadErrors.AreNotNeededToRepairARecordThatTheIndexHasLost` |
| An index whose reads hang freezes its node, and nothing shows it | All reads hung just after a start, with the tables out of the page cache | The node does freeze, since headers are read on its loop. But it is then a paused node: `status` had it as down, all 30 sessions resumed, and it went on once the reads did. Its own log says nothing. Left as it is |
| An index that fails reads for a moment is taken for damaged | The same with EIO, and a start during the fault | The node exited, that start was *unavailable*, and the next had all its data |
| A drain beside read errors never ends | Three of four disks failed every read, and one was drained | It waits, as it must, since the errors may pass. `status` names the sessions as stuck, and the disks. The drain ended once the sessions were deleted. In the simulator, with one failing disk, it ends by itself |
| A file that a person has saved is misread | 56 variants of node.toml, a token, `token.keys` and `ca.pem`, such as a byte order mark and CRLF, and node.toml in UTF-16 | Each was accepted, or refused with a message. For node.toml only that was checked, and not each value |

The drain showed another bug **(W867).** Reads said *lost for now*, but `status` said "LOST, and none of its nodes is down", which reads as final. It now says that
such blocks may return: `ReadErrors.AllowNoStopOfANodeWithAFragmentOfABlockThatTheyHide`.

A false entry in the map of free space stopped the node too: see [H869](bug-H869-a-false-map-of-free-space.md).

## The simulator's blind spots

The campaign with disks had no `forget`, expiry, eviction or mixed cluster. Every fourth seed now runs a second cluster with all four, so the
first runs are what they were. In 200 seeds, 57 nodes were forgotten, 254 sessions expired and 148 were evicted. While the cluster is mixed it
meets only restarts and partitions, since it promises no more than memory does.

Of 1,200 more seeds, two said *lost* within the tolerance. Both had three racks, and an extent with a slot whose node was absent when it opened.
