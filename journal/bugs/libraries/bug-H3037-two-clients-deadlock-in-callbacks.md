# H3037: two C++ clients deadlock in each other's callbacks (open)

An independent test of the clients, by a model, found it on `39d4699b`.

**How it showed.** Each client's callback asked for the length of the other's session, which `session.h` allows. Both stopped for good, after 41 and 64 appends. No timeout fired, since timers run on the same threads.

**Cause.** `Client::Impl::call` waits for the other client's thread, and a debugger showed both threads there. By the code, `close`, `stream` and `counters` wait in the same way.

**Proposed cure (untried).** Keep what these calls need where any thread can read it. That would also cure [H3036](bug-H3036-the-event-loop-stalls.md).

**Test.** `test_appends_go_on_while_their_callbacks_ask_for_a_length`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
