# Exports, usage and expiry

**An export carries the checksums that the writers stored, usage is counted only when somebody asks, and an expiry is noted in a tombstone that
exists anyway.** The options that lost were reasoned, and not built.

## The exported file

It must go through a pipe, so it has no index and no length in front.

| Option | Why it lost |
|---|---|
| tar | It has no checksum of the data, may end silently at a boundary, and takes 512 bytes or more for each block |
| One hash at the end | It is a second pass over every byte, and damage shows only after the whole upload |
| **A frame for each block, with its stored checksum** | An export reads no byte twice. A chain through the frames and an end mark catch what is left out, moved or cut |

An import reads the next 32 MiB while it sends the last, which `put` does not. Python has no second parser: it passes bytes to the same one.

## Usage

| Option | Why it lost |
|---|---|
| Open every session, as `ls -l` does | It misses parity, drafts and what is not freed yet, so it cannot explain a quota |
| Running totals in each store | Every write would pay, in three stores, for what is seldom asked |
| Tenants' series in each node's `/metrics` | That path needs no token and promises to name no tenant. It would also be a series for each node and tenant |
| **A gateway asks all members, which count in idle steps** | It needs no etcd, and uses the quota's own measure |

Only tokens state quotas, so an administrator is shown that of the token with which the tenant has last connected.

## Expiry

A key for each expired name would need its own expiry, and would grow with a KV cache's churn. The 65,536 tombstones are written at every
deletion already, so the value now has a hash of the name. A later deletion may overwrite it, and the error is then a plain *not found*.

## `rm` with several names

CLI11 splits a value in brackets at its commas if the option takes many. `rm '[a,b]'` would so have deleted two other sessions. The further names
are therefore taken as they were typed.

## Figures

`bench/python/life_cycle.py manage` measured these, in ms, with 20 nodes and the command on eight cores, TLS and unshaped loopback. The machine's other
cores were busy. Each includes the start of the program. The first two columns have three rounds, and the last only one.

| | One block of 1 KiB | 8 GiB in blocks of 2 MiB | A million blocks of 1 KiB |
|---|---|---|---|
| `put` | 48 to 60 | 3,714 to 4,986 | 34,325 |
| `import` | 59 to 81 | 2,816 to 2,974 | 33,168 |
| `get` | 42 to 53 | 890 to 1,058 | 7,493 |
| `export` | 44 to 57 | 816 to 931 | 4,704 |
| `put --replace` with an empty file, once | 97 | 54 | 898 |
| `options` | 39 to 57 | 31 to 36 | 520 |
| `du --sessions` | 39 to 46 | 28 to 34 | 34 |
| `rm` | 44 to 61 | 28 to 42 | 50 to 71 |
| `rm --lost`, which finds none | 43 to 50 | 27 to 35 | 55 |

A tiny import takes 11 to 21 ms more than `put`, which is over a fifth: it has the publication to make. Writing a million blocks is slow either way.
A profile of the client showed no single cause but the compactor's walks, at 17%. `options` and `put --replace` list every header, although
they need none.
