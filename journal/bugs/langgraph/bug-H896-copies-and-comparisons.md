# H896: a wrapper stored another error, and equal answers counted as different

*Superseded by [the thin saver](../../decisions/langgraph/thin-saver.md), which replaces or removes the mechanism that this entry describes.*

**How it showed.** Behind a wrapper or subclass, `ApiError("HTTP 429")` was stored as "HTTP HTTP 429". And after a node's error the same bare answer raised `Invalid`, if the node had changed the first in place or it held
an array. Found by an independent test of the real programs, by a model. No release had either.

**The cause.** A deep copy of an exception calls its constructor with its message. The task stored the very object that its node had been given, and `==` decides nothing for arrays.

**The fix.** Exceptions are not copied. A task stores copies of its answers, and values that `==` does not call equal are compared by a digest. It costs a copy of each answer.

The same test found a reworded question refused behind `with_retry`. That stays: a second call with other words may as well be another question.

**Tests.** `test_a_wrapper_gets_the_error_that_a_node_has_raised` and `test_an_equal_one_is_a_repeat_even_if_its_node_has_changed_the_first`.
