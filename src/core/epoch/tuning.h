// The pace of the procedure after a restore of etcd.
#pragma once

#include "base/runtime.h"

namespace shardkeep::epoch {

// How long a node that counts as up may take to testify, before the session is put off.
inline constexpr Duration kTestimonyTimeout = 2s;
// The sessions that the procedure works on at once, and the requests that one node takes.
inline constexpr size_t kSessionsAtOnce = 64;
inline constexpr size_t kMaxRequestsAtOnce = 256;
// A node may have several calls to make to etcd before it answers.
inline constexpr Duration kSeedTimeout = 10s;
// Before a session is tried again, or the seeds are asked again.
inline constexpr Duration kRetryPause = 1s;
// Nodes need about a second to enter a new epoch. New extents would otherwise go to the quickest.
inline constexpr Duration kTimeToEnter = 3s;

}  // namespace shardkeep::epoch
