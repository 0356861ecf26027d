# The Python binding waits on a file descriptor

**The binding only starts calls, and Python waits for them on an eventfd.** So the client's thread never touches the
interpreter.

A call must let go of the GIL, end on Ctrl-C, work under asyncio, and survive a fork or an exit. The options were reasoned:

- Wrap the blocking C++ calls, with the GIL released. They cannot be interrupted, and asyncio would need a
  thread for each call. A daemon thread that takes the GIL back during the exit is unwound through C++
  frames, which aborts.
- Call into Python from the client's thread. Then one busy Python thread stalls every session's IO.
- **Chosen:** the binding only starts calls. One that ends writes to an eventfd, for which Python waits with
  `poll` or `add_reader`. The client's thread never touches the interpreter.

An interrupted call is cancelled by bringing its deadline forward. At first it went on, so an abandoned `delete` removed a later session
of that name. A fork or an exit waits until no thread is in OpenSSL, because `OPENSSL_INIT_NO_ATEXIT` counts only at the first
initialisation, which Python's own `ssl` may have made.

Measured on blocks of 2 MiB with `bench/python/throughput.py` of commit c66b8df, on a machine whose noise exceeds the margin to the aim of 0.9:

| call | C++, MB/s | Python, MB/s | ratios |
|---|---|---|---|
| `append` | 511, 534, 570 | 509, 503, 531 | 1.00, 0.94, 0.93 |
| `extend` | 455, 693, 711 | 567, 633, 720 | 1.25, 0.91, 1.01 |
| `read` | 821, 1071, 1161 | 1030, 846, 1169 | 1.25, 0.79, 1.01 |
| `read_into` | 740, 880, 976 | 866, 787, 741 | 1.17, 0.89, 0.76 |
| `blocks()` | 798, 1168, 1086 | 740, 835, 906 | 0.93, 0.71, 0.83 |
| `blocks(copy=False)` | 1060, 1015, 1020 | 986, 1047, 1013 | 0.93, 1.03, 0.99 |

With one copy into `bytes`, `read` had a ratio of 0.70, so it now receives in place. `blocks()` still copies, because a stream asks for
memory on the client's thread. The transformer example resumed in 0.16 s against 3.5 s to recompute. When three racks took 31 of its 40
blocks, it needed 9.5 s against 3.8, because it waited for the verdict *lost* first.
