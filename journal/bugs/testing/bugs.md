# Bugs that the fault tests found

Each line says what went wrong, how it was cured, and which test now fails without the cure.

- After etcd was restored to just before a session's creation, one node's audit brought the revision back up, and another freed its slot. A proof must now explain the last change that the node heard of ([collection](../../decisions/repair/collection.md)). Test: `ServerTest.FreesNothingWhenEtcdLosesAChangeThatTheNodeOnlyHeardOf`.
- After etcd was restored from a snapshot, a session that had rolled since opened without error and lacked its later writes ([collection](../../decisions/repair/collection.md)). Test: `test_a_session_that_rolled_after_a_snapshot_is_lost_not_silently_shorter`.
- By reading: a swap that started from a remembered manifest could overwrite another one that a restored etcd had given the same revision, with no alarm ([collection](../../decisions/repair/collection.md#a-swap-that-straddles-a-restore)). Test: `ASwapDoesNotOverwriteAnotherValueThatARolledBackEtcdGaveTheSameRevision`.
- Likewise: a seal that had lost its race could win it up to 20 s later, in an etcd that had forgotten the winner. Test: `AnUrgentSwapThatComesSecondsAfterItsReadLeavesARolledBackEtcdAlone`.
- The same, by a steward that rolled again before the restore had been noted ([collection](../../decisions/repair/collection.md)). Tests: `MakesNoStewardRollAgainOnceItsRevisionHasCaughtUpUnseen`, `SaysOfAClosedMarkThatEtcdWentBackFromTheMomentThatItKnows`.
- storm-late.toml: calls failed as *unavailable*, because readers and its own host's writers buried a crawling node that some sessions could not do without ([crawling](../../decisions/flow/reading.md#a-crawling-node)). Test: `test_no_call_fails_when_sessions_cannot_do_without_a_crawling_node`.
- On five machines with a tolerance of 2, losing two racks made *critical* blocks read lost. A bulk record had two copies, so its header went with them, and the gap could have been an overwrite (R9). A bulk record now always has more fragments than the tolerance. Test: `FewRacks.KeepThePromiseOfTheirTolerance/5Tolerating2`.
- A nearly full cluster never answered *full*: nodes with less room than a fragment still looked usable to the gateway, so the owner rolled until its deadline. The owner now names the nodes that refused the write. Test: `BadInput.AFullClusterRefusesAppendsKeepsItsDataAndCanBeEmptied`.
- 4,000 nodes that started at once kept a real etcd saturated with their own scouts, hedges and scans, and never all signed in ([etcd client](../../decisions/membership/etcd-client.md)). Test: `bench/catalog` of commit c66b8df, run on its own because it needs the whole machine.
- The rolls of a power event made four requests to etcd of each one, and look-ups waited 15 s behind them. Only partly cured ([etcd client](../../decisions/membership/etcd-client.md)). Tests: `ACallThatWaitsInABusyEtcdIsNotSentAgain`, `ASlowEtcdGetsOneCallFromEachNodeOfALargeFleetUntilItHasBeenQuickAgain`.
- A full cluster could not be truncated after many demotions or empty blocks, because every record without a payload could use the truncations' reserve. Refusing them sooner was not enough: each took the hole that the last vote had left, so the next vote extended the table, by the slivers that nobody counted. Tests: `FullNodes.AFullClusterCanBeTruncatedAfterItRefusedDemotionsAndEmptyBlocks`, `Store.TheVotesThatCommitRecordsDoNotPushTheTableIntoItsReserve`.
- On [real machines](../../runs/real-machines.md) the checker took headers that repair had copied, and fragments that it added once a paused holder was back, for a lost block's holders. Tests: `test_a_header_that_came_alone_is_no_freed_fragment`, `test_a_look_after_a_holder_has_returned_does_not_add_holders`.
- The checker, in [the second hour's soak](../../runs/campaigns.md): it judged a *lost* by a look that showed the version which had replaced the block meanwhile. Test: `test_a_look_that_shows_the_successor_does_not_judge_the_old_version`.
- Likewise: it wanted a version that no look saw to be lost in an extent that was made after it. Test: `test_an_unseen_version_lies_between_its_neighbours_and_not_in_a_later_extent`.
- Likewise: it kept a slot among a block's ten holders after the slot had gone to another node without the fragment, and so left out a real one. Test: `test_a_slot_that_was_handed_over_empty_makes_room_for_a_holder_that_a_listing_shows`.

## In the session's code

Found by [the simulator](../../decisions/testing/simulator.md), unless it says *by reading*. The tests are in
`tests/scenarios/`.

- A `read_into` that timed out left unconfirmed bytes in the caller's buffer. Test: `AReadThatTimesOutLeavesNoBytesInTheCallersMemory`.
- A fenced handle kept its records in doubt, and with them a share of the whole client's pipeline. Test: `AFencedOwnerGivesItsShareOfThePipelineBack`.
- Compaction spun, with no time passing, while a write was in flight to the block whose demotion it wanted to repeat. Test: `CompactionWaitsForAWriteToTheBlockThatItWants`.
- With most of an open extent's machines gone for good, every resume timed out and blamed the seed addresses. It now says *lost*, that they may return, and how to salvage. Test: `ASessionWhoseMachinesWereReplacedIsLostRatherThanUnavailable`.
- The first fix for that counted time alone, so a resumer that was paused twice in a row said *lost* on a healthy cluster (one seed in 40,000). Test: `AResumerThatIsPausedAgainAndAgainDoesNotCallTheSessionLost`.
- A batch of answers that a partition had held raised a client's patience without bound, and an owner then sat for over 40 s before it took its ballot back. Test: `ABatchOfLateAnswersDoesNotTeachAClientToWaitForMinutes`.
- A resumer that was cut off for 3 s took that for its slots' silence, and came up with gaps in its table. A read said *lost* in the same way (by reading, after that). Tests: `AResumerThatWasCutOffWaitsForTheHeaders`, `AClientThatWasCutOffDoesNotCallABlockLost`.
- Overwriting a block behind a gap silently made a critical block bulk. It now takes an explicit class. Test: `AnOverwriteDoesNotGuessTheClassOfABlockBehindAGap`.
- On a nearly full cluster an idle owner compacted for ever, at five rolls a second: a move that found no room forced a roll, which left a sparse extent. Test: `CompactionThatFindsNoRoomWaitsForTheNextWrite`.
- A session whose extent was left closed on a full cluster could not be read, resumed or truncated, because its next extent found no room; nor could a steward roll there. Such rolls now make do with full nodes. Test: `ARollThatWasLeftHalfDoneIsFinishedOnAFullCluster`.
- An owner that dropped an extent during a roll or a retake got it back from the older view, as a gap in its own log. Test: `AnExtentThatIsDroppedDuringARollLeavesNoGap`.
- By reading: an append still on its way from another thread could take the index of one that had just failed. Test: `AnAppendThatRacesWithAFailureDoesNotTakeItsPlace`.
- By reading: on a full cluster, a truncation failed together with the promotions queued ahead of it, so there was no way out. Test: `AFullClusterCanBeTruncatedUnderAWindow`.
- By reading: a deposed owner could go on with a stream for as long as it liked. Test: `ADeposedOwnersStreamEnds`.
- By reading: a read behind a gap never reached a verdict once an extent had been dropped. Test: `AReaderWithAGapReachesAVerdictAfterAnExtentIsDropped`.
- By reading: a read whose version was freed under it asked etcd before it looked at the mark. Test: `Execution.AReaderWhoseVersionIsFreedGetsTheNewOneEvenWithoutEtcd`.
- Linking client and node into one program showed seven classes defined twice in one namespace. Test: `test_no_two_headers_define_the_same_class_because_that_links_and_then_crashes`.
- Lab, storm-late.toml: blocks with two dead holders and one on a 10 Mbit link read *lost*. Readers kept asking it for new pieces while old ones were overdue, until its answers took over 3 s. A holder with overdue pieces is now asked for no more, and *lost* needs the other nodes to find it down too. Test: `AHolderThatAnswersOthersButNotUsIsWaitedFor`.
- Lab, a client on a 2 Mbit link: the same verdict, from replies queued on its own link. Its headers and its votes could be missed in the same way. Test: `AResumerOnASlowLinkCallsNeitherTheSessionNorItsBlocksLost`.
- Not a fault of the system: the Python test of `Lost` killed three racks just after its bulk blocks had been demoted, when they still had their critical parity, and so lost none (0 of 40 sessions, against 14 of 40 three seconds later). It and the checkpointer's test now use blocks that are bulk from the start.
- Trying the procedure for a restored etcd: a node that distrusted etcd could not leave its clean-stop token, so the very restart that its alarm asked for cost every node its votes, and every session the end of its log. Test: `test_an_etcd_that_was_rolled_back_is_distrusted_until_the_operator_says_otherwise`.
- [The third hour's soak](../../runs/campaigns.md): with reads queued for 20 s, one whose block was overwritten meanwhile went to the back of the queue, and timed out while later ones were served. Test: `AReadKeepsItsPlaceInTheQueueWhenItsBlockIsOverwritten`.
- Likewise: a truncation under a window stood in that queue once for each block that it promoted, timed out, and took the writes behind it along. Test: `ATruncationUnderAWindowDoesNotWaitBehindQueuedReads`.
- From outside: an append landed behind an overwrite that had failed in the same `gather`. Truncations, demotions, an `extend` with a bad block size, and bad arguments in Python left holes too ([pipelines](../../decisions/log/failed-calls.md#pipelines)). Tests: `AWriteOfAnyKindThatCannotBeMadeFailsThoseQueuedBehindIt`, `test_a_failed_write_of_any_kind_takes_the_rest_of_its_gather_with_it`.
- By reading: a create that was hedged and then lost to a rival ended *in doubt*, and `shardkeep put` and the checkpointer gave up on it ([creates](../../decisions/log/failed-calls.md#creates)). Test: `AResentCreateThatLostToARivalIsNotInDoubt`.
- From outside: a stalled LangGraph worker rolled its thread back, in three ways, and a search found more ([checkpointer](../../decisions/langgraph/checkpointer.md#a-checkpoint-is-a-compare-and-swap-on-the-head)). Test: `test_a_stalled_run_cannot_roll_its_thread_back`.
- From outside: a LangGraph worker kept a handle that had ended as *lost*, after the thread had been begun again. Any error now drops the handle. Test: `test_a_worker_sees_that_a_lost_thread_was_begun_again`.

## In repair

- A review: one idle session of 600,000 tiny blocks held its steward's node for a second ([long sessions](../../decisions/repair/long-sessions.md)). Tests: `LongSession.*`.
- [The second hour's soak](../../runs/campaigns.md#soaks): on busy machines repair all but stopped for blocks that still had a margin. Test: `Order.BlocksThatHaveAMarginAreRebuiltOnMachinesThatAreLateWithEveryPacket`.
- A rack that kept flapping was only partly drained, since its own nodes never see it go down ([repair](../../decisions/repair/repair.md)). Test: `Fleet.ARackWhoseNetworkKeepsFlappingIsDrainedOnceByCopying`.
- With nodes stalled at random: after a hedged write, `status` counted in a block's margin the fragments that the same visit had trimmed, for up to ten minutes. Test: `Freeing.AHedgedWriteIsTrimmedToItsN`.
- Not fixed: with the same stalls, one new session in about 200 kept surplus fragments for over 90 s. Probably its writes came before its steward took charge and a hedge landed after the first look, which leaves it to the routine visit, ten minutes later.
- `status` forgot that etcd was out of reach as soon as fragments had been rebuilt on spare slots. Test: `Rebuild.WithoutEtcdItRegainsRedundancyOnTheSpareSlots`.
- Lab, power.toml: in a session with a lost block, rebuilt fragments stayed for good on nodes that readers ask last. Test: `Rebuild.AHolderWhoseReturnWouldBringABlockBackIsNotRetired`.
- Campaign, seed 15079: an append of 50 bytes was told *full* because four slots had refused a large block a moment before. A write now finds out for itself, unless it is pipelined behind the large one. Test: `SlotsThatRefusedALargeBlockAreStillOfferedASmallOne`.
- The checker, in storms on a starved machine: it took fragments that repair added *after* a verdict for the block's holders, and so blamed blocks that really had three failed ones. Test: `test_a_block_is_judged_by_the_holders_that_it_had_and_not_by_later_ones`. The same records showed writes going to spare slots merely because those had answered first; they no longer do.
- Lab, power.toml on a machine with no CPU to spare: repair's windows sat at their floor, where a large block takes longer than a job was allowed, so it would have been begun again for ever. Test: `Order.ABlockThatTakesMinutesToFetchIsRebuiltAllTheSame`.
- Audit, scene `full`: in an `asyncio.gather`, an append took the index of an earlier one that had failed at once. The library took a failure for known as soon as its own thread had run the callback, which no caller on another thread can keep up with. Writes now say that they are `pipelined`. Test: `test_no_gathered_append_takes_the_place_of_one_that_failed_at_once`.
- Audit, scene `beyond`: with half of a session's nodes silent, its owner's reads ran into their deadlines, while everybody else was told *lost*. Test: `AnOwnerIsToldOfTheLossTooAndGoesOnWhenItsNodesReturn`.
- Campaign, seeds 11501 and 12066 ran into the watchdog. It was the model, not the system: it compared every story with every other. With fingerprints they pass in 1 and 3 s.
- Campaign, seed 1053631 got no verdict. The model again: each of a dozen racing resumes doubled its stories. It now passes in 0.1 s. Test: `SessionModel.AnyOfFortyRacingResumersMayWin`.
- The lab itself ended a soak with "File exists": a host that got its power back answered a stray packet before its neighbours were set. Test: `test_a_host_comes_back_while_others_keep_sending_to_it`.
- The checker, in `test_sessions_resume_through_a_storm`: a read said *lost*, rightly, while an overwrite of that block was still waiting for a roll, and was judged by the holders of the new version. Test: `test_a_block_may_be_lost_until_its_overwrite_is_acknowledged`.
- Trying the procedure for a lost block: a session whose open extent was lost, and whose new steward had never seen its length, counted no lost block, so nobody was paged. Test: `test_a_session_that_is_lost_for_good_is_salvaged_and_removed_and_the_alert_ends`.
- Lab, overload.toml: at twice the capacity, writes hedged one another until a third of the links' work was wasted ([shedding](../../decisions/flow/lateness.md#twice-the-capacity)). Test: `test_twice_the_writes_that_the_links_carry_leave_four_fifths_of_the_peak`.
- A review, not a test: a question that met a slow gateway went back to the favourite, even if that had just failed it. With a dead or refusing favourite and a next gateway cut off from etcd, it never reached a third; and one node with old keys could supply all three denials, which ends an owner's handle. Tests: `OddGateways.*`.
- 4,000 creates at once on a busy machine threw away more extents than they kept, since every node seemed late and every gateway slow ([real machines](../../runs/real-machines.md)). Tests: `Prepare.WhenEveryNodeIsSlowNoneIsLateAndNoWorkIsRepeated`, `ManyRequests.*`.
- `test_a_quota_bounds_the_whole_cluster_and_a_session_goes_on_from_share_to_share` failed once in about 180 runs, with 1.21 times the quota in use. A critical write makes do without the slot whose share is used up, and repair, which no quota stops, then adds that fragment: 15 shares became 20. A write that meets a quota now needs all its fragments.
- The same test then failed the other way on a busy machine, with half of the quota unused: when a new extent had one full slot, the pipeline filled the others with records that could not be completed, and those nodes were taken for full. Holding such records back, and counting afresh after a release, did not cure it (4 and 2 of 40 runs still at 0.48). One record now tries the extent alone: the lowest of 48 runs on overloaded cores was 0.73, and 45 were above 0.9.
- Not a fault of the system: the real-process test of that first cure asked for every critical block on all four nodes, and once found six fragments missing. A node that stalls for 20 ms is silent, and blocks rightly do without it. 160 runs on overloaded cores passed; with one node stopped for 80 ms, 5 of 64 failed, and repair then put what was missing on that node. The test now runs on the simulator's clock: the `Quota` suite. A second look traced 96 runs on two busy cores: 80 blocks were acknowledged short, up to six in a run, each for a late node and none after a refusal.
- By reading: one refusal by a quota made critical writes need all 12 fragments for the rest of the extent, so with three racks and etcd down they timed out. It now counts for 2 s unless it is repeated. Test: `Quota.AnOldRefusalDoesNotStopWritesWhenThreeRacksAndEtcdFail`.
- `CrewTest.LeavesABlockThatIsShortOfHoldersToTheClientsThread` failed once under ASan on a busy machine, with the right bytes: no block was handed back within the 1.5 s of its freeze. Probably it was only slow; 24 more runs did not show it again. The freeze now lasts at least as long, and until a block has been handed back; and the hand must have done so because it was short, not because it gave up.
- The simulated fleet: a session whose steward had died did not wait for its turn at etcd, and nor did one whose steward had met the silent holder before gossip did. Test: `Crowd.AStewardWithNoGraceToWaitForStillLetsAnOwnerThatWritesRollFirst`.
- The first cure for that made a session wait twice, and the fleet's repair took 47 s. Test: `Crowd.ASessionWaitsForOneTurnThoughItsRollGivesItAnotherSteward`, and the planted bug `EveryNewStewardWaitsForATurn`. (Its first test allowed 40 s, which proved nothing once turns were sized by the damage, to milliseconds there.)
- By reading: with fifteen slots and eight zones, the loss of one zone left the other seven one place short, and repair or a roll could put three of the ten bulk slots in one zone. The placement tests missed it because they were held to 14 slots. Now the crowded zone is that of the fifteenth slot. Test: `Placement.OnceAZoneIsLostOnlyTheExtraSlotCrowdsAnother`.
- By reading: an owner whose mark had all of its 256 runs held every write for a roll, but did not ask again if that was refused, and did not take full nodes. In a full cluster it could not even truncate. Test: `AWriteThatWaitsForRoomInTheMarkGetsARollEvenInAFullCluster`.

## Found by the fuzzers

- `fuzz-manifests` spent most of its time in the kernel: one false record with a number near 2^32 made a reader, or a steward, clear a bitmap of 512 MiB. Any tenant could have done that to a node. Test: `FalseReplies.ARecordWithAHugeNumberCostsLittleMemory`.
- Not by a fuzzer but by the first tests of idle connections: a fragment that began after two quiet minutes could be cut off at once. Test: `SlowCaller.AFragmentAfterAQuietSpellGetsItsFullTime`.
- Setting up in a bare Debian tree: without systemd, `tools/setup` stopped the new etcd service with its init script, which killed every etcd on the machine, a running soak's among them. It now stops only the process in the service's pid file. Tried by hand; no test, as it needs a machine without the package.
- By the tests of a hostile tenant: beyond its quota, a tenant could not resume a session whose mark was over 1 KiB. Test: `TenantTest.ALongMarkIsFencedFarBeyondTheQuota`.
- The audit: an idle handle whose extent a steward had rolled could neither read nor write while etcd had no majority, though a fresh resume could. It asked only for a linearizable manifest. It now makes do with a member's copy that is newer than its own. Test: `MovingSession.IdleHandlesFollowAStewardsRollWithoutEtcdsMajority`.
- By reading: a steward that had seen nothing beyond the snapshot could roll an extent again in a restored etcd ([collection](../../decisions/repair/collection.md)). Test: `ANodeThatSawNothingBeyondTheSnapshotKnowsARollbackByEtcdsNewId`.
- Seed 4055146: a create took effect twice. Its answer was lost, another client resumed and deleted the session, and the retry made a new one. A create that went out more than once and then meets a rival or a deletion now ends *in doubt*. Test: `Creation.ACreateWhoseAnswerIsLostDoesNotTakeEffectTwice`.
- Seed 789: a deletion sent its mark, lost its majority and answered *lost*, and the session was deleted when the nodes returned. It now ends *in doubt*. Test: `DeletedSession.ADeletionThatLosesItsMajorityAfterSendingItsMarkIsInDoubt`.
- Seed 4022626: a critical block stayed one fragment short for good. Its only other slot was on a node that answered *full* although half of it was free, and only sessions at rest were ever moved for room. A stuck one now leaves such a node. Test: `FullHolder.IsLeftByTheSession`.
- Seed 5076709: the cure for 4022626 crashed a steward whose census lacked the open extent, because its end could not be found. It now waits. Test: `FullHolder.IsNotLeftWhileTheEndOfTheLogIsUnknown`.
- Seed 5055494 was the referee's mistake. A node lost its memory, and the cluster was too full to rebuild the fragment. A drain then gave that node another fragment of the same block, and it lost power. That is two fragments, which the referee counted as one rack. It now counts a rack again for a fragment that reached it after it was last destroyed. An independent review confirmed this from the trace, and narrowed the first form of the rule, which would also have excused two fragments that wrongly shared a rack. Of 259 verdicts of *lost* in 3,000 seeds from 5055000, the rule bears only on that seed's two.
- By reading: the cure for 4022626 weighed what the full holder has, and not what it lacks. If no node could take the missing fragment, but some looked emptier, the slot moved on at every visit: 126 moves and 127 rolls in a simulated hour ([repair](../../decisions/repair/repair.md#leaving-a-full-node)). Test: `FullHolder.IsKeptIfNoOtherNodeCouldTakeWhatItLacks`.
- From outside: a crash of every node lost all sessions although their memory was intact, and so did a clean restart during a pause of etcd ([witness](../../decisions/space/witness.md)). Tests: `test_restarts.py`, `Execution.ACrashOfEveryNodeWhileEtcdIsAwayLosesNothing`.
- Seed 1802: a deletion said that a session's nodes were gone, and advised `force`, when they were only silent. Test: `Execution.ADeletionSaysThatSilentNodesMayReturn`.
- On real processes: a full etcd raised no alarm ([full-etcd](../../decisions/membership/full-etcd.md)). Test: `FullEtcd.RaisesAnAlarmInAnIdleClusterUntilItHasRoomAgain`.
- On real processes: after a power cut of everything no block counted as lost, and no session expired ([orphans](../../decisions/lifetime/orphans.md)). Tests: `Orphans.*`.
- On real processes, four messages misled. A resume advised salvage while nodes were merely frozen (`Advice.WhileMostNodesAreFrozenItIsToWaitAndWaitingWorks`). `status` spoke of nodes that are down with all of them up (`test_status_holds_out_hope_for_lost_blocks_only_while_one_of_their_nodes_is_down`). A quota made nodes log a lack of memory (`TenantTest.AWriteThatTheQuotaRefusesDoesNotCountAsALackOfMemory`). "No space left" did not name the arena that a wiped node had left behind (`test_without_room_for_its_arena_a_node_names_those_that_no_process_uses`).
- From outside: with etcd full, a roll closed the extent and could not seal it, and 18 of 20 sessions could not be read or resumed ([rolls](../../decisions/log/rolls.md)). Tests: the `Roll` suite, `test_a_full_etcd_stops_no_read_and_no_resume`.
- From outside: the manifest of a session that was resumed for every turn grew without end ([short-lived-handles](../../decisions/log/marks.md#the-last-run)). Tests: the `Turns` suite.
- By a new scenario: once more than half of the machines had been replaced within 45 s, stewards took themselves for cut off, and waited 90 s for a node that could never return. So did a new machine, as a steward, for the one that it had replaced and never heard of. Test: `Readiness.ReplacingEveryMachineOrLosingEveryWitnessInTurnLosesNothing`.
- Seed 701628: a rebooted node was ready while a reserved extent still named its old incarnation. The session rolled into that extent, and the next reboot took its majority. Test: `Readiness.WaitsForASessionThatNamesTheNodeOnlyInAReservedExtent`.
- Seeds 703009 and 710329 were mistakes of the campaign's new check of `recover`. It deleted the recovered session by force, which fences nobody, and it did not allow for a manifest at its limit.
- By review: `recover` passed over a successor in which the owner was still writing, so that owner's writes were acknowledged after a resume, and then freed. Test: `Recover.FencesAnOwnerThatWentOnInASuccessorWhichNoNodeRemembers`.
- By review: a session whose four reserved successors had each lost more votes than the tolerance could never roll again. Test: `Roll.GoesOnAfterEveryReservedSuccessorHasLostFourVotes`.
- By review: when the silent nodes returned after a forced `recover`, old handles went on in the sealed extent for good, and the owner's writes were acknowledged. Test: `Recover.ByForceEndsOldHandlesEvenIfTheSilentNodesReturnWithTheirVotes`.
- By review, in a campaign with etcd full in every seed: an idle owner whose empty extent had been rolled and freed asked for a successor, so its writes waited for etcd. Test: `Roll.AnIdleOwnerWhoseEmptyExtentWasRolledAndFreedWritesWithoutEtcdsMajority`.
- The same campaign's other failures were first taken for the check's mistake. A create that had ended in doubt committed late, after the round's faults had been forgiven or while nodes were rebooted in turn, so an empty session began without a majority. The check waited for such a create for a while. It no longer does, because the system was at fault: see seed 723797 below.
- The same campaign: a session's holders had read that it did not exist, and missed the hint of its creation. So no steward held up `/readyz`, and reboots in turn took its majority. Test: `Readiness.WaitsForASessionWhoseHoldersWereNotToldOfItsCreation`.
- The same campaign: once the manifest had gained an extent, a salvaged handle's read of a block behind a gap asked etcd in a loop until its deadline, and never said *lost*. Test: `Recover.LeavesASalvagedHandleSayingWhichBlocksAreLost`.
- The fuzzer of replies: a false number of members in a view overflowed the time that an owner waits before it rolls. Test: `Fuzz.replies`.
- Seed 723797, and 16 of 100,000 more: a create committed many seconds late, when nodes of its extent had rebooted and reported ready. The session began without their votes, or without a majority. A new extent now enters a manifest only if none of its nodes has registered since ([stale-extents](../../decisions/log/rolls.md#an-extent-that-has-lost-votes-before-it-is-used)). Tests: `Readiness.ACreateThatReachesEtcdAfterItsNodesHaveRebootedTakesNoEffect`, `Readiness.AReservationThatReachesEtcdAfterItsNodesHaveRebootedTakesNoEffect`.
- Seeds 10040538 and 10065324: the holders had missed the hint of a seal or a create, so nobody took itself for the steward, and rebooted nodes were ready while the open extent lacked their votes. A node that holds a slot ahead of its copy of the manifest now reads that again before it answers ([stale-extents](../../decisions/log/rolls.md#an-extent-that-has-lost-votes-before-it-is-used)). Tests: `Readiness.WaitsForASessionWhoseNewHoldersWereNotToldOfTheSeal`, `Readiness.WaitsForASessionWhoseHoldersHaveNotHeardThatItExists`.
- Seed 10090948 was the mistake of the check after healing. It overwrote a block whose header the handle had not seen, gave no name, and expected the old one. The workload has always named such a block, and now the check does too.
- Seeds 10026129 and 10042774: a session was rolled 25 times a second for minutes. Its stewards disagreed about which nodes were flapping, and each roll handed it to another. Only an extent that has records is now left for that reason. Test: `Fleet.StewardsThatDisagreeAboutWhoIsFlappingDoNotUndoEachOthersRollsForEver`.
- Seeds 10041180 and 11151662: on full nodes the closed marks of earlier rolls, each with its successor, had used up the reserve for votes. The next one fitted on a minority only, so no reader could write it back. A full node now drops the successor from its vote once the extent is sealed, and the smallest arenas keep 4 KiB for votes, where they kept less than one such mark. Test: `FullNodes.TheClosedMarksOfManyRollsDoNotUseUpAFullNodesRoomForVotes`.
- Seed 11055103: a write was answered *fenced*, which is definite, although the next owner had read it. That owner had dropped the write's extent, so the old one did not find its record in the manifest and queued it again. The first cure made every such write *in doubt*, even if the extent had merely ended empty, so 3 of 200 attempts to overfill a cluster with a drained node were not told *full*. The owner now takes a new ballot, which tells the two apart. Tests: `Roll.AWriteWhoseExtentTheNextOwnerHasDroppedIsInDoubt`, `Roll.AWriteWhoseExtentEndedEmptyStillFailsForSure`.
- Seeds 11098200 and 11126586: on a slow link a write never ended. Its own bytes made a roll due, the roll gave up waiting for it after 200 ms, and it began again in the next extent. An extent is now rolled for its size only once it has a record. Test: `Roll.ASlowWriteThatFillsAnExtentIsNotSentAgainToOneAfterAnother`.
- Seed 11037876: `recover` failed at once because its gateway had not yet heard of a node that was back. It now tries for 3 s, as a create does. Test: `Recover.WaitsAMomentForARackThatIsStillComingBack`.
- Seed 11180832: a trim freed a demoted block's good spare fragments and kept one that was corrupt, which the scrubber had not reached yet. One reboot then lost the block. The slots now verify the fragments that a trim counts on. Test: `Freeing.ATrimDoesNotCountOnACorruptFragment`.
- Seed 20060937, and four more in a million: a session expired too soon after a resume. An earlier resume that was still under way won it back, so the steward saw the same owner and length as before. It now goes by the mark's ballot. Test: `Freeing.AResumeExtendsTheTimeToLiveEvenIfAnEarlierOneThenWinsTheSessionBack`.
- Seed 20972523: a rebooted node was ready before its fragment was rebuilt. The steward was waiting for a stopped holder, and counted on it for a fragment that it never had. A node now waits while a session of its own has degraded blocks and a holder in its grace. Test: `Readiness.DoesNotCountOnAStoppedHolderForFragmentsThatItNeverHad`.
- Seeds 20122182 and 20633072: evening out moved a slot back and forth for ever. It weighed the slot's fragments, and not its headers, which made the new holder the fuller one. Test: `Fleet.ASessionThatIsMostlyHeadersIsNotMovedBackAndForth`.
- Seed 11192557: a steward crashed in an incremental pass, because the owner had meanwhile dropped every extent of its last batch. Test: `Freeing.AnIncrementalScanOutlivesTheDropOfTheExtentsInItsLastBatch`.
- Seed 20645740: a resume that had backed off tried only once after each pause, with a ballot that was out of date by then, so later resumes starved it. It now tries twice, as a new one does. Test: `Resume.ThatHasBackedOffIsNotStarvedByLaterOnesWhoseClockIsAhead`.
- Seed 20034280: a write that could not leave its full nodes, because too few racks were up for a new extent, blamed etcd. It now gives the reason for which the roll failed. Test: `Advice.AWriteThatCannotLeaveFullNodesForLackOfRacksDoesNotBlameEtcd`.
- On 400 busy nodes, late placements started over and made each other later, and the cores stayed full after the load had ended ([real fleet](../../runs/real-fleet.md)). A gateway now places two extents at once. Test: `Prepare.ACrowdIsPlacedAFewAtATimeAndEverybodyIsAnswered`.
- Under overload a read was answered *lost* although its last holder had just answered, or was only starved ([lost-verdicts](../../decisions/verdicts/lost-verdicts.md)). Tests: the `Verdict` suite.
- By the model of recovery: `recover` closed only the successors that were reserved when it began, so an owner in a later one had writes acknowledged after a resume ([model](../../decisions/testing/model.md)). Test: `Recover.FencesAnOwnerThatWentOnInASuccessorWhichWasReservedAfterTheRecoveryBegan`.
- By review: a resume that began with a stale manifest counted as listed while the headers of the extent that had just been rolled were still on their way. `list` then gave empty blocks, and a name could be taken twice. Test: `ListingSteps.AWriteWaitsForTheNamesInAnExtentThatAStaleManifestCallsOpen`.
- By review: if no slot remembered a closed mark, `recover` took a successor that was reserved after it began for the new one that it had asked for. An owner in that successor was not fenced, and its writes followed the missing ones. Test: `Recover.DoesNotGoOnInASuccessorThatTheOwnerEnteredAfterTheRecoveryBegan`.
- By review: with four successors reserved, `recover` could reserve no new one and took the last, with the same result. Its new extent now needs no reservation ([rolls](../../decisions/verdicts/recovery.md)). Tests: `Recover.FencesAnOwnerInTheLastSuccessorThatAManifestHasRoomFor`, `Recover.SucceedsOnceHoweverManyRecoveriesWereCutShortOrRunAtOnce`.
- By reading: two closed marks of different lengths can name one successor. If only the shorter was remembered, `recover` went on in that successor and did not fence the owner there. It now takes the successor over. Test: `TwoClosedMarks.TheSuccessorIsKeptAndItsOwnerFencedIfNothingWasWrittenBetweenThem`.
- By reading: in the same case, `salvage` and `recover` lacked the writes between the two marks and kept later ones, so a block that had been overwritten showed its earlier bytes. A successor's marks now state its entrance ([rolls](../../decisions/verdicts/recovery.md)). Test: `TwoClosedMarks.NothingIsKeptThatFollowsAMissingOverwrite`.
- By reading: a recovery closed an empty successor with the session's length as it was remembered. If the real roll was then sealed first, the session kept that extent's writes but had the earlier length. Test: `TwoClosedMarks.ASealThatOvertakesTheRecoveryKeepsTheSessionsLength`.
- By review: compaction dropped an extent whose records only the open extent had superseded. If `salvage` or `recover` then lost the open extent's records, and an earlier release had been missed, a block had older bytes beside later writes. Such an extent now stays until the next roll if an older one has a record of the same block ([rolls](../../decisions/verdicts/recovery.md#extents-that-were-dropped)). Tests: the `SupersededByTheOpenExtent` suite, `Turns.ATruncationShortensAFullManifestOfOverwrites`.
- By the simulated operator: a drain never ended. A gateway had crashed while it prepared an extent, and a node keeps such a slot for as long as the extent could be published, which for an idle session is for ever. A drained node now gives it up after ten minutes. Test: `Fleet.ADrainEndsAlthoughTheNodeHasAgreedToAnExtentThatWasNeverPublished`.
- On real processes: one lost block, or one missing header, stopped compaction for good, until the session was *full* ([losses](../../decisions/verdicts/recovery.md#compacting-around-a-loss)). Tests: the `AfterALoss` suite.
- Likewise: a node remembered only in its cache that a forced recovery had sealed an extent. After a restore of etcd the extent was open again, and the session silently shorter. Test: `Recover.ByForceIsNotUndoneInSilenceByARestoreOfEtcd`.
- Likewise: an owner that woke after a recovery dropped an extent which a lost truncation had emptied. By reading, its releases and a steward's change of holders could do the same harm. Test: `Recover.IsNotUndoneByADropOrAReleaseThatWasDecidedBeforeIt`.
- By the simulated operator: the next node could be stopped just as the grace for the last one ended, before anything had been rebuilt. A pass that only waited had counted as one that found the session repaired, and so had one that lacked racks. Tests: `Readiness.NothingMayStopBetweenTheEndOfAGraceAndTheEndOfTheRepair`, `Readiness.NothingMayStopWhileARepairThatHadNoRacksIsCatchingUp`.
- By the simulated operator: after nodes had changed their addresses, a write timed out although one gateway was alive. When all gateways counted as silent, the client asked the same one every time. Test: `ManyRequests.GatewaysThatAllCountAsSilentAreAskedInTurn`.
- By the simulated operator: a session that had lost its majority kept every node from being stopped, even after its dead nodes were forgotten, because a scan cannot tell a forgotten node from a silent one. Test: `Readiness.ASessionWithoutAMajorityHoldsNothingUpOnceItsDeadNodesAreForgotten`.
- By the simulated operator, in reading seed 30004050: a client remembered the first 32 nodes that it met for good, so one that kept working was still stranded once those and its seeds had been replaced. It now remembers the latest. Test: `MovingSession.AClientThatKeepsWorkingOutlivesManyGenerationsOfMachines`.
- Seed 30004331: the registration of a node that had been stopped committed after that of its successor, which had the same address and another name. The live node then counted as replaced until it was restarted. A node that receives a poll meant for such a rival now registers again. Test: `MembershipTest.ALateRegistrationOfADeadNodeDoesNotOustTheOneThatNowHasItsAddress`.
- Seed 30003062: once most members were dead machines that nobody had forgotten, the orphan sweeper took itself to be cut off. Sessions without a steward were then neither reported as lost nor expired. It now needs more racks up than the tolerance. Test: `Orphans.ALossIsReportedAlthoughMostMembersAreDeadAndNotForgotten`.
- By reading: a resume gave up on headers after 3 s although the holders that had offered them were alive, if its connections to them had broken since. Their earlier outlines still counted as answers. Test: `AfterALoss.AResumerWaitsForLiveHoldersThatItLostAfterTheyHadOfferedTheHeaders`.
- Seed 40004410: each lost call doubled the time after which the next one counted as lost, so after a spell of losses a round waited 24 s for two votes while their nodes answered pings. A vote cannot be merely slower than a ping, and now gets no extra time. Test: `MovingSession.VotesThatAreLostAgainAndAgainDoNotMakeTheNextOnesWaitLonger`.
- On real machines, when new nodes started under the names of a cluster that was still running: nodes crashed on a null pointer. A search for nodes had noted a surviving holder, which was replaced in the member list before it was probed. Test: `Prepare.ASurvivorThatIsReplacedDuringTheSearchIsPassedOver`.
- Seed 42012231: `ok-to-stop` said yes during a repair, and the reboot lost a block. Two rolls gave the session to another steward and back. Each time the survey asked again only the steward that had objected, which by then had handed it over. A steward now objects until it is relieved ([safe to stop](../../decisions/operating/safe-to-stop.md)). Test: `Readiness.AStewardStillObjectsJustAfterItHasHandedOverASessionThatMayBeShort`.
- By reading: a steward that had restarted vouched for a session of one extent before it had looked, and an old steward stopped objecting before the new one had heard of the session. Tests: `Readiness.AStewardThatHasRestartedVouchesForNothingBeforeItHasLooked`, `Readiness.AFormerStewardObjectsUntilTheNextHasHeardOfTheHandover`.
- Seed 2235: a node never got ready. All holders of a session had lost their votes. The first to return became its steward, and handed it to one that returned empty and so could not take it on. The former steward objected for ever, although no steward objects to a session that is lost. Now it does not either. Test: `Readiness.AFormerStewardDoesNotObjectForALostSessionWhoseNextStewardHoldsNothing`.
- Seed 52004318: an append timed out in a healthy cluster. Its client had been idle while 8 of its 12 seeds were replaced. Their silence made it blame itself, so it waited 6 s for each further gateway. A request now waits that long only once. Test: `GatewayTest.ARequestWaitsOutItsPatienceOnceAndNotForEachGatewayThatIsGone`.
- Seed 43012659: an `open` that was refused twice went on with ballots, each of which was out of date after its backoff, so frequent resumes starved it. So they could a deletion or a steward's roll. A reader now looks again for as long as its rivals move, and the others follow a refusal with a fresh ballot at once. Tests: `Open.ThatHasBackedOffIsNotStarvedByResumes`, and the same of `Delete`.
- A critical write with 11 fragments stored timed out if all other slots answered pings and no writes, because one of them was always being tried again. Test: `Write.ThatHasKeptItsPromiseStopsTryingNodesThatAnswerOnlyPings`.
- A write that fell short of a fragment stayed so until the routine pass if its owner could not reach the steward, which meanwhile overstated the margin. The slots that accept such a mark now tell the steward. Test: `Receipts.AShortAppendIsCompletedWithinSecondsAlthoughItsWriterCannotReachTheSteward`.
- A release that was decided before a recovery could free a block that had been read after it, on nodes that had missed the hint about the manifest. Listings now carry the count of recoveries, and slots store it. Test: `Recover.LetsNoLateReleaseFreeABlockThatWasReadAfterIt`.
- Seed 51077200: a salvage never ended. The header that links two runs was lost, so the earlier run's headers stayed unseen, and their holders were awaited anew after each outline. Test: `AfterALoss.AReaderStopsWaitingForHoldersWhoseHeadersNoLinkPlacesInTheLog`.
- A fleet that lost three racks overloaded a slow etcd for good, because late calls, changes and reads were all sent again ([etcd-client](../../decisions/membership/etcd-client.md#a-slow-etcd)). Test: `SlowEtcd.GetsEachWriteAboutOnceAndIsKeptBusyUntilAllAreDone`.
