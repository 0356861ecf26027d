# L822: the salvage of a wholly lost session replaced its backup

**How it showed.** After all nodes had lost their memory, `export --salvage` and `get --salvage` exited with 0, and left an empty session in place of the last good file.
Suspected from the code, and shown by an independent test of the real programs, by a model.

**The cause.** A salvage that finds no mark takes the one with which the extent began. For a session that never rolled, that says "no blocks".

**The fix.** A stream of a handle whose end is unknown, and which has no block, fails with the verdict on that end. That covers `get`, exports and `restore` in every language.
Failing the `open` lost, because callers use it for a lost session's options. A salvage that finds a part still replaces its file, as it was asked to.

**Test.** `test_a_wholly_lost_session_does_not_replace_its_backup`.
