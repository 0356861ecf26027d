# L700: repair stored bytes that it had never fetched

An independent test of the real programs, by a model, found it on `7c022a74`.

**How it showed.** An operator drained a node under a cap on repair, and lifted the cap 2 s later. Up to 66 of 2,400 acknowledged blocks then failed on every client with
"the block keeps failing its checksum although its fragments pass theirs". `status` called everything readable. No wrong byte was served.

**Cause.** Small fragments are copied in runs. A node gives no buffer to a record of the run that it has already, which happens if an earlier pass's task ends
between a listing and the run. But it still put that record into the gather. A gather whose first block is empty ends at once with success, since an empty block needs no read. The node then
stored the other records' unwritten buffers under fresh checksums, the clearance verified those, and the source was freed.

**Fix.** A copy gathers only the records that the node lacks. A gather now asserts that a run has no empty block. Its three other callers never pass one.

**Data that it has harmed.** Such a block still has its other fragments, but a read asked the same k slots four times. Now it goes on with random sets of k slots, until the block passes its
own checksum. That takes 3 reads on average for a critical block with one wrong fragment, and 55 with three, and is given up after 500 (reasoned). Only small blocks can be
affected, so only those are tried so. A wrong fragment still counts towards the margin, and scrubbing cannot tell it. Writing the session anew, by `export` and `import --replace`, removes it.

**Options that lost.** To check each copy against the block's checksum would take a read of k fragments where a drain reads one. To have the scrubber decode every block would multiply its cost in the same way.

**Cost.** None while checksums match.

**Tests.** `RepairRuns.AreCopiedExactlyToANodeThatHasGotOneOfTheirFragmentsMeanwhile` and `RepairRuns.ThatLeftWrongFragmentsUnderGoodChecksumsAreReadFromTheOthers` fail without the fix.
