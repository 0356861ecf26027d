# Lean handshakes

**Connections still speak TLS 1.3 with a fresh key exchange, but the usual handshakes no longer pass through OpenSSL's general machinery, and a new client does not start it.**
Everything unusual falls back on OpenSSL's handshake. A crowd's p99 fell by two fifths. But [AWS-LC is faster still](#a-library-in-its-place), with none of our own TLS, and **should replace this code.**

## The problem

In a crowd, a cold client spent 28 ms of processor time on a resume, and 11 without TLS or with open connections. The nodes paid about as much. The key exchanges themselves need 1.2 ms of those 17.
The rest is OpenSSL 3.0: starting its providers, decoding keys, and looking each algorithm up by name. OpenSSL 3.5 was no way out (a crowd of 86 took 576 ms against 594).

Steps of a new process, in µs of its thread, on a Zen 4 with OpenSSL 3.0.19 (measured, two to four runs):

| | µs | page faults |
|---|--:|--:|
| `SSL_CTX_new`, and reading `ca.pem` | 2,080 to 3,120 | 152 |
| Without libssl: decoding two certificates, and `X509_verify_cert` | 2,340 to 2,400 | 108 |
| Past the providers: PEM, the curve, and one ECDSA verification | 310 to 340 | 29 |
| Reading `openssl.cnf`, which each of the three needs (the first two include it) | 580 to 900 | 34 |
| A key of P-256; an exchange with it | 14; 57 | |

## The design

| Who calls | The caller | The server |
|---|---|---|
| A client without a ticket, whose `ca.pem` is from `shardkeep certs` | Lean, with a certificate | OpenSSL |
| A client with a ticket, or a node | Lean, `psk_dhe_ke` | Lean if it has that key, and otherwise OpenSSL |
| Any other, a host in FIPS mode, or `SHARDKEEP_HANDSHAKES=openssl` | OpenSSL | OpenSSL |

- **The construction is RFC 8446, unchanged,** with no choices: P-256, `TLS_AES_128_GCM_SHA256`, no early data, no retry. SHA-256, the curve, ECDSA and the cipher are the libraries'.
  HMAC, the key schedule and the messages are ours. Tests put OpenSSL at the other end of the lean caller and compare the keys, and every client's first connection does the same in production.
- **A hello has no parser.** Its two or three fields are taken from fixed places, a hello is written from them, and the two must be equal. The server's sealed messages are read only once all are there, in one straight line, so there is no state in which one can be skipped.
- **Certificates are recognised, and never refused.** The shortcut accepts only the exact extensions that `shardkeep certs` writes, under an authority of exactly that make. A test and a fuzzer have the authority sign changed certificates, and demand that OpenSSL accepts whatever the shortcut does.
- **A lean caller has one way to fail: it dials again with OpenSSL,** which gets through or names the cause. It has sent no token by then, and its calls wait in their queue. It then leaves all calls to OpenSSL for a minute, or nodes with keys of their own would dial everything twice.
  Somebody on the path can force that, and gains a handshake that is as safe.
- **The keys and tickets are [as they were](handshakes.md#a-ticket-after-all).**

| Demand | Why it holds |
|---|---|
| A replayed first flight changes nothing | It carries no data. The server has no keys for data, and no identity of the caller, before a Finished under the secret of its own fresh share |
| No tenant gets another's keys or rights | A ticket is random, is one process's, and gives no rights. Each connection presents the token, and the guard checks it at every request |
| A client cannot pose as a node | The identity is part of what a key is derived from, and only the server chooses a ticket's. Towards another client, it would need that client's ticket |
| Rotation and revocation | Tokens are not involved. A ticket ends after two hours, with the certificates verified for it, or when `ca.pem` changes. A node takes keys only from its present `node.key`, and while it trusts its own certificate |
| Forward secrecy | Kept. Each end makes a new share for each connection, and wipes it. A stolen `node.key` or ticket opens no recorded traffic |

**What it costs.** The exchange is P-256 in place of X25519, which is as strong. A build with OpenSSL 3.5 no longer asks for ML-KEM, unless `SHARDKEEP_HANDSHAKES=openssl`. It uses functions that OpenSSL 3 has deprecated, in one file.
And it is about 800 lines of security code that no outside cryptographer has seen. That is why [an earlier one was removed](crowds.md#what-was-tried): it gained only 10 ms, since it still started OpenSSL and ran on its providers.

## What it gains

One build, in turn with `SHARDKEEP_HANDSHAKES=openssl` and without TLS, on 32 quiet virtual cores without AVX-512 (measured). No run had a violation or a failed call.
The hypervisor took up to 0.4%, 9% and 19% of the cores in the three rounds, which is why the third is worse.

| storm-crowd, shortened; seeds 6843, 6970 and 7097 | OpenSSL | Lean | No TLS |
|---|---|---|---|
| Resumes' p99, ms | 787, 904, 762 | **458, 488, 660** | 329, 370, 455 |
| Others' reads, p99 of the worst 5 s, ms | 331, 234, 325 | 173, 132, 227 | 90, 106, 168 |
| A client's processor time, ms | 31.5, 32.7, 32.9 | 20.6, 20.0, 23.4 | 13.7, 15.0, 16.4 |
| The nodes' for each resume, with their other work | 21.2, 22.2, 22.6 | 15.5, 14.9, 18.4 | 9.3, 10.0, 11.4 |
| **A lone new process, among 24 nodes with bare seeds; medians of 15** | | | |
| 1 MiB and an append, ms | 23.1, 28.2, 29.2 | 13.7, 15.7, 16.4 | 7.6, 9.6, 10.0 |
| 8 MiB, ms | 25.1, 30.9, 31.7 | 18.3, 20.4, 20.0 | 11.9, 13.7, 13.9 |

`bench/roofline/run.py --only cold` gave 13.8, 15.5 and 16.1 ms for 8 MiB, beside 4.3 to 4.7 for bare TCP. So by itself this **misses both aims,** of 250 and 12 ms, and the crowd would miss even without TLS.
Together with [fewer messages](fewer-messages.md), the crowd took 513, 442 and 487 ms, and the 8 MiB 13.2, 14.5 and 16.7.

We had expected to come within 3 ms of processor time of no TLS at both ends together, and it is 11 to 13. In a profile, libcrypto is about half of the client's part. The rest is one more exchange of packets on each connection, the cipher for the
bytes, and cold caches: a handshake takes 0.14 ms in a loop, but TLS costs a node that is woken for it 0.36 in all.

## The rest of a new client's price

The counts of system calls looked like the next thing to mend, and are not. Each was measured by itself, in a new process (medians of 41, twice):

| | Costs a resume | Could gain | |
|---|--:|--:|---|
| 288 calls of `setsockopt` | 0.16 ms | 0.04, by setting keepalives later | Left |
| 57 of `mprotect`, and the faults of 350 KB of heap | 0.43 ms | 0.05 by growing the heap at once, and 0.16 if that also faults it in | Left: it leans on how glibc trims a heap, and idle clients would keep the pages |
| Reading `openssl.cnf` | 0.6 ms | All, by not asking | Left: it says whether the host is in FIPS mode |

Without OpenSSL's start, page faults fell from 434 to 222, and `mprotect` from 155 to 57. A hello now leaves as soon as it is made, so that its node works while the client makes the next. That gain was not measured.

## A library in its place

We first passed over other libraries of TLS without trying one, because their symbols collide with a host's OpenSSL. That was wrong twice: the client library carries private copies anyway, and **a library is as fast.**
A new process made one full handshake and 17 short ones with a warm server, over Unix sockets. The libraries used their own tickets, and X25519 (measured on a busy machine; the middle of three medians of 21):

| Processor time, ms | The client: its start and first handshake | each later one | all 18 | The server: all 18 |
|---|--:|--:|--:|--:|
| OpenSSL 3.0.19 | 5.7 | 0.42 | 12.8 | 8.1 |
| Lean | 1.8 | 0.14 | 4.2 | 3.3 |
| BoringSSL, from Debian's Android 13 | 1.3 | 0.19 | 4.5 | 4.0 |
| **AWS-LC 5.16,** static, without its jitter entropy | 1.1 | 0.12 | **3.1** | **2.7** |

The libraries' rows leave out the keys of our own records, a few µs for each connection. AWS-LC would save 1.7 ms for each resume, give other authorities the same speed, and delete all of `lean_*`, `key_schedule`, `primitives`, `own_certificates`, `layout.h`, the second dial and the switch.
It was not swapped in at once, because it needs these:

- **A source.** Debian 12 has no package of it. We built the copy in the crate `aws-lc-sys` with CMake, without Go or Perl. `tools/archives` would fetch a fixed release, and its security updates would be ours to follow. Programs too must link it, for etcd's client and for `certs`.
- **Other keys.** It has no external pre-shared keys for TLS 1.3. Nodes would use tickets too, sealed under a key from `node.key` (`SSL_CTX_set_ticket_aead_method`), with the caller's certificate inside. A ticket then comes after the handshake, in a record that our own framing has to pass on.
- **A word on FIPS.** It reads no `openssl.cnf`, and has a certified build of its own.

The program that measured this is `trial/hs.cc`, in a commit "Trial" on top of the one that tries lending. The tests of `handshake_test.cc` and `tls_test.cc` state what must still hold.

## Options that lost

| | Why not |
|---|---|
| Keys from a ticket alone | It saves 0.07 ms at each end, so 2.5 ms of processor time for a resume. A stolen `node.key` would open a year of recorded traffic |
| A key from the token, with no certificate | Every holder of a token could pose as a node to the others, and so could whoever issues tokens |
| A Noise pattern | Debian has no library of it, so it would be as much code of ours, with no OpenSSL to check it against or to fall back on. Connections would no longer be TLS |
| X25519 from libsodium | One more library to ship. P-256 takes about as long, is there for the certificates anyway, and is allowed under FIPS, so no node has to ask for another share |
| Connections that the host's node lends | [They are faster](lent-connections.md), but need a node beside the client, a full mesh and tuning |
| HMAC and HKDF from OpenSSL | They exist only behind its providers, whose start is the cost to avoid |
| A file of tickets on the client's host | The first process of each container would still pay, and processes that share a ticket could pose as a node to each other |
| Requests in the first flight | It saves a round trip, but they could be replayed, and the token would lose forward secrecy |

## The review

A model that wrote none of the code read it against RFC 8446, and tried it on real clusters. **It found no hole.** That is no cryptographer's audit, and timing was not measured.

| Question | What it found |
|---|---|
| Is the construction established? | Yes: `psk_dhe_ke` with an external key, and the handshake with a server's certificate. The schedule, the binder and the transcript follow the standard. But only the hash, the curve and the cipher are a library's |
| Does a repeated first flight change anything? | No. Twenty recorded connections, among them those of clients that created and deleted a session, were sent again in full. Each got a new hello of the server and no reply to a request |
| Is a key or a nonce used twice? | No. Each secret of the handshake seals one record, and a caller that gives up sends no alert under it. Shares come from the kernel, so a fork repeats none. The 40 recorded ones all differed |
| Does a tenant get another's keys, or a node's rights? | No. A node's rights follow from the identity that the key is derived from, and the binder is checked before anything is sent. The certificate's shortcut can only accept less than OpenSSL |
| Do rotation, expiry and revocation hold? | Yes, in the stories below. Only the client ends a ticket after two hours. A node takes it for as long as it has that `node.key`, which is harmless since it gives no rights |
| Does it fall back? | Yes, and no call noticed. One odd node costs a caller all its lean handshakes for a minute |
| Is forward secrecy as the docs say? | Yes. Some digests stay on the stack unwiped, which matters only to somebody who can read a live process. With OpenSSL 3.5, the default no longer protects recorded traffic from a future quantum computer |

The first four stories ran on 14 nodes beside a lasting client and a stream of new ones, with every answer checked, and no call failed:

- A renewal of half the nodes, each with its certificate ahead of its key, then restarts, and then the other half.
- A new authority by the documented steps, with restarts between them. Afterwards a client of the old one was refused, and a node of the old one was not heard.
- A key of its own for each node.
- Certificates of RSA, Ed25519, P-384 and P-256 in one cluster, and RSA alone.
- Half the nodes with `SHARDKEEP_HANDSHAKES=openssl`, and then new token keys and restarts. Two tenants' clients kept their tickets, and were denied once the old key was retired.
- A client whose clock was past the certificate's end, or before its start, was told so.
