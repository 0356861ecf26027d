# L3019 and L4044: C and HTTP gave a plain success for a truncation that left critical blocks with bulk parity

Independent tests of real processes, by models, paused repair and truncated a session with a critical window. C said `ok`, and `serve` said 200. Three racks then destroyed a block of the window.

**The cause.** Only C++ and Python passed on whether the window was protected. C's truncation, its commit, its queue and `serve` dropped that.

**The fix.** In C such a success has a message that begins with "unprotected", and `shardkeep_await_protection` waits for the parity. Over HTTP the answer has `unprotected`. A code of its own would have made
programs repeat a commit that has taken effect.

**Not done.** A pause of repair still stops that parity, as the operator has asked. HTTP has no route that waits for it, but a repeat of the truncation waits again.

**Tests.** `test_in_c`, with its case of an unprotected window, and `test_a_truncation_says_if_it_leaves_the_window_unprotected`.
