# The journal

The journal says why shardkeep is as it is. Each entry covers one decision or one bug. It opens with the outcome, and then gives the
options that lost, with their numbers. An entry's words and figures are those of the day when it was written, so see [the
documentation](../docs/index.md) for the present.

Language models wrote the entries, and did the testing that they describe. Testing is called *independent* if its author had not
written the code in question. Commit 16ac4a5 has longer forms of the early entries, and the programs of their experiments.

## Start here

These ten decisions explain most of the design. Read them in this order.

1. [Marks](marks.md): a session's own nodes agree on its owner and on the end of its log, so reads and writes need no etcd.
2. [The width of the code](code-width.md): why a block has eight data fragments, and how much parity it gets.
3. [Placement](placement.md): a session keeps to one set of racks, so a failure damages few sessions.
4. [Takeover](takeover.md): a resume begins to read after three round trips.
5. [Repair](repair.md): there is no master, and one of each session's nodes looks after it.
6. [Gone](gone.md): the system stopped guessing which nodes are dead, and takes their word or the operator's.
7. [Two errors](two-errors.md): *lost* needs proof, and silence gives only *lost for now*.
8. [One rule for links](one-rule-for-links.md): how resumes, repair and working sessions share the network.
9. [Disks](disks.md): a reply waits for its commit, so that the protocol holds over a power cut.
10. [The simulator](simulator.md): the real code runs under faults, and only its answers are judged.

The next sections list all decisions by subject. [Logs of runs](#logs-of-runs) and [bugs](#bugs) come last.

## The protocol

- [marks](marks.md): a mark holds the length and the last run, and is sent again to confirm a read.
- [rolls](rolls.md): etcd reserves the next extent first, so that no state of etcd stops a read or a resume.
- [takeover](takeover.md): three round trips until the first read, which waits for the headers of two extents.
- [code-width](code-width.md): eight data fragments, four parities for critical blocks, and a fifteenth slot.
- [placement](placement.md): a session keeps to one set of racks, so that losses fall together.
- [two-errors](two-errors.md): *lost* needs proof, and *lost for now* needs only a clock.
- [ways-back](ways-back.md): whoever copies a block says so first, so that *lost* is final.
- [lost-verdicts](lost-verdicts.md): when a silent holder may be given up for dead.
- [class](class.md): a block's class is a function of its pin and its position, and only the steward changes parity (L132, H301).
- [one-version](one-version.md): a stream keeps what the log replaces, and nodes hold its fragments.
- [versions](versions.md): a block's version names its write, and a restore fetches only what a buffer lacks.
- [drafts](drafts.md): a session is written under a hidden name, and a link makes it appear whole.
- [managing](managing.md): the exported file, counting usage on demand, the note of an expiry, and what each takes.
- [set-ttl](set-ttl.md): the time to live is in the mark, and the manifest has a copy.
- [gone](gone.md): a slot is gone only by its own word or the operator's, and nothing is forced.
- [disks](disks.md): a reply waits for its commit, the arena is a cache, and sessions revive after a power cut.
- [failed-calls](failed-calls.md): which failures are definite, in pipelines and in races to create.

## Moving bytes

- [reading](reading.md): small pieces from the quickest holders, and a slow node that says so.
- [others-latency](others-latency.md): what a failure, a roll and repair cost working sessions, traced call by call.
- [scheduler](scheduler.md): one order for a node's work across its connections, and its weight on a busy host.
- [lateness](lateness.md): one verdict, one budget and nothing sent twice, so that overload ends when its cause does.
- [flow-control](flow-control.md): a fixed number of bytes in the queues, against a delay for each class and a fixed credit.
- [one-rule-for-links](one-rule-for-links.md): targets by the root of the rate, against grants by the receiver.
- [removals](removals.md): mechanisms for speed, switched off one at a time, and the four that were not missed.
- [transport](transport.md): Asio for readiness, and our own reads and writes, against io_uring.
- [cheap-bytes](cheap-bytes.md): where the CPU goes, and what fewer messages and larger buffers saved.
- [batches](batches.md): small blocks travel as one large block, and why a storm of pages took seconds.
- [runs](runs.md): small blocks are read, stored and repaired in runs, and the floor under single calls.
- [zero-copy](zero-copy.md): copying, against `MSG_ZEROCOPY`, `splice` and `sendfile`.
- [shared-connections](shared-connections.md): one connection to a peer, until traffic is long.
- [tls-records](tls-records.md): our own TLS records, a faster cipher, and a node's workers.
- [threads](threads.md): threads share the work on bytes, and nothing else.
- [watched-sockets](watched-sockets.md): workers wait for busy sockets, and what limits one session at 100 Gbit.
- [worker-pool](worker-pool.md): a trace of a large resume beside its floor, a cipher for Zen 3, and workers on busy hosts.
- [coding-kernels](coding-kernels.md): one loop codes and checksums.

## Nodes and the catalog

- [identity](identity.md): a node refuses to start under another name, rack or cluster.
- [identity-is-given](identity-is-given.md): only a command founds a cluster, and nodes and seeds are given its id.
- [arena](arena.md): a layout that survives SIGKILL at any instruction.
- [witness](witness.md): how a node proves after a crash that its memory is unbroken.
- [safe-to-stop](safe-to-stop.md): whether a node may stop is a fact about the sessions, and not about the last node.
- [membership](membership.md): etcd keeps the list, and nodes tell each other the news.
- [etcd-client](etcd-client.md): telling a frozen member from a busy one, and keeping to the pace of a slow etcd.
- [fleet](fleet.md): turns by the size of the damage, so that 4,000 nodes do not bury etcd.
- [full-etcd](full-etcd.md): noticing an etcd that refuses writes, and keeping tenants from filling it.
- [epochs](epochs.md): no vote outlives a rollback of etcd, and every session is then recovered.
- [census](census.md): after that rollback, manifests are rebuilt from what all members hold.
- [collection](collection.md): freeing whole holdings, and only on proof.

## Repair

- [repair](repair.md): stewards that look afresh, and nodes that pull.
- [freeing](freeing.md): one rule before every free, and a clearance before a node leaves a slot.
- [orphans](orphans.md): reporting and expiring sessions that have no holder left.
- [eviction](eviction.md): nodes that lack memory choose, stewards delete, and writers wait.
- [long-sessions](long-sessions.md): millions of blocks, without holding up a node.
- [million-sessions](million-sessions.md): no work that grows with the number of idle sessions.
- [recovery](recovery.md): what a recovery keeps and shuts out, and compacting around lost blocks.
- [repair-grace](repair-grace.md): how long to wait for a silent node.
- [repair-pacing](repair-pacing.md): a window, a fixed rate, or nothing.

## Using and running it

- [python-binding](python-binding.md): waiting on a file descriptor, for Ctrl-C, asyncio and fork.
- [vllm](vllm.md): a tier that finds a prompt's KV cache by its hashes, with no index, and turns every failure into a miss.
- [flat-keys](flat-keys.md): packs and signposts for SGLang and LMCache, which name no requests.
- [c-interface](c-interface.md): blocking calls, and errors that the caller owns.
- [checkpointer](checkpointer.md): LangGraph's index lives in block names.
- [one-rule-for-threads](one-rule-for-threads.md): a LangGraph run writes only if its thread is as it read it, and one record commits an erasure.
- [monitoring](monitoring.md): metrics and the status page on the node's own thread, with figures that do not jump.
- [packaging](packaging.md): one wheel for most systems, and a chart that updates rack by rack.
- [release-0.3.0](release-0.3.0.md): what the checks of the packages, the upgrade and the parsers found.
- [upgrades](upgrades.md): what a release must do already, so that the next can run beside it.
- [security](security.md): a guard in front of the node, with tokens and quotas.
- [handshakes](handshakes.md): most of TLS's cost was the host's choice of key exchange.
- [cold-start](cold-start.md): one full handshake and one lookup for a new client, huge pages for fresh memory, and Python beside C++.
- [crowds](crowds.md): what hundreds of new clients cost, why our own handshake went, and many readers of one session.
- [connections](connections.md): idle ones make room, and a server asks its clients to close theirs.

## Testing and measuring

- [bugs](bugs.md): what the fault tests found, each with its regression test.
- [ci](ci.md): stages side by side, with priorities in place of fixed cores.
- [shape](shape.md): folders, words and a repair pass made plainer, and where the source has grown.
- [audit-of-0.3.0](audit-of-0.3.0.md): the promises on the final code, with every flag and its cause.
- [campaigns](campaigns.md): what a million seeds, the soaks and the audits showed.
- [release-0.3.0](release-0.3.0.md): the packages, the upgrade and the fuzzers before that release.
- [long-runs-0.3.0](long-runs-0.3.0.md): 100,000 seeds and 10,000 histories, and the cause of each failure.
- [histories](histories.md): long and severe faults, with each answer judged by what the nodes hold.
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
- [earlier-benchmarks](earlier-benchmarks.md): the figures that were published with 0.2.0.
- [release-runs](release-runs.md): how 0.3.0 was measured, what went wrong, and what got worse.
- [storm-runs](storm-runs.md): storms beside 0.2.0.
- [storm-traces](storm-traces.md): where a storm's slowest resume loses its time, and the floor of bare TCP.
- [storm-trials](storm-trials.md): how much storms differ from run to run, and the small changes that gained less than that.
- [storm-limits](storm-limits.md): what is known about the limit of each missed target of speed.
- [comparison-runs](comparison-runs.md): beside Redis Cluster and Mooncake Store.
- [scaling-runs](scaling-runs.md): up to 200 real machines, and 4,000 simulated nodes.

## Bugs

Each entry says how a bug showed, its cause, its fix and its tests. The letter of an id stands for lost data or stalled repair (L), a
wrong answer (W), security (S), a hang or another broken promise (H), or what operators are told (T). [The known
issues](../README.md#known-issues) list those that are still open, and [what the fixes cost](cost-of-fixes.md) has the measurements.

### Verdicts of loss

When a silent node may be given up. These led to [two errors](two-errors.md) in place of one.

- [W4](bug-W4-flooded-link.md): a flooded link made readable blocks *lost*.
- [W35](bug-W35-failed-listing.md): a listing that failed at a live holder counted as empty.
- [W36](bug-W36-find-stays-lost.md): `find` stayed *lost* after the headers had returned.
- [W62](bug-W62-roll-call-behind-a-flood.md): the roll call gave up a rack whose link was flooded.
- [W63](bug-W63-first-long-pause.md): a link's first pause of over 5 s gave a false *lost*.
- [W64](bug-W64-cut-off-with-etcd.md): a rack that was cut off with etcd's majority took the others for dead.
- [W131](bug-W131-skipped-intact-block.md): `skip_lost` marked an intact block as lost.
- [W198](bug-W198-former-holder.md): a block that was lost for good came back from a former holder.
- [W241](bug-W241-lost-beside-unfinished-moves.md): a block was called lost although nodes that were up had enough of it.
- [H13](bug-H13-forgotten-holders.md): after `forget`, an open handle never got its verdict.
- [H36](bug-H36-lone-rack.md): with one rack left, *lost* came minutes late, and a forced deletion waited for it.
- [H39](bug-H39-lone-survivor.md): no verdict while only one rack answered.
- [H85](bug-H85-gaps-in-a-busy-session.md): in a busy session, a block without a header was *unavailable* and not *lost*.
- [H87](bug-H87-late-verdict.md): with most racks out, *lost* sometimes took over 15 s.
- [H105](bug-H105-sixteen-survivors.md): with most racks out and 16 or more left, *lost* could take over 15 s.
- [H155](bug-H155-no-verdict-beside-a-stub.md): a resume timed out without a verdict while a stub was withheld.
- [H158](bug-H158-successor-at-the-address.md): an old handle never reported a loss if a holder's machine had been replaced.
- [H240](bug-H240-no-verdict-on-a-damaged-block.md): a read of a damaged block could time out in place of a verdict.
- [H506](bug-H506-bystander-of-a-flood.md): a client behind a flooded link was told *lost for now*.
- [H510](bug-H510-a-proof-with-an-old-view.md): a verdict waited for a node that was already presumed dead.
- [H512](bug-H512-a-stranger-that-greets.md): a few bytes from another program counted as a dead node's life.
- [suspects-sessions](suspects-sessions.md): a suspect: *lost* without a proof.
- [H767](bug-H767-a-slow-revival-was-called-silent.md): nodes that were slow to answer a revival were called silent.
- [H820](bug-H820-a-verdict-after-the-clients-own-jam.md): a client that had been jammed called healthy holders silent.
- [S605](bug-S605-a-false-vouch.md): a tenant's false vouch delays the verdicts of all.
- [W902](bug-W902-failed-dials-passed-for-dead-nodes.md): a client without descriptors called a healthy session *lost for now*.
- [W826](bug-W826-a-salvage-passed-over-a-starting-node.md): a salvage passed over a node that was starting.
- [W909](bug-W909-an-empty-block-came-back.md): an empty block that was called *lost* came back.

### Recovering or deleting without a majority

Most came from forcing these past silent nodes, which [is no longer possible](gone.md).

- [L11](bug-L11-forced-deletion.md): a forced deletion fenced nobody.
- [L19](bug-L19-failed-recovery.md): a recovery that failed left an intact session lost.
- [L24](bug-L24-silent-survivors.md): a recovery without force erased what silent nodes had.
- [L131](bug-L131-owner-after-a-forced-recovery.md): an old owner's write was acknowledged after a forced recovery.
- [L140](bug-L140-absence-that-goes-unnoticed.md): nodes that did not notice their absence served the owner after a forced change.
- [L205](bug-L205-patience-used-up-ahead.md): a process that asked etcd ahead believed old slots unchecked.
- [L206](bug-L206-patience-used-up-in-a-pause.md): a process that was paused after a cancelled check believed old slots unchecked.
- [L226](bug-L226-patience-used-up-while-cut-off.md): a process that was cut off after a cancelled check believed old slots unchecked.
- [W13](bug-W13-late-seal.md): a session that was lost for good came back.
- [W60](bug-W60-deletion-across-a-partition.md): a session that was deleted by force could be resumed behind a partition.
- [W61](bug-W61-recovery-across-a-partition.md): a session that was recovered by force could be resumed as it was behind a partition.
- [W110](bug-W110-every-copy.md): a load balancer, an older gateway or a retry let a forced deletion seem final too soon.
- [W242](bug-W242-fenced-after-failed-recoveries.md): an owner was fenced after recoveries that failed.
- [H111](bug-H111-rivals-without-a-majority.md): rivals kept a deletion from learning that the session's end was lost.
- [H132](bug-H132-write-beside-withheld-votes.md): a write timed out beside withheld votes.

### Rolling etcd back

These led to [epochs](epochs.md) and [the census](census.md). The entries call a rollback a *restore*.

- [L4](bug-L4-restore-after-a-reboot.md): a rollback of etcd lost sessions if a node had rebooted or restarted.
- [L20](bug-L20-restore-undoes-a-recovery.md): a rollback of etcd silently undid a forced recovery.
- [L25](bug-L25-dropped-extent-returns.md): a rollback of etcd brought back a dropped extent, as a gap.
- [L27](bug-L27-restore-of-full-nodes.md): a rollback of etcd ended all votes of full nodes.
- [L31](bug-L31-late-nodes-after-a-restore.md): a rollback undid a recovery until the newer nodes had started.
- [L66](bug-L66-restore-undoes-a-deletion.md): a rollback of etcd undid a forced deletion.
- [L67](bug-L67-forgotten-members-after-a-restore.md): members that were forgotten after a rollback were never asked.
- [L68](bug-L68-stale-note-of-a-deletion.md): an old note of a deletion made an intact session lost.
- [L69](bug-L69-restore-undoes-a-move.md): after a rollback, a machine that had changed clusters could not rejoin.
- [L110](bug-L110-what-a-survey-missed.md): three more ways in which a rollback of etcd undid a forced change.
- [L400](bug-L400-restore-repeats-a-forget.md): a rollback of etcd made forgotten nodes that had returned erase their fragments again.
- [L401](bug-L401-ttl-in-an-empty-extent.md): a rollback of etcd lost a time to live that was set in an extent without records.
- [L440](bug-L440-roll-on-full-nodes.md): a rollback of etcd lost the writes after a roll on full nodes.
- [W31](bug-W31-false-restore.md): a resume blamed a rollback of etcd that had not happened.
- [W81](bug-W81-roll-beside-an-alarm.md): one node with the alarm of a rollback made a later session *lost*.
- [W111](bug-W111-roll-that-was-not-chosen.md): after a rollback, a session was called lost for good that silent nodes could bring back.
- [W440](bug-W440-slots-that-moved-since-the-snapshot.md): after a rollback of etcd, *lost* overlooked slots that had moved since the snapshot.
- [W501](bug-W501-unlisted-truncation.md): a rollback undid a truncation, and did not list the session.
- [W521](bug-W521-forgotten-revival.md): a revival that a rollback had undone was repeated.
- [H14](bug-H14-recovery-after-a-restore.md): after a rollback of etcd, `recover` never ended.
- [H30](bug-H30-forgotten-extents.md): extents that a rollback had undone were never freed.
- [H503](bug-H503-restore-of-tiny-sessions.md): a cluster that is full of tiny sessions cannot finish a rollback.
- [L603](bug-L603-rollback-revives-a-write.md): a rollback brought back a write that a revival had discarded.
- [L604](bug-L604-copies-forget-drops.md): a compaction, a rolling reboot and a rollback lost a session.
- [L605](bug-L605-rollback-after-a-power-cut.md): one power cut since the snapshot made a rollback lose writes.
- [L606](bug-L606-blocks-given-up-in-silence.md): `--without-newer-nodes` gave up blocks, and named nothing.
- [W720](bug-W720-length-of-an-old-recovery.md): a recovery of 0.2.0 is said to have kept no block.
- [pasts](pasts.md): what a slot knows of the log before it.
- [rollback-safeguard](rollback-safeguard.md): a safeguard for rollbacks.
- [L721](bug-L721-session-on-late-nodes.md): late nodes freed a session that had been called lost.
- [L722](bug-L722-replaced-session-called-lost.md): the command called a replaced session lost, and its advice deleted the heir.
- [L723](bug-L723-reboots-erase-spared-sessions.md): a rolling reboot erased the sessions that were being spared.
- [L724](bug-L724-rollback-amid-an-upgrade.md): nodes of 0.3.0 free the sessions that the command says are kept.
- [L725](bug-L725-position-taken-twice.md): a rollback to an older snapshot spoilt one to a newer.
- [L726](bug-L726-empty-later-session.md): an empty session that the snapshot lacked was neither named nor kept.
- [L840](bug-L840-late-nodes-lose-a-session.md): a session that only late nodes had could still be destroyed.
- [L841](bug-L841-status-allows-reboots.md): `status` and `/readyz` let a rolling reboot erase spared sessions.
- [L842](bug-L842-reply-after-the-alarm.md): a node erased its data when it started against a rolled-back etcd.
- [L843](bug-L843-snapshot-of-0.2.md): a rollback to a snapshot of 0.2.0 did not bring working sessions back.
- [L845](bug-L845-second-rollback-after-0.3.0.md): after a recovery by 0.3.0, a second rollback stranded writes.
- [W844](bug-W844-stale-listing.md): a stale read of etcd hid sessions from a listing.
- [suspects-rollback](suspects-rollback.md): suspects of freeing, rollbacks and old seeds.
- [L848](bug-L848-rm-lost-and-late-nodes.md): `rm --lost` deleted a session whose nodes had all missed `accept-restore`.
- [L849](bug-L849-recoveries-of-0.2.md): a rollback held back a session that 0.2.0 had recovered after the snapshot.
- [L850](bug-L850-late-nodes-again.md): only the operator can say that no late node has a session.
- [W851](bug-W851-destroyed-sessions-called-kept.md): `accept-restore` called a later session kept, although it was destroyed.

### Identity and membership

Which cluster a node or a client belongs to, and which nodes are members. See [identity is given](identity-is-given.md).

- [L5, S2 and H21](bug-L5-whom-a-request-is-for.md): requests did not say whom they were for.
- [L6](bug-L6-mistyped-cluster.md): a machine with a mistyped cluster was ready at once, and answered for the real one.
- [L21](bug-L21-second-release.md): a second Helm release took the names of the first one's nodes.
- [L65](bug-L65-move-or-mistake.md): a new machine in the wrong cluster reported ready.
- [L180](bug-L180-displaced-members.md): members whose addresses older members had taken counted as gone for good.
- [L461](bug-L461-forgotten-nodes-admit-each-other.md): forgotten nodes that remembered only each other voted again without etcd.
- [L500](bug-L500-waiting-node-counts-as-a-holder.md): repair counted on a restarted node that could not reach etcd.
- [W134](bug-W134-foreign-seed-among-dead-ones.md): one foreign seed could decide if nearly all seeds were dead.
- [W165](bug-W165-stray-founder-behind-silent-seeds.md): a stray founder answered a command while the first seeds were silent.
- [W194](bug-W194-command-taken-by-a-stray.md): a stray founder answered and took commands if the poll of the seeds was undecided.
- [W225](bug-W225-lead-by-the-shuffle.md): a command could go to the cluster with fewer seeds.
- [H10](bug-H10-ghost-member.md): a replaced member came back as a ghost.
- [H27](bug-H27-many-former-members.md): former members delayed a start, or prevented it.
- [H40](bug-H40-clients-of-a-lost-cluster.md): clients did not follow a cluster that was founded anew.
- [H141](bug-H141-restarts-without-etcd.md): restarts during an outage of etcd delayed a client by 5 s.
- [H182](bug-H182-move-without-etcd.md): a member that moved while etcd had no majority could count as replaced.
- [H505](bug-H505-withheld-fragments.md): a node that waited for etcd withheld a fragment that reads and repair needed.
- [L768 and L769](bug-L768-late-volumes.md): nodes that start before their volume is mounted.
- [W621](bug-W621-working-directory.md): a node's folder depended on the working directory.
- [H608](bug-H608-hung-disk-is-never-down.md): a node whose disk hung never counted as down.
- [H611](bug-H611-wait-for-a-forgotten-node.md): each restart waited 90 s for a forgotten node.
- [H703](bug-H703-borrowed-addresses.md): a new machine at a node's address ended that node's votes.
- [L769](bug-L769-volume-of-the-identity.md): a node whose own folder was not mounted replaced itself.
- [H916](bug-H916-a-lock-outlives-its-node.md): a node that had exited still held its arena.

### The critical window

Owners used to change a block's parity themselves. Now [only the steward does](class.md).

- [L12](bug-L12-late-promotion.md): a truncation could leave the critical window bulk for good.
- [L35](bug-L35-window-without-an-owner.md): a window that a truncation has left bulk stayed so while the session had no owner.
- [L36](bug-L36-demoted-in-the-window.md): a block that was demoted inside the window stayed bulk after it had left and come back.
- [L37](bug-L37-demoted-outside-the-window.md): a late promotion passed over blocks that were demoted outside the window.
- [L50](bug-L50-window-behind-a-gap.md): a window stayed bulk if its owner had resumed during the outage.
- [L132](bug-L132-window-on-full-nodes.md): a truncation on full nodes left the window bulk.
- [W420](bug-W420-rival-steward.md): a steward that had missed a move called a window protected. A clearance now gives notice.
- [H35](bug-H35-promotion-in-a-full-cluster.md): a late promotion in a full cluster held up truncations, eviction and expiry.
- [H120](bug-H120-long-window-in-a-full-cluster.md): in a full cluster, a truncation under a long window timed out.
- [H159](bug-H159-own-eviction.md): a promotion rolled without end while it awaited its own session's eviction.
- [L608](bug-L608-the-next-owner-was-told-protected.md): the next owner's truncation claimed a protection that was not there.
- [H821](bug-H821-a-truncation-gave-up-early.md): a truncation gave up its wait for parity after a second.

### Moving and freeing fragments

These led to [one rule before every free](freeing.md).

- [L3](bug-L3-parked-nodes.md): after one lost block, crashes destroyed the others.
- [L17](bug-L17-verify-before-a-move-ends.md): a move freed the only good copy of a fragment.
- [L80](bug-L80-trim-after-a-wait.md): a trim that had waited for etcd freed what a block had come to need.
- [L100](bug-L100-move-beside-a-gap.md): a drain destroyed records that a gap had left undecided.
- [L157](bug-L157-retirement-after-a-wait.md): a pass that had waited retired a holder in favour of a dead node.
- [L187](bug-L187-corruption-before-a-late-swap.md): a late swap freed the good copy of a fragment whose new one had become corrupt.
- [L197](bug-L197-silent-spare-given-up.md): a move gave up a spare fragment for unverified ones.
- [L215](bug-L215-parked-as-it-returns.md): a node that was parked just as it returned was not recalled.
- [H220](bug-H220-parked-beside-an-open-move.md): a drain never ended if its node was parked beside a move that stayed open.
- [L700](bug-L700-repair-stores-unfetched-bytes.md): repair stored bytes that it had never fetched.

### Stewards, and repair that stops

- [L8](bug-L8-steward-that-cannot-work.md): a steward that could not work kept the job.
- [L9](bug-L9-starved-repair.md): clients' load starved the repair of blocks with no margin.
- [L10](bug-L10-slow-new-holder.md): one slow node held back the repair of all other slots.
- [L13](bug-L13-last-answer.md): a machine that answered once more before it died was hidden from repair.
- [L18](bug-L18-scrubbing-after-a-restart.md): a node that restarted often never scrubbed.
- [L39](bug-L39-node-that-is-shut-in.md): repair preferred the one node that nobody could call.
- [L60](bug-L60-partial-firewall.md): a firewall that spared one neighbour hid a node that was shut in.
- [L90](bug-L90-node-cut-off-from-half.md): blocks stayed without margin beside a node that half of the cluster could not reach.
- [L156](bug-L156-late-task.md): a block that a late task had brought back stayed unrepaired for minutes.
- [H9](bug-H9-damaged-manifest.md): one damaged manifest stopped the repair of other sessions.
- [H15](bug-H15-drain-beside-a-lost-block.md): a drain never ended if a session had a lost block.
- [H18](bug-H18-flapping-rack-of-three.md): one flapping rack of three was rebuilt at every flap.
- [H31](bug-H31-drain-at-the-fewest-racks.md): a drain at nine racks did not end without a new rack.
- [H101](bug-H101-stewards-that-disagree.md): two stewards moved a session to and fro after every write.
- [L601](bug-L601-steward-misses-a-move.md): a steward vouched for a session by a manifest that was out of date.
- [L701](bug-L701-votes-beside-a-dead-rack.md): with one of nine racks dead, single reboots lost every session.
- [suspects-repair](suspects-repair.md): three suspicions about repair and membership, tried.
- [H601](bug-H601-slow-disk-stops-placement.md): one slow disk failed every create.
- [H602](bug-H602-writes-end-with-few-racks.md): with one of the fewest racks down, writes ended at 32,768 records.
- [H603](bug-H603-restarts-without-etcd.md): restarts in turn stop sessions while etcd has no majority.
- [H617](bug-H617-flapping-rack-among-fourteen.md): on 14 racks, a flapping rack got new data.
- [H802](bug-H802-slow-node-under-a-cap.md): under a cap, one slow node held back all repair.
- [H806](bug-H806-handover-of-a-busy-session.md): a busy session stayed unchecked, and held up every stop.
- [L702](bug-L702-votes-beside-dead-racks.md): with two of nine racks dead, single reboots lost every session.
- [W805](bug-W805-untold-witnesses-that-left.md): resumes waited for machines that had been replaced.
- [H807](bug-H807-absent-slots-are-taken-late.md): resumes waited when machines of a small cluster took turns in being down.
- [H810](bug-H810-creates-beside-a-crawling-disk.md): creates failed on three machines beside a disk with commits of 3.2 s.
- [H907](bug-H907-the-last-room.md): repair cannot always use the last racks that have room (open).
- [W808](bug-W808-untold-witnesses-outlast-repair.md): `ok-to-stop` allowed a stop after which resumes waited.
- [W809](bug-W809-verdicts-beside-a-stalled-disk.md): `status` and `ok-to-stop` counted on a node whose disk was stalled.
- [H812](bug-H812-unused-shares-of-a-quota.md): a tenant is full at three fifths of its quota.
- [S811](bug-S811-a-quick-refusal-for-the-heap.md): a tenant beyond its heap waited out every timeout.

### Zones

- [L16](bug-L16-crowded-zones.md): sessions that crowded a zone were never spread again.
- [L30](bug-L30-unequal-zones.md): the loss of one of eight unequal zones lost every session.
- [L55](bug-L55-older-than-the-zones.md): blocks that are older than the zones were too wide for them.
- [L56](bug-L56-a-dead-small-zone.md): with one small zone dead, appends stopped and lost votes were never restored.
- [L57](bug-L57-trimmed-while-silent.md): repair freed the fragments that kept blocks safe from a zone while one rack was stopped.
- [L196](bug-L196-room-only-in-a-zone-at-its-limit.md): repair stayed stuck on full nodes if the only room was in a zone at its limit.
- [H121](bug-H121-unequal-zones-refuse.md): unequal zones refused sessions and held up drains without need.
- [W610](bug-W610-drain-of-a-zone.md): the drain of a zone succeeded and did nothing.
- [L800](bug-L800-drain-ends-a-held-move.md): after a drain, the loss of one zone destroyed blocks.

### Full nodes, quotas and eviction

- [L2](bug-L2-drain-of-a-full-cluster.md): a drain in a full cluster rolled sessions for ever.
- [L29](bug-L29-small-holes.md): free memory in small holes took no usual block, and left repair without its reserve.
- [L175](bug-L175-moves-onto-full-nodes.md): repair stayed stuck on full nodes beside empty ones.
- [H8](bug-H8-growing-votes.md): a cluster full of small sessions could not resume them.
- [H16](bug-H16-full-cache.md): a full cache did not evict after failures.
- [H17](bug-H17-quotas-and-former-members.md): former members shrank every quota.
- [H26](bug-H26-idle-session-elsewhere.md): a tenant was told *full* although it had an idle session.
- [H42](bug-H42-scattered-headers.md): the memory of deleted tiny blocks took no large ones.
- [H49](bug-H49-full-after-a-reboot.md): after one reboot, a full cluster could not resume or delete some sessions.
- [H130](bug-H130-truncation-beyond-the-share.md): a tenant at its quota could not truncate.
- [H420, H421](bug-H420-holds-under-a-quota.md): a reader's hold kept its tenant full, and a drain from ending.
- [H507, W530](bug-H507-overwrites-at-a-quota.md): quick overwrites met a quota, and a tenant at its quota was told to add nodes.
- [H509](bug-H509-slots-of-an-empty-draft.md): the slots of a failed import held up a drain for ten minutes.
- [H511](bug-H511-repair-stalls-beside-lost-blocks.md): one lost block stalled the repair of the others.
- [H766](bug-H766-quota-refuses-a-revival.md): a tenant's quota refused its revival.
- [H847](bug-H847-upgrade-of-a-full-cluster.md): a full cluster does not get ready after the upgrade from 0.2.0.

### Whether a node may stop

See [safe to stop](safe-to-stop.md).

- [L7](bug-L7-cut-off-node-is-ready.md): a node that was cut off said that the next may be rebooted.
- [L14](bug-L14-stop-after-corruption.md): `ok-to-stop` said yes while fragments were known to be corrupt.
- [L15](bug-L15-former-steward.md): `ok-to-stop` said yes on the word of a former steward.
- [L28](bug-L28-session-without-a-steward.md): `ok-to-stop` said yes for a session that had no steward.
- [L38](bug-L38-reboots-beside-a-damaged-manifest.md): allowed reboots destroyed a session whose manifest was damaged.
- [L61](bug-L61-end-known-again.md): `ok-to-stop` did not wait for the repair of a session whose end had been unknown.
- [L111](bug-L111-votes-under-an-alarm.md): `ok-to-stop` and `status` counted the votes that a node with the alarm of a rollback withholds.
- [T60](bug-T60-stale-token-keys.md): `ok-to-stop` counted on a node that lacked the newest token key.
- [T103](bug-T103-withheld-vote.md): `status` and `ok-to-stop` counted a vote that was withheld.
- [L609](bug-L609-stop-spends-a-lost-blocks-return.md): an allowed reboot turned *lost for now* into *lost*.

### What `status` and the alerts say

- [H181](bug-H181-status-without-etcd.md): `status` called everything readable while all of etcd was down.
- [T1](bug-T1-all-is-well-with-few-racks.md): `status` said that all is well while nearly all racks were down.
- [T2](bug-T2-dead-majority.md): nobody was paged for a session whose majority was dead.
- [T3](bug-T3-missed-bulk-block.md): `status` said that four more racks may fail, where two may.
- [T4](bug-T4-wrong-clocks.md): `status` counted on a node that refused every token.
- [T5](bug-T5-sessions-lost-by-a-restore.md): `status` did not name the sessions that a rollback of etcd had lost.
- [T6](bug-T6-blocks-without-a-record.md): `status` missed the blocks that a recovery had left without a record.
- [T7](bug-T7-blocks-behind-a-gap.md): `status` called readable blocks behind a gap lost.
- [T8](bug-T8-alerts-for-outages.md): no alert fired for two outages.
- [T9](bug-T9-margin-of-headers.md): the margin in `status` ignored headers.
- [T102](bug-T102-idle-beside-an-unreachable-session.md): `status` said that repair is idle while a session could not be reached.
- [T104](bug-T104-stale-note-of-a-loss.md): `status` went on counting a lost block of a deleted session.
- [T200](bug-T200-readable-as-a-loss-is-found.md): `status` called everything readable at the moment that a loss was found.
- [T302](bug-T302-loss-on-show.md): the count of lost blocks was above zero after only two racks had died.
- [T303](bug-T303-margin-behind-a-handshake.md): `status` showed too small a margin after reboots.
- [H704](bug-H704-no-alert-for-too-few-zones.md): with zones, a cluster that refused all new data paged nobody.
- [W603](bug-W603-restored-session-stays-lost.md): `status` called a restored session lost, and advised deleting it.
- [W604](bug-W604-removed-disk-goes-unnoticed.md): `status` promised that removed disks outlive a power cut.
- [W605](bug-W605-idle-without-the-tolerance.md): repair was called idle while sessions lacked their tolerance.
- [W801](bug-W801-lost-before-a-revival.md): `status` called sessions lost that were waiting for their revival.
- [W803](bug-W803-small-faults-of-status.md): small faults of `status` and the alerts.

### Disks

- [H761](bug-H761-second-start-on-xfs.md): on XFS a node started only once.
- [H762](bug-H762-overwrites-on-btrfs.md): on btrfs, overwrites ended nodes of a half-empty cluster.
- [L613](bug-L613-passing-read-error.md): a passing read error destroyed fragments.
- [L760](bug-L760-later-rocksdb.md): a node erased an index that a later RocksDB had written.
- [H605](bug-H605-passing-errors-were-invalid.md): a file system that was full for a moment kept a node down.
- [H609](bug-H609-no-revival-with-few-racks.md): nothing revived while one of three machines stayed dead.
- [H610](bug-H610-holds-were-weighed-by-the-slot.md): with disks, one overwrite ended the stream of a large session.
- [H903](bug-H903-an-index-outgrows-its-room.md): a disk's index can outgrow its room.
- [H615](bug-H615-a-start-sized-the-disk-too-early.md): a start enlarged a disk that it then refused, and refused a size that fitted.
- [H804](bug-H804-needless-revival.md): a partition and one reboot fenced owners whose sessions had their majority.
- [H860 to H865](bug-H860-small-ones-of-disks-and-settings.md): small bugs of disks, `up` and node.toml.
- [S602 and H607](bug-S602-H607-the-index-had-a-fixed-share.md): small blocks filled the index of a disk that was nearly empty.
- [W705](bug-W705-parts-of-a-disk-go-unnoticed.md): `status` promised that disks without some of their files outlive a power cut.
- [suspects-disks](suspects-disks.md): suspects about disks, and what a try showed.
- [H869](bug-H869-a-false-map-of-free-space.md): a false entry in a disk's map of free space stopped its node.
- [L870](bug-L870-an-old-copy-beneath-a-volume.md): an old copy beneath a late volume passed for its node.
- [W873](bug-W873-a-busy-cache-was-called-full.md): a busy cache was called full.
- [L952](bug-L952-a-wrong-disk-dir.md): a wrong `disk_dir` made every session *lost*.
- [H957](bug-H957-a-late-volume-kept-a-node-down.md): a node that could not write beneath its late volume stayed down.
- [H982](bug-H982-a-refused-disk-was-noted.md): a node insisted on a disk that it never had, or no longer had.
- [L983](bug-L983-a-wrong-dir.md): a wrong `dir` made every session *lost*.

### Drafts and replacements

- [L602](bug-L602-a-replacement-undid-a-resume.md): a replacement undid the writes after a later resume.
- [L607](bug-L607-a-draft-with-lost-blocks-was-published.md): a draft with lost blocks replaced an intact session.
- [L710](bug-L710-a-live-draft-expired.md): a live draft expired after `set_ttl`.
- [W606](bug-W606-a-deleted-session-stayed-listed.md): a deleted session stayed in the listing.
- [W713](bug-W713-a-stale-etcd-made-a-session-lost.md): a stale read of etcd made a healthy session *lost*.
- [L712](bug-L712-the-mark-decides-a-replacement.md): the replacement of a silent session undid a later resume.
- [L823](bug-L823-a-replacement-undid-a-time-to-live.md): `put --replace` undid a change of the time to live.
- [H830](bug-H830-a-discard-left-the-cluster-full.md): a discard left the cluster full for a moment.
- [L828](bug-L828-a-waiting-heir-expired.md): a session was deleted for an heir that had expired.
- [W825, H824 and L827](bug-W825-H824-the-closed-mark-says-who-inherits.md): three steps of a replacement did not go by the mark.
- [W829](bug-W829-a-failed-set-ttl-took-effect.md): a `set_ttl` that had ended the session failed for sure.
- [L831 and L832](bug-L831-L832-heirs-that-wait.md): two ways in which a replacement that waits loses a session, of which L832 is open.

### Reads, writes and pipelines

- [W2](bug-W2-restore-on-a-reader.md): `restore` on a read-only handle left out the newest blocks.
- [W3](bug-W3-view-while-catching-up.md): a read-only handle showed a half-updated view.
- [W8](bug-W8-placed-stream.md): a stream left unverified bytes in its caller's memory.
- [W15](bug-W15-empty-batch.md): an empty batch hid the failure of its pipeline.
- [W22](bug-W22-pipelines-of-two-threads.md): a `gather` left a hole while a second thread wrote.
- [W26](bug-W26-pipelined-chain-beside-a-thread.md): in C++, a pipelined chain left a hole if another thread wrote.
- [W29](bug-W29-hidden-names.md): a name was given twice.
- [W30](bug-W30-false-refusals.md): valid writes were told *exists* or *not found*.
- [W50](bug-W50-chains-of-callbacks.md): in C++, a chain of writes that went on in callbacks could leave a hole.
- [W52](bug-W52-refusals-of-a-deposed-owner.md): a deposed owner's writes were refused from its old table.
- [W105](bug-W105-chain-handed-over.md): in C++, a chain that is handed to another thread could leave a hole, so a pipeline is now a value.
- [H20](bug-H20-documented-limits.md): two documented limits could not be reached.
- [H188](bug-H188-one-id-for-two-extents.md): a manifest with one id for two extents crashed its reader.
- [W601](bug-W601-a-list-vouched-for-a-write-in-doubt.md): an owner's list vouched for a write in doubt.
- [W608](bug-W608-a-streams-version-and-a-namesakes-expiry.md): a stream's version was too old, and a deleted session was called expired.
- [W622](bug-W622-a-write-took-a-refused-ones-place.md): in C++, a write took the index of a refused one.
- [W623](bug-W623-a-salvage-called-a-healthy-block-lost.md): a salvaged handle called a healthy block lost.
- [W918 and H919](bug-W918-H919-salvage-beside-an-owner.md): so did one beside a compaction, and its stream has no hold (open).
- [W711](bug-W711-an-overloaded-batch-was-stored-in-part.md): a batch that was refused as overloaded was stored in part.

### Overload, and other sessions' latency

See [lateness](lateness.md).

- [H1](bug-H1-starved-readers.md): some threads of a pool of readers were never served.
- [H5](bug-H5-crowd-of-writers.md): a crowd of writers timed out.
- [H6](bug-H6-lost-session-in-the-way.md): a lost session held up a healthy one.
- [H7](bug-H7-others-latency.md): other sessions' reads slow down when racks lose power.
- [H70 and H71](bug-H70-H71-overload.md): overload cost more than its aims allow.
- [H604](bug-H604-surveys-slow-reads.md): a node that was not ready slowed everybody's reads.

### Reaching nodes and etcd

- [L1](bug-L1-handshake-deadline.md): a node that lost power during a handshake was never reached again.
- [W14](bug-W14-late-create.md): a very late create made a session that was lost from birth.
- [W16](bug-W16-stale-not-found.md): a stale read of etcd made a resume say *not found*.
- [W51](bug-W51-stale-exists.md): a stale read of etcd made a create say *exists*.
- [H2](bug-H2-etcds-members.md): nodes lost etcd as its members were replaced.
- [H4](bug-H4-reaching-etcd-by-name.md): a dead name server or address kept nodes from etcd.
- [H22](bug-H22-stuck-behind-a-service.md): a client stuck to one bad pod behind the Service.
- [H24](bug-H24-start-before-the-name-server.md): a node that started before its name server stayed down.
- [H33 and H34](bug-H33-H34-silent-gateways.md): a client timed out before it came to a living node.
- [H86](bug-H86-lost-changes.md): a change that was lost at several gateways waited 15 s for each.
- [H110](bug-H110-put-without-a-majority.md): `put` to a session that exists failed while etcd had no majority.
- [H131](bug-H131-silent-first-seeds.md): no operator's command worked while the first six seeds were silent.
- [H186](bug-H186-one-live-seed.md): a new client missed the only live seed of a long list.
- [H307, H308, H309, T301](bug-H307-others-etcd-and-tls.md): other people's etcd, authorities, hosts and editors.

### Tenants, tokens and certificates

- [S1](bug-S1-nested-marks.md): one deeply nested mark cost other tenants their sessions.
- [S3](bug-S3-short-fragments.md): a tenant could stop the repair of other tenants' sessions.
- [S4](bug-S4-heap-of-requests.md): one connection made a node take gigabytes of heap.
- [S5](bug-S5-unread-replies.md): unread replies kept freed fragments outside the quota.
- [S6](bug-S6-long-release.md): one Release froze a node.
- [S7](bug-S7-multiplied-headers.md): repair stored many times a tenant's quota.
- [S9](bug-S9-names-in-listings.md): a tenant's name could add lines to an administrator's listing.
- [S75](bug-S75-table-of-pieces.md): one tenant's unfinished writes stopped others' large ones.
- [W130](bug-W130-denied-after-the-fact.md): a deletion failed as *denied*, and had taken effect.
- [H3](bug-H3-renewed-certificates.md): renewing certificates dropped etcd's hosts.
- [H19](bug-H19-revoked-token.md): a read with a revoked token waited for its deadline.
- [S601](bug-S601-forged-mark.md): a forged mark led an administrator into another tenant's session.
- [S604](bug-S604-many-connections.md): a tenant could exhaust a node's memory through many connections.
- [L905](bug-L905-credentials-and-flags.md): `certs` destroyed an authority's key, and other mistakes passed in silence.
- [W908](bug-W908-expired-certificates.md): nodes counted on a member whose certificate had expired.

### The C++ and Python libraries

- [W166](bug-W166-stream-of-a-closed-client.md): a stream gave further blocks after its client was closed.
- [H11](bug-H11-tensor-without-memory.md): a tensor without memory of its own crashed Python.
- [H12](bug-H12-cpp-crashes.md): three ways to crash or hang the C++ client.
- [H23](bug-H23-abort-at-exit.md): Python aborted at its exit while a daemon thread's calls kept failing.
- [H43](bug-H43-python-read-timeout.md): Python's `read` could take twice its timeout.
- [H50](bug-H50-write-after-a-fork.md): in C++, a write in the child of a fork could hang.
- [H51](bug-H51-restore-timeout.md): a `restore` could wait twice its timeout for the first block.
- [H167](bug-H167-connect-without-descriptors.md): `connect` threw an exception if the process had no descriptor left.
- [H195](bug-H195-bare-oserror.md): without a free descriptor, a Python call raised a bare `OSError`.
- [H765](bug-H765-go-slice-of-a-struct.md): the example in Go panicked on a slice of a struct's field.
- [W602](bug-W602-log-line-in-piped-data.md): a log line landed in piped data.
- [W607](bug-W607-a-size-of-zero-after-a-fork.md): after a fork, a session had no blocks.
- [W763](bug-W763-export-to-an-async-file.md): an export to an async file succeeded and wrote nothing.
- [W764](bug-W764-zero-byte-in-c.md): C listed a session under another name.
- [H606](bug-H606-fork-beside-a-first-call.md): a fork beside another thread's first call wedged the child.
- [H612](bug-H612-cancellations.md): a cancelled import was never freed.
- [H613](bug-H613-two-clients-in-one-process.md): loading libshardkeep.so beside the Python package aborted the process.
- [H614](bug-H614-advice-split-the-callers-mapping.md): a mapping could not grow after a restore into it.
- [H622](bug-H622-calls-in-exit-handlers.md): with TLS, calls in an exit handler timed out.
- [W901](bug-W901-small-answers-of-the-client.md): three small wrong answers of the client and the command line.
- [H917](bug-H917-a-silent-peer-keeps-workers.md): a silent peer kept a client's workers alive.
- [W953](bug-W953-names-that-are-not-utf-8.md): Python listed a name that is not UTF-8 as another session's.
- [W958](bug-W958-a-negated-tensor.md): a lazily negated tensor was stored with the opposite sign.

### The command line

- [L22](bug-L22-nohup.md): a hangup deleted a cluster that was started with `nohup`.
- [W7](bug-W7-partial-put.md): `put` said that nothing had happened, with a part of the file stored.
- [W17](bug-W17-lost-output.md): commands exited with 0 although their output was lost.
- [W18](bug-W18-get-through-a-link.md): a `get` that failed emptied the file behind a symbolic link.
- [W85](bug-W85-closed-output.md): `get` without a standard output succeeded.
- [S8](bug-S8-private-draft.md): other users could read the draft of a `get`.
- [H25](bug-H25-operators-commands.md): one rack could block operators' commands, and a frozen node repeated an old one.
- [H28](bug-H28-undrain-and-update-racks.md): `undrain` did nothing, and `update-racks` stuck.
- [L610, W609 and S603](bug-L610-one-way-to-replace-a-file.md): four ways to replace a file.
- [L611](bug-L611-signal-deletes-disks.md): a reboot deleted the cluster of `up --disk`.
- [L612](bug-L612-copied-folder.md): `down` of a copied folder destroyed the original.
- [H616](bug-H616-rm-after-harm.md): `rm --lost` named nothing if interrupted, and `rm` could not delete a damaged publication.
- [L822](bug-L822-an-empty-salvage-replaced-a-backup.md): the salvage of a wholly lost session replaced its backup.
- [W906](bug-W906-a-name-broke-the-json.md): a session's name could break or forge the JSON of `du`.
- [L951](bug-L951-a-redirected-output.md): `get s /dev/stdout >> log` emptied the log.
- [H954](bug-H954-rm-and-two-dashes.md): `rm a -- -x` was refused.

### LangGraph: runs that overtake each other

These led to [one rule for threads](one-rule-for-threads.md).

- [W19](bug-W19-overtaken-runs.md): a run that named a checkpoint could roll its thread back.
- [W20](bug-W20-later-answers.md): a late run took back later answers to one step's interrupts.
- [W21](bug-W21-losers-writes.md): a DeltaChannel showed the writes of a run that had lost.
- [W23](bug-W23-overtaken-updates.md): `update_state` rolled back another worker's steps.
- [W25](bug-W25-nested-subgraphs.md): an overtaken run went on in a subgraph of a subgraph.
- [W77](bug-W77-overtaken-question.md): an overtaken run that ended in an interrupt was not fenced.
- [W80](bug-W80-shared-run-control.md): an overtaken run wrote into a subgraph if runs shared a `RunControl`.
- [W169](bug-W169-new-thread-of-the-same-length.md): a run on a deleted thread wrote into the new thread of that name.
- [W185](bug-W185-thread-copied-anew.md): a run was not fenced if its thread was copied anew from the same source.
- [W211](bug-W211-answer-in-another-branch.md): an answer to an old question entered another branch's `DeltaChannel`.
- [W460](bug-W460-answer-of-another-worker.md): another worker's early answer went to an earlier LangGraph question.
- [H32](bug-H32-early-answer.md): an interrupt that was answered at once fenced a lone worker.
- [H619](bug-H619-stream-taken-for-left.md): a stream that was still being read was fenced.
- [W616](bug-W616-repeated-answer.md): a repeated answer approved a question that nobody had seen.
- [W617](bug-W617-update-beside-a-stream.md): after an update beside a stream, an answer went to an earlier question.
- [W618](bug-W618-unserialisable-value.md): after a value that could not be serialised, an answer went to an earlier question.
- [W730](bug-W730-answer-without-a-write.md): `invoke(None)` gave the last answer to the next question too.
- [H887](bug-H887-an-answer-that-landed-late.md): an answer that was stored late fenced a later update.
- [H891](bug-H891-a-question-under-other-metadata.md): a bare answer raised `KeyError` inside a tool with metadata of its own.
- [H896](bug-H896-copies-and-comparisons.md): a wrapper stored another error, and equal answers counted as different.
- [W894](bug-W894-events-around-invoke.md): an answer went astray after another runnable's events had shown its question.
- [W895](bug-W895-an-answered-question-in-a-cancelled-task.md): the answer to a subgraph went to the node that called it.
- [W898](bug-W898-equal-questions-of-unnamed-strands.md): equal questions of a node's own threads can swap their answers (open).
- [W889](bug-W889-questions-side-by-side-in-one-task.md): questions that one task asked side by side swapped their answers.
- [W911 to W914](bug-W911-W914-questions-side-by-side.md): more ways to do so, and to get another call's result (W960, H961).
- [W890](bug-W890-a-retry-under-a-later-id.md): a retry asked under the id of a later call.
- [H962](bug-H962-a-tool-node-with-fallbacks.md): a `ToolNode` with fallbacks could not run.
- [W963, W964 and H965](bug-W963-H965-what-the-fix-of-W911-missed.md): what the fix of W911 missed or broke.

### LangGraph: pruning, deleting, copying and expiry

- [L26](bug-L26-expiry-under-a-run.md): a thread expired under a run that was shorter than its time to live.
- [L75](bug-L75-channel-of-another-release.md): a turn by a graph without a `DeltaChannel` let a prune erase that channel.
- [L170](bug-L170-expiry-with-a-shared-control.md): a thread expired under a short run if runs shared a `RunControl`.
- [L171](bug-L171-failed-copy-deletes-a-thread.md): a failed `copy_thread` deleted another worker's thread.
- [L191](bug-L191-wrong-erasures.md): a wrong call of the saver erased other threads.
- [W10](bug-W10-copy-of-a-running-thread.md): `copy_thread` of a running thread gave a wrong state.
- [W12](bug-W12-pruned-while-going-back.md): pruning during a time travel made a thread unreadable.
- [W24](bug-W24-pruned-checkpoint.md): going back to a pruned checkpoint emptied the thread.
- [W28](bug-W28-unfinished-copy.md): a copy that was cut short passed for a thread.
- [W75](bug-W75-deleted-runs-writes.md): `delete_for_runs` left a run's answers and pending writes.
- [W76](bug-W76-prune-beside-a-run.md): a prune beside a run erased writes to a `DeltaChannel`.
- [W132](bug-W132-read-beside-a-deleted-run.md): a read beside `delete_for_runs` gave a state that had never existed.
- [W133](bug-W133-half-deleted-run.md): `delete_for_runs` failed as *unavailable* with half of the run erased.
- [W168](bug-W168-writes-left-by-a-repeated-erasure.md): a repeated `delete_for_runs` left writes on the erased checkpoints.
- [W192](bug-W192-erased-base.md): a run on an erased checkpoint returned a question.
- [W193](bug-W193-spared-answer.md): a deleted run's answer came back.
- [W212](bug-W212-fenced-after-a-prune.md): a prune fenced a run whose checkpoint was in doubt.
- [W213](bug-W213-prune-during-a-retry.md): a prune ended a run while its write was tried again.
- [H76](bug-H76-pruned-subgraph-state.md): a pruned state of a subgraph was *unavailable* for ever.
- [H172](bug-H172-lost-history-stops-a-deletion.md): lost history in one thread kept `delete_for_runs` from all later ones.
- [H618](bug-H618-prune-as-a-use.md): a nightly prune kept idle threads from expiring.
- [H733](bug-H733-streams-in-a-full-cluster.md): refused streams kept `prune` from working in a full cluster.
- [L614](bug-L614-deleted-ancestors.md): deleting an old run destroyed its thread.
- [L615](bug-L615-ttl-of-an-earlier-stream.md): the end of an earlier stream brought its ttl back.
- [H886](bug-H886-prune-beside-a-busy-worker.md): a prune beside a busy worker ended in doubt.

### LangGraph: storing and reading a step

- [L23](bug-L23-promotion-after-the-checkpoint.md): a latest checkpoint needed bulk blocks after a worker had died.
- [L130](bug-L130-channel-added-after-a-loss.md): adding a `DeltaChannel` made a thread unreadable if its history was lost.
- [L190](bug-L190-hidden-update.md): a LangGraph update was hidden by writes that its task id already had.
- [L210](bug-L210-hidden-writes-of-a-run.md): leftover writes hid a LangGraph run's write to a `DeltaChannel`.
- [W1](bug-W1-values-of-the-next-step.md): a checkpoint got values of the step after it.
- [W9](bug-W9-skipped-subgraph-state.md): with `skip_lost_history`, a subgraph silently forgot its state.
- [W11](bug-W11-update-that-happened.md): `update_state` failed as *unavailable*, and had taken effect.
- [W27](bug-W27-subgraph-state-on-a-retry.md): a retry at a named checkpoint erased what a subgraph remembered.
- [W78](bug-W78-fenced-after-a-doubt.md): `update_state` failed as *fenced*, and had taken effect.
- [W79](bug-W79-outage-between-steps.md): `bulk_update_state` failed as *unavailable* with its first steps stored.
- [W230](bug-W230-routes-of-two-tries.md): a resumed LangGraph step followed the routes of two tries.
- [W235](bug-W235-routes-of-a-task-and-an-update.md): a LangGraph step followed the routes of a task and of its update.
- [H29](bug-H29-history-holds-up-a-run.md): a reader of lost history held up a run.
- [H75](bug-H75-async-calls-wait-for-workers.md): an async graph's open threads waited behind new ones while etcd was away.
- [H734](bug-H734-saver-after-a-fork.md): an inherited saver failed once on each thread after a fork.
- [H735](bug-H735-writes-of-a-refused-exit.md): a run whose only checkpoint was refused left its writes.
- [L732](bug-L732-hidden-failure-of-a-subgraph.md): a run succeeded although a subgraph's checkpoint was not stored.
- [W615](bug-W615-values-changed-in-place.md): a write was applied twice.
- [W619](bug-W619-history-by-clocks.md): the history followed the workers' clocks.
- [W620](bug-W620-private-names.md): a new release of LangGraph could turn the checks off.
- [W731](bug-W731-forgotten-failure.md): a failed save was forgotten, and an answer approved another draft.
- [H738](bug-H738-event-stream-that-is-kept.md): an `astream_events` that was left fenced the next run.
- [H739](bug-H739-questions-that-change.md): a question whose id and value both change ignored a bare answer.
- [W736](bug-W736-questions-with-new-ids.md): a question with a new id got the wrong bare answer, or none.
- [W737](bug-W737-serialised-before-a-subclass.md): values were serialised before a subclass had seen them.

### The KV caches

- [W5](bug-W5-vllm-images.md): vLLM answered from another user's image.
- [W6](bug-W6-vllm-several-machines.md): vLLM on several machines loaded another prompt's cache.
- [W303](bug-W303-gaps-in-a-branch.md): so did chunks that came later still, until a branch grew only at its far end.
- [H189](bug-H189-chunks-out-of-order.md): chunks that vLLM offered out of order were stored twice, and hid a branch.
- [H620](bug-H620-clear-left-windows.md): SGLang's `clear` left the pages of sliding windows.
- [H621](bug-H621-time-in-the-queue.md): time in vLLM's queue used up `timeout`.
- [H751](bug-H751-a-switch-of-role-cleared-all.md): one SGLang server's switch of role deleted every server's pages.
- [H752](bug-H752-gaps-that-0.2-left.md): a gap in a branch of release 0.2.0 could never be filled.
- [L616](bug-L616-saves-that-nobody-finds.md): `save` confirmed chunks that no other server could find.
- [L617](bug-L617-a-prompt-erased-a-conversation.md): a stranger's prompt erased a conversation in vLLM.
- [L618](bug-L618-prefixes-in-use-expired.md): a prefix that was in use expired, and so did signposts.
- [L619](bug-L619-long-prompts.md): a prompt of over 131,072 blocks was never found whole.
- [W611](bug-W611-lmcache-reused-memory.md): behind a slow link, LMCache's adapter stored another prompt's bytes.
- [W612](bug-W612-lmcache-keys.md): with LMCache, a request loaded the chunks of another adapter, embedding or image.
- [W613](bug-W613-weights-changed-during-a-start.md): old weights' chunks were stored under the new weights' fingerprint.
- [W614](bug-W614-settings-in-the-fingerprint.md): servers with different settings shared their KV cache.
- [W750](bug-W750-weights-that-change-later.md): vLLM loaded old chunks after an update of its weights, or of an adapter.
- [L882](bug-L882-parts-of-chunks.md): a hybrid model's answer was stored where no next turn looked.
- [L883](bug-L883-a-lookup-in-two-calls.md): a rival hid a prompt that was looked up in two calls.
- [L884](bug-L884-deleted-by-name.md): a KV store could delete the session that another server had just made anew.
- [L888](bug-L888-a-hole-filled-beyond-its-end.md): chunks behind a hole stayed hidden if it was filled beyond its end.
- [W880](bug-W880-adapters-loaded-again.md): a LoRA adapter that was loaded again was answered from its old weights' chunks.
- [W881](bug-W881-a-small-change-of-the-weights.md): a small change to the weights kept the fingerprint.
- [H897](bug-H897-a-pack-behind-an-evicted-one.md): chunks behind an evicted pack stay hidden if the hole is filled beyond its end (open).
- [W892](bug-W892-other-hardware.md): servers with other hardware or attention backends shared their KV cache.
- [W893](bug-W893-adapters-that-change-unseen.md): four more ways for a LoRA adapter to keep the chunks of other weights.
- [W885](bug-W885-a-mount-during-a-start.md): weights that were mounted during an engine's start passed for the loaded ones.
- [W950](bug-W950-subfolders-of-a-model.md): models that differed only in a subfolder shared their KV cache.
- [W955](bug-W955-sglang-attached-within-an-update.md): SGLang's backend, attached late, could miss a change of the weights.
- [W956](bug-W956-an-adapter-swapped-under-a-request.md): rolling a LoRA adapter back gave other servers wrong tokens.
- [W959](bug-W959-sglang-attached-after-a-reset.md): SGLang's backend, attached after a reset of the weights, gave other servers wrong tokens.
- [W980](bug-W980-a-branch-refilled-to-the-same-length.md): `KvStore` confirmed a chunk whose place another had taken.
- [W981](bug-W981-a-trainers-state-taken-for-weights.md): a trainer's state was taken for a model's weights.

### The project's own tests

- [A test of the lab guessed how long its machines take to start](bug-lab-fixed-leads.md).
- [Tests of placed blocks did not allow for spare slots](bug-flaky-placed-stream.md).
- [A test of witnesses counted those of dead processes](bug-flaky-witness-test.md).
- [Four more tests failed now and then](bug-flaky-tests-under-load.md).
- [T601](bug-T601-half-built-loop.md): a half-built event loop failed a test now and then.
- [T770](bug-T770-restart-before-the-last-thread.md): tests restarted a node before its last thread had ended.
- [T900](bug-T900-compacted-history-stopped-the-lab.md): a compaction of etcd stopped a run of the lab now and then.
- [T904](bug-T904-ports-picked-by-chance.md): a test gave an engine a port that a local cluster had.
- [checking-rollbacks](checking-rollbacks.md): whether random runs see the bugs of rollbacks.
- [wear](wear.md): random runs that find L601, L608 and H511.
- [L910](bug-L910-two-untraced-histories.md): a write hung although a narrower extent would fit, and a checker raised a false alarm.
