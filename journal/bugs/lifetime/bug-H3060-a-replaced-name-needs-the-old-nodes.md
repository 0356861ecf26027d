# H3060: a replaced name still needs the old session's nodes (open)

A check of the faults that the documents admit, by a model, found it on `39d4699b`.

**How it showed.** A draft replaced a session while etcd was full, and was resumed and written. Five of the old session's nodes then rebooted, and the healthy new session was *unavailable*. When all nine died, it stayed *lost for now* even once etcd had room (one run).

**Cause.** Until etcd has taken the replacement, only the old session's mark records it.

**Proposed cure (untried).** Let the heir's first resume note the decision in its own mark, and let lookups accept that. It costs a field and a round.

**Test.** `test_the_new_session_can_be_resumed_again`, in [tests/processes/open](../../../tests/processes/open). It showed in one run on 0.4.0, and the control passed.
