# H110: `put` to a session that exists failed while etcd had no majority

**How it showed.** The guarantees say that sessions can be resumed and written while etcd has no majority. But `shardkeep put` waited for its timeout, and failed as *unavailable*.

**Cause.** It tried to create the session first, and resumed only on *exists*. That answer needs etcd's majority.

**Fix.** It resumes first, and creates only on *not found*, as the checkpointer for LangGraph does. No other program had the order wrong.

**Test.** `test_a_put_to_a_session_that_exists_needs_no_majority_of_etcd`.

**Cost** (reasoned). A put to a new name takes one more read through etcd's log, and a put to an old one saves such a read.
