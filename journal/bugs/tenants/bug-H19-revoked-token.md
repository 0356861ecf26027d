# H19: a read with a revoked token waited for its deadline

**How it showed.** While `token.keys` was being copied, reads ended as *unavailable* at their deadlines. Found by the outside
review of `0f9f5e8`.

**The cause.** A read that holders deny asks a gateway whether the token is good, and asked only once. That gateway could
still have the old key.

**The fix.** It asks again every second for as long as the holders that accept it are too few (`core/stripe/gather.cc`). The
verdict still comes from the gateways, so one or two holders with wrong keys fail no read.

**Tests.** `test_a_read_is_denied_soon_after_its_token_is_revoked`.

**The cost,** by reasoning: a read of the manifest each second, while a read is being denied.
