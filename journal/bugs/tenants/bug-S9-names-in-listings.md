# S9: a tenant's name could add lines to an administrator's listing

**How it showed.** A session named `evil/x`, a line break, and `acme/agent-42` was listed as two. A script that deleted what
`ls --prefix evil/` listed deleted another tenant's session. Found by a test of the operators' procedures.

**The cause.** `ls` printed the names of sessions and blocks as they were.

**The fix.** It writes control characters and Unicode's line separators as `\x0a` and so on. Other bytes stay, so scripts can
pass on ordinary names. Refusing such names lost, because sessions may have them already.

**Tests.** `test_a_name_cannot_add_lines_to_a_listing_or_steer_a_terminal`.

**The cost,** by reasoning: to name such a session, an operator must undo the escapes, as `$'...'` does in bash. A name may still
contain spaces, so a script must read whole lines.
