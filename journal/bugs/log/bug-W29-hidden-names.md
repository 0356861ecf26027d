# W29: a name was given twice

**How it showed.** All ten holders of a named bulk block were frozen. An append under the same name was acknowledged.
Once they woke, two blocks had the name, and `find` gave the old one. Meanwhile `info` and `list` had described the block
as empty and unnamed. An independent test of the clients at `0f9f5e8` found it.

**The cause.** Only `find` asked whether a gap in the log hides a block. The planner, `info` and `list` took the headers
that they had for all that there are.

**The fix.** While a gap hides another block, a write with a new name is *lost*, and lists the hidden blocks. The writer
first asks for the headers again, so the same handle goes on once the holders are back. It also does once those blocks are
overwritten or truncated. `info` of a hidden block and `list` are *lost*, and `find` passes over a name that the gap may
have changed. `shardkeep ls` marks such blocks, and `get` and the KV cache go on as before.

Letting the later record take the name was rejected. A block would lose its name without a write, and get it back when
the later one is truncated.

**Tests.** `test_hidden_names.py`, `AfterALoss.NoNameIsGivenUntil*` and `AfterALoss.NamesAreGivenAgain*`. The campaign
missed it because it never reuses a name behind a gap.

**The cost** (reasoned). After a loss of headers, a session takes no new names until the hidden blocks are dealt with. Each
such refusal waits for silent holders, as a read does. While a log has a gap, each named write and each catching up
walks the blocks behind it.
