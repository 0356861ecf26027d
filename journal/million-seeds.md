# A million seeds

All figures are simulated. A seed takes about 0.13 s of one core. The ranges ran on rented machines, each on the code with the
cures for the range before it. A seed means the same run only for the same code, so every cure has a scenario, which
[bugs](bugs.md) names.

| seeds | failed | what they found |
|---|--:|---|
| 100,000 from 10,000,000 | 22 | late creates and lost hints ([stale-extents](stale-extents.md)); stewards that undid each other's rolls; no room for a vote; one mistake of the check |
| 200,000 from 11,000,000 | 7 | a write that failed for sure and had been read; a trim that counted on a corrupt fragment; a crash of a steward; a write that was sent again for ever; no room for a vote; an impatient `recover` |
| 1,000,000 from 20,000,000 | 23 | below. They were 48,805 simulated hours, and none gave a wrong, stale or reordered byte |

## The 23 failures of the million

Three causes were mended afterwards, and the million has not been run again since. Seeds in brackets were put in their
row by their message or their list of faults, and were not traced.

| seeds | cause | state |
|---|---|---|
| 20060937, 20700313, (20479588, 20655394, 20892986) | expiry too soon after competing resumes | mended |
| 20122182, 20633072, (20034959, 20616570) | a slot that moved back and forth | mended |
| 20972523 | ready before a fragment was rebuilt | mended |
| 20593956, (20427096) | A corrupt fragment that the scrubber had not reached counted towards a block's n, and reboots in turn then lost the block. The check had forgiven the flipped bit | open |
| 20042919, 20276058, 20304392, 20664354 | A handle repeats *lost* at once in a later round. It seems to have been told so in the background, under faults beyond the tolerance that the check has since forgiven | open |
| 20325092, (20457749, 20745670) | A late create names nodes that had died, and the check had forgiven those deaths | open |
| 20880228 | An extent lost its majority after it was closed. A reader was told *lost*, and the seal then brought the session back, so nobody reported a loss | open |
| 20645740 | One resume lost its ballot to other resumes for 10 s | open |
| 20260702 | A session with a slot on a dead node neither expired nor was given up by the check | open, not understood |
| 20034280 | An append on full nodes timed out, where it should have been told *full* | open, not traced |
