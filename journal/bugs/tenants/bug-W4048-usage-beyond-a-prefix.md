# W4048: `usage` showed a name and a size beyond a token's prefix

An independent test of the clients, by a model, gave a token the prefix `team~`. It was denied the session `team`, but `usage` listed it if it had begun as a draft.

**The cause.** Drafts and forkable sessions are stored as `team~id~` and 16 digits, and the nodes matched the prefix against that name.

**The fix.** A node counts a session only if the name that users know has the prefix. That holds for totals too.

**Tests.** `test_usage_takes_no_prefix_for_a_part_of_a_stored_name`, which fails without the fix.
