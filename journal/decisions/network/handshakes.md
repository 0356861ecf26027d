# Where TLS's time went: the key exchange

**We name X25519 as the key exchange, nodes greet each other with a pre-shared key, and a client reuses a ticket from its first node.** Most of TLS's cost had been the host's choice of P-384.
The short handshakes and the ticket have [changed since](cold-start.md).

**The problem.** At 8497e1f TLS added 0.7 to 0.85 s to a storm's slowest resume. Alternating runs of `storm.toml --quick`:

| seed | | resume p99 over wire | p50 | median time to fence | others' worst 5 s | cores, MiB for a node | the lab's lag, p99 |
|---|---|---|---|---|---|---|---|
| 697509 | plain | 1.01 | 1.42 | 22 ms | 3.0 | 0.093, 35 | 3.6 ms |
| | TLS | 1.46 | 2.12 | 354 ms | 5.5 | 0.127, 46 | 4.6 ms |
| 207150 | plain | 1.22 | 1.34 | 27 ms | 3.6 | 0.099, 39 | 1.8 ms |
| | TLS | 1.56 | 2.34 | 471 ms | 8.7 | 0.119, 44 | 8.4 ms |

We guessed at OpenSSL's decoding of certificates, at round trips and at copies. But a profile showed 8.2 of the first 12.8 core-seconds in OpenSSL,
much of it in generic big numbers. We had named no key exchange, and this host's `openssl.cnf` puts P-384 first.

## The options

CPU for one handshake, in µs: a loop of 500 over a pair of memory BIOs, with our certificates and settings. OpenSSL 3.0.22 on
a busy Xeon; the least and the most of three runs.

| | caller | server | |
|---|---|---|---|
| P-384, as it was | 2,204 to 2,921 | 1,891 to 2,468 | |
| P-256 | 544 to 680 | 263 to 312 | |
| **X25519** | 493 to 676 | 198 to 270 | chosen |
| the same, with one group, one signature scheme and no middlebox padding | 533 to 621 | 215 to 242 | no gain |
| resumed by ticket, P-384 | 1,787 to 2,165 | 1,807 to 2,152 | a resumed session still exchanges keys |
| resumed by ticket, X25519 | 184 to 197 | 199 to 207 | see below |
| between nodes, P-384 | 2,234 to 2,429 | 2,210 to 2,394 | |
| between nodes, X25519 | 585 to 909 | 575 to 890 | |

**X25519 first**, then P-256, P-384 and P-521, so a peer that has only those is served in one round trip too. That overrides
the host's list, as our list of ciphers already did. P-384 is the stronger curve, 192 bits against 128, but it guarded AES-128 under
P-256 certificates, so a connection is as strong as it was. Where OpenSSL has the post-quantum hybrid, that goes
first, lest our list take it away; we had no such OpenSSL to try.

**Tickets: not [at first](#a-ticket-after-all).** A cold client meets each node for the first time, so all nodes would have to share a ticket key: one more secret to
rotate, and a way past the check of a certificate. It would save a client 0.3 to 0.5 ms for each node, or 4 to 7 ms of a fence
(reasoned, for 14 nodes). Without a fresh key exchange it would save more, and lose forward secrecy.

**Threads for handshakes: no** (not built). They add no cores, and a client's handshake now holds a node's thread for a quarter of a millisecond.

**Fewer calls for each record: no.** We tried not asking a socket again after a short read, and clearing OpenSSL's errors once a
batch. CPU for a call, in µs at the caller, between two event loops on loopback; three runs:

| | plain | TLS | with those changes |
|---|---|---|---|
| no payload | 3.5 to 3.7 | 6.2 to 7.2 | 5.9 to 7.0 |
| 256 KiB | 16 to 24 | 130 to 193 | 102 to 183 |
| 256 KiB at 500 Mbit/s | 169 to 209 | 346 to 550 | 332 to 430 |

That is within the noise: in a quieter minute the second row's TLS was 81 to 95, and 77 to 95 with the changes. AES-GCM alone
takes 50 µs for that much (`openssl speed`), so there is little to win.

## Between nodes: a pre-shared key

Among thousands of nodes, most calls between two of them need a new connection: placement probes, hints, and the sources of a rebuild.
On [400 real nodes](../../runs/real-fleet.md), OpenSSL and its allocations took a third of all processor time during repair. The same loop, on
another day:

| µs | caller | server |
|---|--:|--:|
| between nodes, with certificates | 617 | 580 |
| **between nodes, with a pre-shared key and X25519** | 173 | 181 |
| a client, which is unchanged | 545 | 223 |

The objections to tickets do not apply. The key is derived from `node.key`, so there is no new secret to rotate. Whoever has it could have passed
the check of certificates too, since a node offers and accepts it only while its own certificate passes that check. Nodes with different keys, as
during a rotation, fall back on certificates within the same round trip. Keeping more connections open was the other option, but no bound short of the cluster's
size would have helped, because peers are drawn at random.

## A ticket after all

A cold resume on a busy machine spent about half of its processor time on connections, so the objections to tickets were looked at again.
The nodes derive the tickets' key from `node.key`, so there is no new secret. A client offers its ticket only while the certificates that it verified for it
are valid and its authorities are unchanged, and a ticket never earns another, so no check is escaped. The key exchange stays. A key derived from the client's token
would need no first handshake, but would let one holder of a token pose as a node to the others.

With [one connection to a node](shared-connections.md) and [cheaper records](tls-records.md), and in the same build as the changes to [lateness](../flow/lateness.md), a cold resume of 2 MiB
took 46, 49 and 52 ms of processor time where it had taken 122, 130 and 117, and 710 packets for 1,270 (in turn, on a busy machine). The ticket's own share of that was not measured.

## The storm, before and after

Short storms with `--tls`, before and after this one change, and plain, in turn on a busy machine:

| seeds 697509, 207150, 440236 | TLS before | TLS after | plain |
|---|---|---|---|
| resume p99 over wire time | 1.33, 1.52, 1.29 | 1.01, 1.26, 1.16 | 1.13, 1.10, 1.08 |
| resume p50 over wire time | 2.06, 2.38, 2.76 | 1.51, 1.66, 1.64 | 1.47, 1.47, 1.51 |
| median time to fence, ms | 318, 395, 455 | 78, 114, 120 | 24, 35, 30 |
| median first append, ms | 849, 954, 1,080 | 718, 648, 780 | 562, 690, 770 |
| others' reads in the first 1.5 s, p90, ms | 246, 446, 469 | 203, 204, 220 | 198, 185, 208 |
| others' worst 5 s, p99, ms | 312, 593, 624 | 333, 1,714, 2,012 | 1,013, 222, 275 |
| the lab's lag, p99, ms | 10.7, 12.4, 36.6 | 3.1, 7.1, 5.0 | 4.1, 4.0, 3.5 |

The worst 5 s say little in so short a run. One run at the storm's own sizes still **missed three bounds**: p99 1.34, p50 1.71, and the whole
state 1.30. A fence remains 55 to 90 ms slower than without TLS, of which a client's 15 handshakes explain 10. The rest is probably a wait for a core.
