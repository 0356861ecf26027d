// The limits of a node's relay. journal/decisions/lifetime/hot-base.md has the figures behind them.
#pragma once

#include "base/bytes.h"
#include "base/runtime.h"

namespace shardkeep::relay {

// Readers count as simultaneous at a holder within the first of these, and on a host within the
// second.
inline constexpr Duration kHeatWindow = 250ms;
inline constexpr Duration kSharingWindow = 1s;
inline constexpr size_t kMostBasesWatched = 1024;

// Each team that asks another adds an eighth of the base to what that one's members send.
inline constexpr uint32_t kTeamsBelowATeam = 3;
inline constexpr uint32_t kRoots = 16;
// About so many bytes of neighbouring blocks have the same root.
inline constexpr size_t kBytesOfARoot = 2 * kMiB;
inline constexpr int kHopsOfALane = 3;
inline constexpr uint32_t kTeamsTried = 12;  // In search of those.

// The cache is on the heap, and takes this share of the arena's size.
inline constexpr size_t kArenaBytesPerCacheByte = 64;
inline constexpr size_t kLeastCacheBytes = 96 * kMiB;
inline constexpr size_t kMostCacheBytes = 1024 * kMiB;
inline constexpr size_t kBytesOfAnEntry = 512;  // Besides its record's.
inline constexpr Duration kKeepUnusedFor = 10s;
inline constexpr Duration kFetchWithin = 10s;

}  // namespace shardkeep::relay
