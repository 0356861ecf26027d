# H4160: a long draft is checked five times before it replaces (open)

An independent test of L1541's fix on real processes, by a model, replaced a session with a draft of 150,000 small blocks. That took 40 and 57 s, against 15 and 20 before the fix, on an overloaded machine. A reader's opens with a timeout of 10 s
failed two and four times, against none and one. Nothing was lost, so the fix stays.

**The cause.** A check counts only if it is fresh. The time that it may take begins at 100 ms, and grows at most fourfold, so that one pause cannot make a stale check count. A check of 7 s is therefore made five times. Each opener that finds the
heir due begins at 100 ms too, so if the publisher dies, callers with short timeouts may never settle the replacement (read, not tried).

**A cure (untried).** Give the first allowance a part for each block of the heir, or make the repeated check independent of the draft's length.

**Tests.** `test_a_long_draft_is_checked_at_most_twice` is expected to fail.
