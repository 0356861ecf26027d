# L910: two fresh histories fail (open)

**Found by** `shardkeep-sim --histories --first 990000000`. Neither is traced, and neither has been shown on the real programs.

| Seed | What it says |
|---|---|
| 990000411 | Block 7 of s1, overwritten and demoted at 127 s, outlives a reboot of three nodes at 128 s, and is in no arena at 135 s. It fails at `1b80048a` too |
| 990000432 | A write of s4 times out after 30 s. It passes at `1b80048a` |

**Tests.** `UntracedHistory.*` are expected to fail.
