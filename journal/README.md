# The journal

Why shardkeep is as it is: one entry for each decision, which opens with the outcome, and then gives the options that
lost and their numbers. An entry's figures are those of the day when it was written;
[the benchmarks](../docs/benchmarks.md) have the current ones. Commit 16ac4a5 has longer forms of most entries, and the programs of
finished experiments that have been removed since.

## The protocol

- [marks](marks.md): a mark holds the length and the last run, and is sent again to confirm a read.
- [rolls](rolls.md): etcd reserves the next extent first, so that no state of etcd stops a read or a resume.
- [takeover](takeover.md): three round trips until the first read, which waits for the headers of two extents.
- [code-width](code-width.md): eight data fragments, four parities for critical blocks, and a fifteenth slot.
- [placement](placement.md): a session keeps to one set of racks, so that losses fall together.
- [lost-verdicts](lost-verdicts.md): when a silent holder may be given up for dead.
- [failed-calls](failed-calls.md): which failures are definite, in pipelines and in races to create.

## Moving bytes

- [reading](reading.md): small pieces from the quickest holders, and a slow node that says so.
- [others-latency](others-latency.md): what a failure, a roll and repair cost working sessions, traced call by call.
- [lateness](lateness.md): one verdict, one budget and nothing sent twice, so that overload ends when its cause does.
- [flow-control](flow-control.md): a fixed number of bytes in the queues, against a delay for each class and a fixed credit.
- [removals](removals.md): mechanisms for speed, switched off one at a time, and the four that were not missed.
- [transport](transport.md): Asio for readiness, and our own reads and writes, against io_uring.
- [cheap-bytes](cheap-bytes.md): where the CPU goes, and what fewer messages and larger buffers saved.
- [batches](batches.md): small blocks share messages, which speeds reads more than writes.
- [zero-copy](zero-copy.md): copying, against `MSG_ZEROCOPY`, `splice` and `sendfile`.
- [shared-connections](shared-connections.md): one connection to a peer, until traffic is long.
- [tls-records](tls-records.md): our own TLS records, a faster cipher, and a node's workers.
- [threads](threads.md): threads share the work on bytes, and nothing else.
- [coding-kernels](coding-kernels.md): one loop codes and checksums.

## Nodes and the catalog

- [identity](identity.md): a node refuses to start under another name, rack or cluster.
- [arena](arena.md): a layout that survives SIGKILL at any instruction.
- [witness](witness.md): how a node proves after a crash that its memory is unbroken.
- [safe-to-stop](safe-to-stop.md): whether a node may stop is a fact about the sessions, and not about the last node.
- [membership](membership.md): etcd keeps the list, and nodes tell each other the news.
- [etcd-client](etcd-client.md): telling a frozen member from a busy one, and keeping to the pace of a slow etcd.
- [fleet](fleet.md): turns by the size of the damage, so that 4,000 nodes do not bury etcd.
- [full-etcd](full-etcd.md): noticing an etcd that refuses writes, and keeping tenants from filling it.
- [collection](collection.md): freeing whole holdings, and only on proof.

## Repair

- [repair](repair.md): stewards that look afresh, and nodes that pull.
- [orphans](orphans.md): reporting and expiring sessions that have no holder left.
- [eviction](eviction.md): nodes that lack memory choose, stewards delete, and writers wait.
- [long-sessions](long-sessions.md): millions of blocks, without holding up a node.
- [recovery](recovery.md): what a recovery keeps and shuts out, and compacting around lost blocks.
- [repair-grace](repair-grace.md): how long to wait for a silent node.
- [repair-pacing](repair-pacing.md): a window, a fixed rate, or nothing.

## Using and running it

- [python-binding](python-binding.md): waiting on a file descriptor, for Ctrl-C, asyncio and fork.
- [vllm](vllm.md): a tier that finds a prompt's KV cache by its hashes, with no index, and turns every failure into a miss.
- [checkpointer](checkpointer.md): LangGraph's index lives in block names.
- [monitoring](monitoring.md): metrics and the status page on the node's own thread, with figures that do not jump.
- [packaging](packaging.md): one wheel for most systems, and a chart that updates rack by rack.
- [upgrades](upgrades.md): what a release must do already, so that the next can run beside it.
- [security](security.md): a guard in front of the node, with tokens and quotas.
- [handshakes](handshakes.md): most of TLS's cost was the host's choice of key exchange.
- [connections](connections.md): idle ones make room, and a server asks its clients to close theirs.

## Testing and measuring

- [bugs](bugs.md): what the fault tests found, each with its regression test.
- [campaigns](campaigns.md): what a million seeds, the soaks and the audits showed.
- [simulated-operator](simulated-operator.md): maintenance in the simulator, and the defects that it finds.
- [model](model.md): what model checking found.
- [simulator](simulator.md): judging answers, not internals.
- [fleet-simulator](fleet-simulator.md): 4,000 nodes with sizes in place of bytes, and how well it agrees with real runs.
- [checker](checker.md): checking histories without a search.
- [lab](lab.md): shaped links that do not flatter, delay without netem, and priorities.
- [real-machines](real-machines.md): runs without a coordinator, a capped link, a longer round trip, and cold resumes beside plain TCP.
- [real-fleet](real-fleet.md): from 25 machines to 4,000 nodes on 200, where two machines collapsed, and later none.
- [upkeep](upkeep.md): standard terms, documents that are tested, and a `make test` of one build.

## Logs of runs

- [performance-runs](performance-runs.md): the workloads on one machine, from the baseline on.
- [comparison-runs](comparison-runs.md): beside Redis Cluster and Mooncake Store.
- [scaling-runs](scaling-runs.md): up to 200 real machines, and 4,000 simulated nodes.
