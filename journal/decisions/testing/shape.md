# The source's shape for 0.3.0

**Outcome.** Membership has its own folder, two overloaded words have one meaning each, and a repair pass decides apart from sending.
The aim of a source smaller than 0.2.0's 49,154 lines was missed by far: it has about 66,000. Almost none of that is dead or written
twice, so it could only shrink by losing features.

## Folders

`core/catalog/` held etcd's keys, membership and the manifests. Moving only membership out would have made a cycle, because it reads
the keys, and the manifests need it to announce changes. So there are three layers. Gateways and the server also got their own `tuning.h`.

## Words

| It was | It is |
|---|---|
| *restore*, by repair | *rebuild* |
| *restore*, of etcd | *rollback*. The command `accept-restore` keeps its name, since it follows etcd's own `snapshot restore` |
| *forgotten*, in a member's record | *departed*. A new machine sets that flag too, and only an operator *forgets* |
| *forgotten*, by an etcd that was rolled back | *undone* |

Python's `Contents.forget` keeps its name. The rename was a script, and it also changed a call of nanobind's `restore()`. The Python
package did not build until that was noticed, because the CMake target `all` leaves out the binding.

## A repair pass

`RepairPass` mixed its choices with timers and requests, and four files read or wrote the 30 fields of one open struct. Now
`next_step.h` has three pure functions that choose the next step, and `SessionCondition` turns a scan's findings into the verdict that
`status` and `ok-to-stop` use. `RepairDecisions.*` tests both by tables. `KnownMark`, `RollPace` and `SpreadPace` have the other fields.
This added about 300 lines.

The simulator's whole traces were the same before and after, for 200 seeds, 20 histories and 30 runs with disks. For the folders and
the words, eight seeds were compared.

## Where the growth lies

These are lines of `src/`, counted at `8134435` and shortly before the release.

| Folder | 0.2.0 | Growth | Mostly for |
|---|---|---|---|
| `core/repair` | 9,359 | 2,911 | Clearances and notices that make *lost* final, helpers and stand-ins for partial partitions, the critical window |
| `core/session` | 7,486 | 2,627 | Partial restores, streams of one version, runs of small blocks, proofs of loss, revivals, drafts |
| `core/disk`, `io/drive` | 0 | 2,367 | Disks |
| `app/client`, `app/cli` | 4,440 | 1,847 | Export and import, the C interface, `found` and `accept-restore` |
| `core/epoch` | 0 | 1,266 | Going on after a rollback of etcd |
| `core/holder`, `core/store` | 3,597 | 1,182 | Holds, and compact state for many sessions |
| `io/net` | 3,538 | 1,042 | The scheduler, worker threads, and the gate for handshakes |
| `core/catalog`, `core/membership`, `core/manifests` | 4,209 | 957 | Shared transactions, a final `forget`, and links to drafts |
| `wire` | 1,776 | 708 | The messages of all these, and packed manifests |
| `core/stripe` | 1,045 | 707 | Convoys of small reads |
| The rest | 16,448 | 1,147 | Testimony in `core/paxos` is the largest part |

## What was searched for code to delete

| Search | Found |
|---|---|
| Constants, members and Python functions that are named only once | None that is unused |
| Fields of messages that are only read or only written | Six, all needed: 0.2.0 stored them, or they are padding, timestamps or the format's version |
| Functions that no other object file of `src/` refers to (`nm`), nor their own source | `cli::ask_any` and `Server::waiting_for`, which tests use |
| Six identical lines in two places of `src/` | One pair: two classes that declare the same overrides |
| Code for older releases | A node accused the member whose address it had taken, because old nodes did not poll it. That is deleted. The rest reads what 0.2.0 stored |

## A request for `--without-newer-nodes`

`accept-restore` was once reported to ask for that flag although no node had joined since the snapshot. No record of that run was
found, so its cause is not known.

The command cannot know whether a node has joined, since that is just what the snapshot lacks. It asks whenever a log is cut short,
or an extent lacks more slots than a bulk block has parity. A slot whose node has lost its memory looks like one that has moved to
an unknown node. So three power cuts during etcd's outage are enough, and the flag then recovers every critical block. A scenario
now pins that down.

The first guess was a roll or a compaction that the loss of etcd had interrupted. That was tried in 2,800 simulated runs with
rapid takeovers, short extents, overwrites and a frozen node, but no loss of memory. None asked for the flag or was cut short.
