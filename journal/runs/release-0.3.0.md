# The checks before release 0.3.0

The packages had been edited and never built, the disk's parsers had no fuzzer, and nobody had followed the upgrade's steps.
All figures are measured, in single runs on a busy machine.

## Packages

| Check | Result |
|---|---|
| `make deb` and `make dist` | Both worked unchanged. The wheel has 14 MB, and still needs only glibc 2.34 with RocksDB linked in |
| The wheel on bare Debian 12 and 13, and the source distribution on 13 | They run the README's example with and without disks, and `bench` with TLS and disks |
| The Debian package on bare Debian 12 | apt installs it, and it runs that `bench`. This check is new |
| `make test-image` | Its 10 tests pass. It ran before the last changes to repair and to verdicts |

The wheel has run on no other system, and nothing has run on ARM.

## A bare Debian 12

The system was `mmdebstrap --variant=minbase`, with its own mounts, process ids and shared memory. It lacked only `make`, which the README now names.
It was given the machine's certificate authorities, and for the tests the compiler's cache.

| Command | Cores | Result |
|---|--:|---|
| `make demo`, with no cache | 6 jobs | Passes, after 29 minutes of processor time |
| `make test`, once built | 4 | 2,031 and 677 tests pass in 12 minutes |
| `make demo` and `make test` on `7f13f3ad`, once built | 2 | The demo passes, and so do 2,053 tests in 18 minutes and 675 in 5 |

The Python half of that last row ran twice. The first run was suspended for ten minutes by mistake, and the two tests that were under way missed their deadlines.

## The upgrade

[The changelog's steps](../../CHANGELOG.md#upgrading-from-020) were followed on the cluster of 0.2.0's guide: six nodes, five members of etcd, and TLS.
Each node had its own root file system, got both releases through dpkg, and ran as the package's user. 0.2.0 had stored 290 sessions with 803 MiB of
overwritten and truncated blocks, a file of 100 MiB, two LangGraph threads and two branches of the KV cache.

Every byte and name was there afterwards, every node kept its votes, and the tenant's old token worked. Steps 4 to 7 took 3 s. A seventh machine then joined, and all gained
disks rack by rack. After all nodes and etcd were killed, and the nodes' shared memory was deleted, everything was whole again.
A second run, with new data, had the same result. Both had builds from before the last fixes.

**systemd did not run.** The unit's command was started directly and stopped with SIGTERM, so its new `Slice`, `CPUWeight` and `Nice` have passed only
`systemd-analyze verify`. The steps for Kubernetes were not followed.

0.2.0's README, tutorial, guides for Python and LangGraph, and LangGraph example run unchanged. Its C++ compiles, except for `pipelined`. The flags that are gone are
`--force` and `--trust-catalog`, and its guide to deploying now needs `found`. Each of those has its step in the changelog. Its examples for vLLM and transformers were not run.

## Fuzzing the disk

RocksDB's checksums stop nearly all damage to its files, so one fuzzer of files would never reach our own parser. There are therefore two.

`fuzz-drive` damages, cuts, removes or puts back the files of a real folder. The node must then have what some commit left, and keep its votes only with the last.
Each start is a child process, so coverage does not steer it, and it tries only 16 inputs a second. `fuzz-index` forges the entries behind the checksums, on a simulated disk.

| Finding | Cause | Cure |
|---|---|---|
| `flush` stopped at an assertion, with a true index | A read that ended after the last commit dropped a damaged fragment. A running node flushes when it gives up its votes | It goes on until nothing is left: `Disks.AFlushCommitsTheLossOfAFragmentWhoseReadEndsDuringIt` |
| A read overran its buffer | A forged record had ranges beyond its size | The pieces end with the buffer |
| Allocations of 4 GiB and more | A forged size, or count of records | Two assertions |

A first test of the flush, with a whole cluster, passed without the cure. The simulated disk ends its work in order, so the commit came after the read, and began the next one itself.

A false index may still stop its node at an assertion, at every start. Discarding it, as after a bad checksum, would heal that node. But only bad memory or a bug
writes such entries, and a bug would then erase all disks at once.

Both fuzzers fail if fragments are not verified, and `fuzz-drive` fails without the links between commits. On `2cf3e45d`, just before the last fixes, each fuzzer ran for three minutes and found nothing:

| Fuzzer | Inputs | Fuzzer | Inputs | Fuzzer | Inputs |
|---|--:|---|--:|---|--:|
| drive | 2,944 | requests | 392,344 | nesting | 2,626,357 |
| index | 54,763 | manifests | 953,909 | tokens | 4,189,696 |
| replies | 165,004 | arena | 1,119,715 | http | 14,275,779 |
| handshakes | 229,816 | exports | 2,560,139 | frames | 16,201,127 |

## Files as people save them

157 variants were tried of a node's settings, a token, its keys, the certificates, a workload and a trace.

- An empty `--token-file` silently meant `SHARDKEEP_TOKEN`, which may be an administrator's. It is now refused.
- A trace could have a time of NaN, and its other faults all gave one message. It now names the line and the cell, and takes empty rows, spaces and a byte order mark.
  A workload takes that mark too.
- A trace's row of totals still counts as a session named Total, since any name is allowed. Semicolons and tabs are refused, and so are TOML and PEM with only CR between lines.

## A model for freeing on a deleter's hint

`spec/deleting.pml` holds, and Spin catches its five planted bugs. It shows two things that [the rule](../decisions/repair/million-sessions.md#freeing-on-the-deleters-word) rests on.
A node must refuse a hint from before a rollback of etcd, which the era in each request does. And the sender must be honest: a false hint is believed beside the mark
of a deletion that was overtaken.
