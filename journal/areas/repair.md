# Placement and repair

**What holds now.** A block has [eight data fragments](../decisions/repair/code-width.md), and a session [keeps to one set of
racks](../decisions/repair/placement.md). There is no master: [a steward](../decisions/repair/repair.md) looks, takes one step and looks
again, and nodes pull what they lack. It [waits for a silent node](../decisions/repair/repair-grace.md) as long as the margin allows, and
[yields by a window](../decisions/repair/repair-pacing.md). [One rule](../decisions/repair/freeing.md) comes before every free. Writes to
etcd [take turns](../decisions/repair/fleet.md) by the size of the damage. Meanwhile [spare slots restore the margin](../decisions/repair/margin-first.md), and a
pass [hands its listings on](../decisions/repair/cheap-repair.md) to the next. Beside reads, a node [fetches one block at a time](../decisions/repair/others-reads.md).

**What lost.** A set of racks for each extent, which damaged 48 sessions in place of 5.6 (simulated). A fixed rate of repair, a fixed share of the thread, and a thread of its own. Rebuilding a
flapping rack at each flap. A check of its own at each place that frees.

**What its bugs have in common.** The losses acted on a view that had aged: a late swap, a trim that had waited, or a steward that had
missed a move. The stalls are small or uneven clusters, in which the plan had no rack, zone or memory to go to.

<!-- tools/journal-index writes the rest of this page. -->

## Decisions

- [A session that is cheap to repair](../decisions/repair/cheap-repair.md)
- [Eight data fragments, four critical parities, and a fifteenth slot](../decisions/repair/code-width.md)
- [Freeing whole holdings](../decisions/repair/collection.md)
- [Pacing a whole fleet](../decisions/repair/fleet.md)
- [One rule for freeing](../decisions/repair/freeing.md)
- [A long session in short steps](../decisions/repair/long-sessions.md)
- [The margin first, and all else at a pace](../decisions/repair/margin-first.md)
- [A million sessions](../decisions/repair/million-sessions.md)
- [Repair's bytes on a thread of the idle class (built, not adopted)](../decisions/repair/mover.md)
- [What other sessions' reads wait for during a repair](../decisions/repair/others-reads.md)
- [Placement: one set of racks for a session](../decisions/repair/placement.md)
- [How long to wait for a node](../decisions/repair/repair-grace.md)
- [Pacing repair: a window, a fixed rate, or nothing](../decisions/repair/repair-pacing.md)
- [Stewards that look afresh, and nodes that pull](../decisions/repair/repair.md)
- [What stops a node's thread while thousands of sessions are repaired](../decisions/repair/stalls.md)
- [Background work that starts over (design, mostly not built)](../decisions/repair/work-that-starts-over.md)

## Bugs

- [Suspicions about repair and membership, tried](../bugs/repair/suspects-repair.md)
- [L3: after one lost block, crashes destroyed the others](../bugs/repair/bug-L3-parked-nodes.md)
- [L8: a steward that could not work kept the job](../bugs/repair/bug-L8-steward-that-cannot-work.md)
- [H9: one damaged manifest stopped the repair of other sessions](../bugs/repair/bug-H9-damaged-manifest.md)
- [L9: clients' load starved the repair of blocks with no margin](../bugs/repair/bug-L9-starved-repair.md)
- [L10: one slow node held back the repair of all other slots](../bugs/repair/bug-L10-slow-new-holder.md)
- [L13: a machine that answered once more before it died was hidden from repair](../bugs/repair/bug-L13-last-answer.md)
- [H15: a drain never ended if a session had a lost block](../bugs/repair/bug-H15-drain-beside-a-lost-block.md)
- [L16: sessions that crowded a zone were never spread again](../bugs/repair/bug-L16-crowded-zones.md)
- [L17: a move freed the only good copy of a fragment](../bugs/repair/bug-L17-verify-before-a-move-ends.md)
- [H18: one flapping rack of three was rebuilt at every flap](../bugs/repair/bug-H18-flapping-rack-of-three.md)
- [L18: a node that restarted often never scrubbed](../bugs/repair/bug-L18-scrubbing-after-a-restart.md)
- [L30: the loss of one of eight unequal zones lost sessions](../bugs/repair/bug-L30-unequal-zones.md)
- [H31: a drain at nine racks did not end without a new rack](../bugs/repair/bug-H31-drain-at-the-fewest-racks.md)
- [L39: repair preferred the one node that nobody could call](../bugs/repair/bug-L39-node-that-is-shut-in.md)
- [L55: blocks that are older than the zones were too wide for them](../bugs/repair/bug-L55-older-than-the-zones.md)
- [L56: with one small zone dead, appends stopped and votes were not restored](../bugs/repair/bug-L56-a-dead-small-zone.md)
- [L57: repair freed what kept blocks safe from a zone while one rack was stopped](../bugs/repair/bug-L57-trimmed-while-silent.md)
- [L60: a firewall that spared one neighbour hid a node that was shut in](../bugs/repair/bug-L60-partial-firewall.md)
- [L80: a trim that had waited freed what a block had come to need](../bugs/repair/bug-L80-trim-after-a-wait.md)
- [L90: blocks stayed without margin beside a node that half of the cluster could not reach](../bugs/repair/bug-L90-node-cut-off-from-half.md)
- [L100: a drain destroyed records that a gap had left undecided](../bugs/repair/bug-L100-move-beside-a-gap.md)
- [H101: two stewards moved a session to and fro after every write](../bugs/repair/bug-H101-stewards-that-disagree.md)
- [H121: unequal zones refused sessions and held up drains without need](../bugs/repair/bug-H121-unequal-zones-refuse.md)
- [L156: a block that a late task had brought back stayed unrepaired for minutes](../bugs/repair/bug-L156-late-task.md)
- [L157: a pass that had waited retired a holder in favour of a dead node](../bugs/repair/bug-L157-retirement-after-a-wait.md)
- [L187: a late swap freed the good copy of a fragment whose new one had become corrupt](../bugs/repair/bug-L187-corruption-before-a-late-swap.md)
- [L196: repair stayed stuck on full nodes if the only room was in a zone at its limit](../bugs/repair/bug-L196-room-only-in-a-zone-at-its-limit.md)
- [L197: a move gave up a spare fragment for unverified ones](../bugs/repair/bug-L197-silent-spare-given-up.md)
- [L215: a node that was parked just as it returned was not recalled](../bugs/repair/bug-L215-parked-as-it-returns.md)
- [H220: a drain never ended if its node was parked beside a move that stayed open](../bugs/repair/bug-H220-parked-beside-an-open-move.md)
- [H601: one slow disk failed every create](../bugs/repair/bug-H601-slow-disk-stops-placement.md)
- [L601: a steward vouched for a session by a manifest that was out of date](../bugs/repair/bug-L601-steward-misses-a-move.md)
- [H602: with one of the fewest racks down, writes ended at 32,768 records](../bugs/repair/bug-H602-writes-end-with-few-racks.md)
- [H603: restarts in turn stop sessions while etcd has no majority](../bugs/repair/bug-H603-restarts-without-etcd.md)
- [W610: the drain of a zone succeeded and did nothing](../bugs/repair/bug-W610-drain-of-a-zone.md)
- [H617: on 14 racks, a flapping rack got new data](../bugs/repair/bug-H617-flapping-rack-among-fourteen.md)
- [L700: repair stored bytes that it had never fetched](../bugs/repair/bug-L700-repair-stores-unfetched-bytes.md)
- [L701: with one of nine racks dead, single reboots lost every session](../bugs/repair/bug-L701-votes-beside-a-dead-rack.md)
- [L702: with two of nine racks dead, single reboots lost every session](../bugs/repair/bug-L702-votes-beside-dead-racks.md)
- [L800: after a drain, the loss of one zone destroyed blocks](../bugs/repair/bug-L800-drain-ends-a-held-move.md)
- [H802: under a cap, one slow node held back all repair](../bugs/repair/bug-H802-slow-node-under-a-cap.md)
- [W805: resumes waited for machines that had been replaced](../bugs/repair/bug-W805-untold-witnesses-that-left.md)
- [H806: a busy session stayed unchecked, and held up every stop](../bugs/repair/bug-H806-handover-of-a-busy-session.md)
- [H807: resumes waited when machines of a small cluster took turns in being down](../bugs/repair/bug-H807-absent-slots-are-taken-late.md)
- [W808: `ok-to-stop` allowed a stop after which resumes waited](../bugs/repair/bug-W808-untold-witnesses-outlast-repair.md)
- [W809: `status` and `ok-to-stop` counted on a node whose disk was stalled](../bugs/repair/bug-W809-verdicts-beside-a-stalled-disk.md)
- [H810: creates failed on three machines beside a disk with commits of 3.2 s](../bugs/repair/bug-H810-creates-beside-a-crawling-disk.md)
- [S811: a tenant beyond its heap waited out every timeout](../bugs/repair/bug-S811-a-quick-refusal-for-the-heap.md)
- [H812: a tenant was full at three fifths of its quota](../bugs/repair/bug-H812-unused-shares-of-a-quota.md)
- [H907: repair cannot always use the last racks that have room (open)](../bugs/repair/bug-H907-the-last-room.md)
- [H1280: a drain waited beside full nodes, although new racks had room](../bugs/repair/bug-H1280-a-drain-waits-for-a-full-target.md)
- [H1500: a drain waited for a spreading that asked for too much room](../bugs/repair/bug-H1500-spreading-asks-for-too-much-room.md)
- [H1740: a few sessions kept dead nodes for a quarter of an hour](../bugs/repair/bug-H1740-few-sessions-keep-dead-nodes.md)
- [L1741: under a low cap, a slow node held back the sessions that waited in its queue](../bugs/repair/bug-L1741-the-queue-of-a-slow-node.md)
- [L3001: a long session was not repaired while its owner wrote](../bugs/repair/bug-L3001-a-long-session-that-is-written.md)
- [L3005: a steward that kept restarting never repaired its sessions](../bugs/repair/bug-L3005-a-steward-that-keeps-restarting.md)
- [L3017: a critical append beside dead racks does not outlive three more (open)](../bugs/repair/bug-L3017-a-critical-append-beside-dead-racks.md)
- [H3051: a drain never ends beside a long session with a window (open)](../bugs/repair/bug-H3051-a-drain-beside-a-window-never-ends.md)
- [H3052: trims never end beside truncations (open)](../bugs/repair/bug-H3052-trims-never-end.md)
- [H3062: a session of 4,194,304 blocks waits minutes for its repair (open)](../bugs/repair/bug-H3062-the-longest-session-waits-for-repair.md)
- [L4007: an owner that kept taking snapshots starved its session's repair](../bugs/repair/bug-L4007-snapshots-starve-repair.md)
