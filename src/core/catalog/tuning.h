// The timeouts and thresholds of the catalog, of membership and of gateways. Most of them keep a
// large cluster from overloading etcd. The delays that grow with its size are in fleet_pace.h.
#pragma once

#include "base/backoff.h"
#include "base/runtime.h"

namespace shardkeep {

// Calls to etcd (kv_client.cc; journal/etcd-client.md has the measurements).

// A call fails after this long, which leaves time for etcd to elect a new leader.
inline constexpr Duration kEtcdDeadline = 3s;
// The calls that one node has in flight at etcd's leader. Only a few may be background calls, so
// that repair cannot delay a resume.
inline constexpr size_t kMaxEtcdCalls = 8;
inline constexpr size_t kMaxBackgroundEtcdCalls = 2;
// The calls that may queue behind those. Further ones fail at once, which bounds memory.
inline constexpr size_t kMaxQueuedEtcdCalls = 4096;
// A write that takes longer than this has waited in a queue. Its node then rests in proportion, so
// that the whole fleet has about this many changes under way (write_pacer.h).
inline constexpr Duration kEtcdBusyAfter = 250ms;
inline constexpr int kFleetChangesInFlight = 500;
// The further members that a hedged read asks: enough to reach a live one when three are dead.
inline constexpr size_t kEtcdHedgeMembers = 3;
// While a call waits for the leader, cheap local reads (probes) find out whether its member has
// died or the leader has changed. The first comes after a healthy call would have ended, and the
// others often enough to add little to an election.
inline constexpr Duration kFirstEtcdProbe = 20ms;
inline constexpr Duration kEtcdProbePeriod = 50ms;
// Probes are at least this many read times apart, or they would keep a busy etcd busy.
inline constexpr int kReadTimesPerEtcdProbe = 24;
// A call is sent to another member once probes show that its own has committed nothing for at least
// this long, because a member that is cut off from the leader still answers them.
inline constexpr Duration kEtcdResendPeriod = 1s;
// How often probes may move a call within that period. Each move may make etcd do the work again.
inline constexpr int kMaxMovesPerResend = 2;

// The catalog (catalog.cc, recent_values.h, write_probe.cc, announcer.cc).

// The pause between attempts to reach etcd while a node starts.
inline constexpr Duration kCatalogOpenRetryDelay = 250ms;
// So that the alarm about a refused compaction ends soon after its cause.
inline constexpr Duration kRefusedCompactionRetryDelay = 10s;
// A compare-and-swap gives up after losing this many races, rather than retrying without end.
inline constexpr int kMaxSwapTries = 32;
// A node remembers this many recent values, of at most this size, so that a swap can start without
// a read. Together they take at most 4 MiB.
inline constexpr size_t kMaxRecentValues = 256;
inline constexpr size_t kMaxRecentValueBytes = 16 * kKiB;
// How long a background swap may start from such a value. A stale one only costs a failed swap.
inline constexpr Duration kBackgroundGuessLifetime = 20s;
// The session names in one page of a listing, which bounds the size of etcd's reply.
inline constexpr uint32_t kNamesPerPage = 1000;
// A node remembers how dense the names of so many pages were, to guess the ranges of the next.
inline constexpr size_t kListingsRemembered = 32;
// Nothing reads etcd's old revisions, and they fill its quota. So writers compact its history at
// random, once for about this many bytes written.
inline constexpr uint64_t kMeanBytesBetweenCompactions = 32 * kMiB;
// The pause between a node's checks that etcd accepts writes. It grows with the cluster, so that
// all nodes together probe at most 40 times a second.
inline constexpr Duration kWriteProbePause = 5s;
inline constexpr Duration kWriteProbePausePerMember = 25ms;
// A node probes this many times as often under an alarm, which ends only once every node has
// probed.
inline constexpr int kWriteProbeSpeedupUnderAlarm = 4;
// etcd counts as out of reach after this many probes in a row got no answer. One may have met an
// election.
inline constexpr int kProbesBeforeOutOfReach = 2;
// How often a node saves etcd's revision in its arena, so that it notices a rollback of etcd even
// after a restart.
inline constexpr Duration kAnchorPeriod = 1s;
// The least pause between two looks at etcd for a later epoch, which any member's copy answers.
inline constexpr Duration kEpochPollPause = 500ms;
// The addresses that a member's record keeps. One is needed until the node has once been polled
// while etcd took writes.
inline constexpr int kMaxVacatedAddresses = 4;
// Hints about changed manifests go out in bursts. A long session has over a hundred holders, and
// telling all at once would delay this node's reads.
inline constexpr int kHintsPerBurst = 8;
inline constexpr Duration kPauseBetweenHintBursts = 1ms;
// A node that creates or deletes more than so many sessions in this period sends those hints at its
// end, up to so many in a message. A new session's steward is told at once all the same.
inline constexpr Duration kHintBatchPeriod = 500ms;
inline constexpr int kChangesBeforeHintBatches = 8;
inline constexpr size_t kMaxHintsInBatch = 16;
// A hint is dropped after this long, or if it is the oldest of too many. That is harmless, because
// holders also read their manifests from etcd.
inline constexpr Duration kHintTimeout = 5s;
inline constexpr size_t kMaxHintsInFlight = 8192;

// Transactions that many changes share (clerks.cc, group_commit.cc).

// In a large repair, a change waits up to this long for others. That fills a group of some fifty
// from 250 changes a second on. One that somebody is waiting for gets the shorter time.
inline constexpr Duration kLongestWaitForAGroup = 200ms;
inline constexpr Duration kShortWaitForAGroup = 20ms;
// Creations and deletions share transactions too, for a while, once etcd's writes have on average
// been closer together than this. That is about a third of what seven members can take.
inline constexpr Duration kCrowdedEtcdWriteGap = 500us;
inline constexpr Duration kEtcdPaceMeasuredOver = 250ms;
inline constexpr Duration kCrowdedEtcdSharedFor = 5s;
// This is well within etcd's limit for a request.
inline constexpr size_t kMaxGroupBytes = 512 * kKiB;
// At etcd's full pace, a clerk among 4,000 nodes then spends about a tenth of a core.
inline constexpr size_t kMembersPerClerk = 256;
inline constexpr size_t kMaxCommitsOfAClerk = 8192;
// A caller whose answer is due pings its clerk this often, and does without it after this much
// silence. It then goes to etcd itself for as long as gossip needs to report a death.
inline constexpr Duration kClerkWatchPeriod = 250ms;
inline constexpr Duration kClerkSilentAfter = 500ms;
inline constexpr Duration kClerkAvoidedFor = 4s;

// Membership (gossip_poller.cc, membership.cc, member_list.cc, registrar.cc).

// How long a new node pings the member whose name it has, before it replaces that member.
inline constexpr Duration kNamesakePatience = 3s;
// A node polls its neighbour on each of this many hash rings, so that a few failures cannot isolate
// any node.
inline constexpr size_t kGossipRings = 4;
// A poll is answered after this long even without updates, which shows that the source is alive.
inline constexpr Duration kGossipHeartbeat = 1s;
// Updates are collected for this long before they are sent, so that one reply carries many.
inline constexpr Duration kGossipBatchDelay = 20ms;
// The member records in one reply, and the polls that one node holds. Both bound its memory.
inline constexpr int kMembersPerGossipReply = 1024;
inline constexpr size_t kMaxWaitingPolls = 1024;
// Silence is counted in ticks, so that a pause of this process is not taken for a source's failure.
inline constexpr Duration kGossipTick = 250ms;
// A source is suspected after this many silent ticks, which is more than two heartbeats.
inline constexpr int kTicksToSuspect = 9;
// A node is slower to suspect others unless it has heard from another rack within the first number
// of ticks. After the second it is probably cut off itself, and counts their silence far more
// slowly.
inline constexpr int kTicksJustHeard = 2;
inline constexpr int kTicksCutOff = 6;
// A node goes on doubting its own links for this many ticks after it has last missed most of its
// sources. Those change as they go down, and the new ones are not missed at once.
inline constexpr uint64_t kTicksDoubtLasts = 2 * uint64_t{kTicksCutOff};
// How often a node contacts one member that it has as down, so that a healed partition is noticed.
inline constexpr uint64_t kTicksPerDownProbe = 8;
// How long a node goes on polling the member that told it of a suspicion. Pollers that cannot reach
// it suspect it far more often than this.
inline constexpr uint64_t kTicksLifelineKept = 240;
// How long a suspected member has to hear of the suspicion and refute it, before it counts as down.
inline constexpr Duration kSuspicionTimeout = 1250ms;
// A member that is down is presumed dead after this much longer, in which no suspicion of any
// member has been refuted. Clients then stop waiting for it sooner (R11).
inline constexpr Duration kCalmBeforePresumedDead = 2s;
// Thousands of busy machines may never be calm. So a member that has not refuted a suspicion in
// this long is presumed dead anyway.
inline constexpr Duration kLongestDoubt = 15s;
// Clients wait their full time for a suspect from which somebody has lately heard. Such news
// spreads at most this often, which bounds the gossip that it causes.
inline constexpr Duration kVouchPeriod = 500ms;
// Such news may come just before the suspicion, so a node keeps it for this long. A suspicion that
// begins later takes long enough by itself.
inline constexpr Duration kEarlyVouchKept = 3s;
// Any tenant can vouch, so that spreads for only this long after the suspicion began. A member that
// is alive gets its own refutation through long before, and a new suspicion counts anew.
inline constexpr Duration kLongestVouching = 2min;
// How long a node keeps its alarm after another process has claimed its id. While both run, they
// contradict each other much more often than this.
inline constexpr Duration kTwinAlarmDuration = 10s;
// The member list takes no more members than this. Former ones do not count, because etcd keeps
// their records for ever, and a node is ready only once it has them all.
inline constexpr size_t kMaxMembers = 65536;
// Nodes also read the member records from etcd, about this many at a time, to find members that
// gossip has missed.
inline constexpr uint32_t kMembersPerPage = 32;
// A node that is catching up reads former members on top of those, up to about this many records.
inline constexpr uint32_t kRecordsPerLargePage = 1024;
// The pause after a failure to register or to read those records. All nodes fail together when etcd
// does, so it starts long.
inline constexpr Backoff kRegistrarBackoff{.first = 1s, .longest = 8s};

// Forgetting nodes (forget.cc, core/server/admission.cc).

// A node that may seem down reads its summons this often.
inline constexpr Duration kSummonsPeriod = 1s;
// It may if it misses most of its sources, or suspects more than this part of the members.
inline constexpr size_t kSummonsFromOneIn = 4;
// A forget waits this long, which covers the registration that answers a summons. It waits longer
// for nodes that still count as up.
inline constexpr Duration kWaitForSignsOfLife = 3s;
inline constexpr Duration kLongestWaitForSignsOfLife = 10s;
// A node that has started and has yet to register reads its record this often. A healthy etcd has
// taken the registration before the first time.
inline constexpr Duration kAskEtcdForAdmissionPeriod = 1s;
inline constexpr Duration kAskAMemberForAdmissionPeriod = 2s;
inline constexpr Duration kAdmissionAlarmAfter = 30s;

// Gateways (core/gateway/).

// The requests that a gateway handles at once. It refuses more, and the client asks another.
inline constexpr size_t kMaxGatewayRequests = 4096;
// The extents that it places at once. Each takes some fifty calls and starts over if one is late,
// so without a limit they make each other late, and a busy cluster never recovers.
inline constexpr size_t kMaxPlacementsAtOnce = 2;
// One that has waited longer than this for its turn reads the manifest again.
inline constexpr Duration kReadAgainBeforePlacingAfter = 250ms;
// The most nodes or extents that one request may name, which bounds the work that it causes.
inline constexpr int kMaxIdsInRequest = 4096;
// A node reads all member records at most this often, to prove that nodes have left (departures.h).
inline constexpr Duration kRecordsPausePerMember = 500us;
// How long members have to name their slots of a session whose manifest is damaged, and how many
// each names: enough for the open extent, and for the reserved successors of two.
inline constexpr Duration kFindSlotsTimeout = 3s;
inline constexpr size_t kMaxSlotsFound = 16;
// The most silent nodes that its refusal names.
inline constexpr size_t kMaxNodesNamed = 100;
// Placement probes this many racks beyond the code's width, so that a failed one costs no time.
inline constexpr size_t kSpareRacks = 3;
// For a session that could fill its racks, it looks at this many racks for emptier ones. That is
// about twice an extent's width, so that all its slots can move at once.
inline constexpr size_t kRacksSampledForRoom = 32;
// It probes this many nodes in each rack and takes the emptier. Two are enough to even out memory.
inline constexpr int kPlacementChoices = 2;
// A gateway that places this many extents within that time does not probe a node that has told it
// of its memory since then, if at least this part was free.
inline constexpr size_t kPlacementsBeforeRemembering = 6;
inline constexpr Duration kFreeMemoryRememberedFor = 1s;
inline constexpr uint64_t kRememberedIfFreeOneIn = 8;
// The second of them is awaited only briefly, because it merely improves the balance.
inline constexpr Duration kWaitForSecondChoice = 5ms;
// A probe is late after at least this long. A routine roll can afford to wait, and a rack that it
// gives up on leaves the session's set for good.
inline constexpr Duration kProbeTimeout = 100ms;
// A caller that names nodes to avoid has met a failure, and a resume may be waiting for it.
inline constexpr Duration kUrgentProbeTimeout = 15ms;
// The timeout grows up to this when all nodes answer slowly, since more probes would add to the
// load.
inline constexpr Duration kMaxProbeTimeout = 1s;
// Only a silence this long makes placement choose a narrower code, which costs more memory.
inline constexpr Duration kSilenceBeforeNarrowerCode = 500ms;
// How long the chosen nodes have to agree to their slots. Placement then starts over with twice the
// timeout, up to this many rounds in all.
inline constexpr Duration kFirstAgreementTimeout = 100ms;
inline constexpr int kMaxPlacementRounds = 5;

// Adding up usage asks every member, and any tenant may start that. These bound what it costs a
// node.
inline constexpr size_t kUsageSumsAtOnce = 4;
inline constexpr size_t kUsageCountsAtOnce = 256;
inline constexpr size_t kNodesCountingAtOnce = 256;
inline constexpr size_t kHoldingsCountedPerStep = 1000;  // Well under a millisecond.
inline constexpr size_t kSessionsPerUsagePage = 1000;
inline constexpr size_t kUsagePageBytes = size_t{256} << 10;
// Enough for a node with a million holdings. One that has only just stopped delays the answer so
// long.
inline constexpr Duration kUsageCountTimeout = 5s;

}  // namespace shardkeep
