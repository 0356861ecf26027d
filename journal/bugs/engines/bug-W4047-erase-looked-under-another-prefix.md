# W4047: with the defaults, `erase` left all that a `KvStore` had stored

An independent test of the clients, by a model, stored a user's chunks and erased that user. The call returned 0, and the chunks were still served.

**The cause.** `erase` had the default prefix of vLLM's tier, and `KvStore`'s is empty. No guide named the argument.

**The fix.** Without a `prefix`, it looks under both defaults. The guides say to give it a prefix of your own.

**Tests.** `test_a_users_chunks_are_erased_under_each_default_prefix_or_a_given_one`.
