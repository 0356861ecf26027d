# The Python binding waits on a file descriptor

**The binding only starts calls, and Python waits for them on an eventfd.** So the client's thread never touches the
interpreter.

**The problem.** A call must let go of the GIL, end on Ctrl-C, work under asyncio, and not crash an
interpreter that forks or exits around it.

**Options**, reasoned and not measured:

- Wrap the blocking C++ calls, with the GIL released. They cannot be interrupted, and asyncio would need a
  thread for each call. A daemon thread that takes the GIL back during the exit is unwound through C++
  frames, which aborts.
- Call into Python from the client's thread. Then one busy Python thread stalls every session's IO.
- **Chosen:** the binding only starts calls. One that ends writes to an eventfd, for which Python waits with
  `poll` or `add_reader`. The client's thread never touches the interpreter.

**An interrupted call is cancelled, which is its deadline brought forward.** At first the C++ client could not cancel
one call. An interruption closed the handle if the call used a mutable buffer, and otherwise let the call go on. So an
abandoned `delete` removed a later session of that name, and an abandoned `resume` fenced its own retry. The paths for
a deadline already withdraw a write or leave it in doubt, and give buffers back, so cancelling needed no new state, and
the rule about closing went. Only an iterator's call is kept, in the binding, because Python can be interrupted between
any call and the assignment of its result. The descriptor is made before the call starts, since making it can fail.

**Throughput** on 2 MiB blocks: `bench/python/throughput.py` of commit c66b8df.
14 nodes on loopback, on 32 cores that other work kept at a load of about 50. Three rounds:

| call | C++, MB/s | Python, MB/s | ratios |
|---|---|---|---|
| `append` | 511, 534, 570 | 509, 503, 531 | 1.00, 0.94, 0.93 |
| `extend` | 455, 693, 711 | 567, 633, 720 | 1.25, 0.91, 1.01 |
| `read` | 821, 1071, 1161 | 1030, 846, 1169 | 1.25, 0.79, 1.01 |
| `read_into` | 740, 880, 976 | 866, 787, 741 | 1.17, 0.89, 0.76 |
| `blocks()` | 798, 1168, 1086 | 740, 835, 906 | 0.93, 0.71, 0.83 |
| `blocks(copy=False)` | 1060, 1015, 1020 | 986, 1047, 1013 | 0.93, 1.03, 0.99 |

The aim was 0.9. The noise is larger than that margin (Python cannot really be 1.25 times as fast), so
this wants repeating on a quiet machine. By the medians, `read_into` is just short and `blocks()` misses.

**Wrong guesses.** We thought that one copy into `bytes` would hardly show. With it `read` had a ratio of
0.70, so it now receives straight into the `bytes`. `blocks()` still copies, because a stream asks for
memory on the client's thread, where no Python object can be made. The first benchmark ran each language
for a whole gigabyte in turn, and gave ratios from 0.69 to 1.81 as the machine's load moved: hence the bursts.

**The transformer example** (4,096 tokens of prompt, 34 MB of cache, 2 threads), run twice on the same busy
machine. With no block lost it resumed in 0.16 s, against 3.5 s to recompute. In the other run the three racks
took 31 of its 40 blocks, and it needed 9.5 s against 3.8 s: waiting for the verdict *lost* and then
recomputing is slower than recomputing at once. Both gave the undisturbed tokens, and the same last layer of
cache bit for bit. Its cluster has only 14 racks, where about a third of such events hit bulk blocks.

**A fork or an exit waits until no thread is in OpenSSL** (reasoned). Its exit handler freed tables under a handshake,
and a child could inherit one of its locks. `OPENSSL_INIT_NO_ATEXIT` cannot prevent the first, because it counts only
at OpenSSL's first initialisation, which Python's own `ssl` module may have made. One readers-writer lock covers both.
