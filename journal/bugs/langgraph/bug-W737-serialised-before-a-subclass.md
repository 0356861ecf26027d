# W737: values were serialised before a subclass had seen them

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** After [W615's fix](bug-W615-values-changed-in-place.md), a secret that a subclass removed in place was stored all the same. A key that it
chose around `put` was not used. Found by an independent attempt to break that fix, by a model.

**The cause.** The bytes were made at the hand-over, and found again by the object's identity.

**The fix.** That is done only if LangGraph calls the saver's own methods. Anything in between gets deep copies, which are serialised when they arrive.
Comparing the bytes again at `put` cannot tell a subclass's change from a node's.

**Tests.** The last two of `test_values_at_hand_over.py`.

**The cost.** Deep copies for wrappers, which was not measured. A value that cannot be copied reaches them as it is.
