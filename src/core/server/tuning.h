// The timeouts and thresholds of a node as a whole.
#pragma once

#include "base/runtime.h"

namespace shardkeep {

// How often a node saves etcd's revision in its arena, so that it notices a rollback of etcd even
// after a restart.
inline constexpr Duration kAnchorPeriod = 1s;
// The least pause between two looks at etcd for a later epoch, which any member's copy answers.
inline constexpr Duration kEpochPollPause = 500ms;

// A node that has started and has yet to register reads its record this often. A healthy etcd has
// taken the registration before the first time.
inline constexpr Duration kAskEtcdForAdmissionPeriod = 1s;
inline constexpr Duration kAskAMemberForAdmissionPeriod = 2s;
inline constexpr Duration kAdmissionAlarmAfter = 30s;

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

}  // namespace shardkeep
