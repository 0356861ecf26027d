# W620: a new release of LangGraph could turn the checks off

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** It did not. An independent reading of the code, by a model, found that private names of LangGraph were read with defaults, while
the package allowed any release below 2.

**The cause.** The defaults were meant to keep the saver working with later releases. It would have worked, and misrouted answers without a word.

**The fix.** Nothing of LangGraph's loop is read with a default. `_internals.py` looks for each name in LangGraph's code at import. The package asks
for exactly the release that is tested. A wrapper that hides the loop from the saver was a documented limit, and now gets a warning.

Running a small graph as a probe lost, by reasoning: it would show in users' traces, and needs an event loop of its own. Looking at the live classes
lost because tracing libraries wrap their methods.

**Tests.** `test_langgraph_internals.py` renames names in a copy of LangGraph.

**The cost.** Each new release of LangGraph needs a test run and a new bound. A name that stays and changes its meaning is caught only by that.
