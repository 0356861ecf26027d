# W2: `restore` on a read-only handle left out the newest blocks

**How it showed.** `restore` succeeded with only as many blocks as the handle had known before the call, or said *not
found* for a block that `read` could read. The outside review of `0f9f5e8` found it. The simulator does not run `restore`,
which is a part of the client library above the core.

**The cause.** It laid the buffer out from the handle's own view, and only then caught up.

**The fix.** A read-only handle catches up first. `read`, `read_batch` and streams already did so before they decide
anything, and an owner's view always has every write that was acknowledged.

**Tests.** `restore_on_a_read_only` and `a_reader_restores`.

**The cost** (reasoned). One more round trip for a `restore` on a read-only handle. A buffer that was sized from an old
`list` may now be too small, which is *invalid* and changes nothing.
