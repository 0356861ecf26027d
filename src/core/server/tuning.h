// The timeouts and thresholds of a node as a whole.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// How often a node saves etcd's revision in its arena, so that it notices a rollback of etcd even
// after a restart.
inline constexpr Duration kAnchorPeriod = 1s;
// How long after a change of its manifests a node writes its landmark. All nodes together then
// write at most 33 a second, however many sessions change.
inline constexpr Duration kLeastLandmarkPeriod = 5s;
inline constexpr Duration kLandmarkPeriodPerMember = 30ms;
// The least pause between two looks at etcd for a later epoch, which any member's copy answers.
inline constexpr Duration kEpochPollPause = 500ms;

// A node that has started and has yet to register reads its record this often. A healthy etcd has
// taken the registration before the first time.
inline constexpr Duration kAskEtcdForAdmissionPeriod = 1s;
inline constexpr Duration kAskAMemberForAdmissionPeriod = 2s;
inline constexpr Duration kAdmissionAlarmAfter = 30s;

// Before it raises the cluster's wire version, a node asks this many members for theirs. Only dead
// machines take the whole wait, since a node shows its version before it looks at a request.
inline constexpr uint32_t kMembersAskedForTheirVersion = 100;
inline constexpr Duration kWaitForVersions = 3s;
inline constexpr Duration kUpgradeRetryDelay = 1s;

// Any tenant can ask about an absent slot (R3). These bound what that costs the node and etcd.
inline constexpr size_t kMaxAbsentSlotQuestions = 16'384;
inline constexpr Duration kAbsentSlotProofPause = 20ms;
inline constexpr Duration kHurriedStampPause = 50ms;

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

// A search by owner asks every member, and any tenant may start one.
inline constexpr size_t kOwnerSearchesAtOnce = 64;
inline constexpr size_t kNodesSearchingAtOnce = 512;
inline constexpr size_t kSessionsPerOwnerPage = 2000;
// Once the answers suffice, the other members get this long. The first wait applies if so few are
// missing that the answers would suffice even if as many racks as are tolerated had just rebooted.
inline constexpr Duration kWaitForTheLastSearches = 20ms;
inline constexpr Duration kWaitForManySearches = 500ms;
// A member that has not answered by then makes room for the next.
inline constexpr Duration kOwnerSearchTimeout = 2s;

// For readers that may not write (observer_service.cc). They ask again, or another node.
inline constexpr size_t kObservationsAtOnce = 256;
inline constexpr Duration kLongestObservation = 10s;

}  // namespace shardkeep
