// The timeouts and thresholds of membership. journal/decisions/membership/membership.md has the
// measurements.
#pragma once

#include "base/backoff.h"
#include "base/runtime.h"

namespace shardkeep {

// Gossip (gossip_poller.cc, membership.cc, member_list.cc).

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
// An outage counts as no older than this, which is longer than any wait that begins with one.
inline constexpr Duration kOldestOutage = 24h;
// No client gives up a member for which somebody has lately vouched (R11). For a suspect, that news
// spreads at most this often, which bounds the gossip that it causes.
inline constexpr Duration kVouchPeriod = 500ms;
// In an overloaded fleet all members answer late. So vouches for those that are not suspected
// spread more rarely, and in the whole cluster only one in the second time: 200 members' worth.
inline constexpr Duration kQuietVouchPeriod = 2s;
inline constexpr Duration kTimePerVouch = 10ms;
// Any tenant can vouch, so that spreads for only this long after the suspicion began. A member that
// is alive gets its own refutation through long before, and a new suspicion counts anew.
inline constexpr Duration kLongestVouching = 2min;
// How long a node keeps its alarm after another process has claimed its id. While both run, they
// contradict each other much more often than this.
inline constexpr Duration kTwinAlarmDuration = 10s;
// The member list takes no more members than this. Former ones do not count, because etcd keeps
// their records for ever, and a node is ready only once it has them all.
inline constexpr size_t kMaxMembers = 65536;

// The records in etcd (registrar.cc, departures.cc).

// How long a new node pings the member whose name it has, before it replaces that member.
inline constexpr Duration kNamesakePatience = 3s;
// The addresses that a member's record keeps. One is needed until the node has once been polled
// while etcd took writes.
inline constexpr int kMaxVacatedAddresses = 4;
// Nodes also read the member records from etcd, about this many at a time, to find members that
// gossip has missed.
inline constexpr uint32_t kMembersPerPage = 32;
// A node that is catching up reads former members on top of those, up to about this many records.
inline constexpr uint32_t kRecordsPerLargePage = 1024;
// The pause after a failure to register or to read those records. All nodes fail together when etcd
// does, so it starts long.
inline constexpr Backoff kRegistrarBackoff{.first = 1s, .longest = 8s};
// A node reads all member records at most this often, to prove that nodes have left (departures.h).
inline constexpr Duration kRecordsPausePerMember = 500us;

// Forgetting nodes (forget.cc).

// A node that may seem down reads its summons this often.
inline constexpr Duration kSummonsPeriod = 1s;
// It may if it misses most of its sources, or suspects more than this part of the members.
inline constexpr size_t kSummonsFromOneIn = 4;
// A forget waits this long, which covers the registration that answers a summons. It waits longer
// for nodes that still count as up.
inline constexpr Duration kWaitForSignsOfLife = 3s;
inline constexpr Duration kLongestWaitForSignsOfLife = 10s;

}  // namespace shardkeep
