# L884: a KV store could delete the session that another server had just made anew

**How it showed.** A model found it by reading the code. Two servers are told that a session is lost. One replaces it, and the other then deletes the replacement, with chunks that were confirmed.

**The cause.** Both stores deleted by name, on the word of an earlier call.

**The fix.** They call `delete_lost`, which judges and deletes one and the same session.

**The cost.** A listing and a second verdict for each lost session. That call takes a prefix, so lost signposts of the same key go too.

**Tests.** `test_one_that_another_server_has_just_replaced_stays`, for each store. They supply the late verdict themselves.
