# H622: with TLS, calls in an exit handler timed out

**Found by** an independent test of the real programs, by a model.

**Cause.** OpenSSL frees its tables in an exit handler, so the library switches TLS off in one of its own just before. Both were
registered at the first connection. They therefore ran before the handlers and static destructors that the application had registered earlier.

**Fix.** The library registers its handler as it is loaded, and tells OpenSSL then to register none. The inline executor, the one static
object that a late call could have found destroyed, is now never freed.

**What lost.** `OPENSSL_atexit` would switch TLS off only if OpenSSL really cleans up. But OpenSSL marks itself stopped before it calls that, so a
handshake on another thread could abort in between.

**What remains.** A handler that was registered before a `dlopen` of the library still finds TLS off. Python's `atexit` runs earlier, and is not affected.

**Cost.** `CRYPTO_set_mem_functions` must be called before OpenSSL's first allocation, which now happens when the library is loaded.

**Test.** `test_an_exit_handler_saves_the_last_block`, which fails without the fix.
