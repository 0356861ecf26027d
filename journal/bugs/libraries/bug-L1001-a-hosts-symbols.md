# L1001: a host's `gf_mul` replaced the coder's

**Found by** a model that used the C library from Node.js, which died at its first append.

**How it showed.** A C program with its own `gf_mul`, for the field of AES, had a critical append acknowledged. After three racks had died, the
block "kept failing its checksum". Wrong parity passes its own checksum, so nothing noticed earlier.

**Cause.** The loader looks a shared library's symbols up in the whole process, the host first. That holds for our calls into ISA-L, and for
ISA-L's calls to itself. It held as well for OpenSSL, of which Node.js exports a whole copy, and for Protocol Buffers, fmt and spdlog.
The library in turn exported 1,256 symbols, most of them templates of Boost, fmt and the C++ library.

**Fix.** The client's shared objects carry private copies of those libraries, export only their own names, and bind to themselves. They need only
libc, libm, libstdc++ and libgcc. The client's one use of spdlog became a callback. Debian has no static ISA-L or fmt, and its static
Protocol Buffers cannot go into a shared object, so `tools/archives` compiles Debian's sources (2.7 minutes of processor time, once).
Node.js's `gf_mul` turned out to be OpenSSL's, and the two copies collided at the link, so ours of OpenSSL has it renamed.
`connect` and a node's start also code a known answer, which a bit-by-bit definition gave. That guards programs, and builds without the archives.

| Option that lost (reasoned, but for the last) | Why |
|---|---|
| Our own arithmetic in place of `gf_mul` and `gf_inv` | It mends two of ISA-L's names, and none of the other libraries |
| A shim that loads the client with `RTLD_DEEPBIND` | The client would free with libc what a host's allocator had given out, and AddressSanitizer refuses that flag |
| `dlmopen` | A second libc has its own heap and its own handlers for `fork`, and strings cross the C++ interface |
| Debian's libprotobuf.a | The linker refuses its thread-local variables in a shared object |

**Cost.** A security update of OpenSSL reaches a client only when it is built again, as was already true of the wheel.

**Tests.** `test_symbols_of_the_host.py`. Its hosts define every name of those libraries as a trap, and append over TLS.
