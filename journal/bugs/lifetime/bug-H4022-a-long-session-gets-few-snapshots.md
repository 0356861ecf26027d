# H4022: a long session is refused snapshots far below 1,024 (open)

[An independent test of the record of clients' requests](../../runs/independent-tests-of-0.4.0-as-landed.md), by a model, found it in 0.4.0.

**How it showed.** With a million blocks in 250 extents, the 302nd snapshot was *invalid*, although `keep_last` was 500. With 80 extents it was the 883rd. By the same arithmetic, 1,000 extents leave room for about a dozen.

**Cause.** Each snapshot lists every extent that it needs, at 8 bytes each, and `snapshots.cc` refuses a manifest above 640 KiB.

**Proposed cure (untried).** List ranges of extents.

**Test.** `test_a_long_session_can_keep_500_snapshots`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
