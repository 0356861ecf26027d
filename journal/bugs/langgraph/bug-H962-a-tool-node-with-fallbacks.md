# H962: a `ToolNode` with fallbacks could not run

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**Found by** an independent attempt to break the fix of [W911](bug-W911-W914-questions-side-by-side.md), by a model. It came with the fix of W889, and 0.3.0 does not have it.

**How it showed.** Each run of a graph with the node `ToolNode(...).with_fallbacks(...)` raised `NameError`.

**The cause.** The saver asked each node for its attribute `func`. That wrapper passes the question on, and evaluates the type hints of what it finds.

**The fix.** The saver reads only attributes that are stored. It looks through the wrappers for fallbacks, configs and retries, so the node inside counts as the node. That costs nothing.

**Test.** `test_a_wrapped_tool_node_is_like_a_bare_one`.
