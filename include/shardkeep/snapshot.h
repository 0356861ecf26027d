// A snapshot: the blocks that a forkable session had at one moment. See Session::snapshot and
// Client::fork.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>

#include "shardkeep/types.h"

namespace shardkeep {

inline constexpr int kMaxSnapshots = 1024;  // Of one session.
inline constexpr size_t kMaxSnapshotLabelBytes = 255;

// It is a plain value, which any client of the tenant may use. The first two fields identify it.
struct Snapshot {
  std::string session;
  uint64_t id = 0;  // Drawn at random. It is positive, and has 63 bits.
  std::string label = {};
  uint32_t blocks = 0;

  bool operator==(const Snapshot&) const = default;
};

struct SnapshotOptions {
  std::string label = {};  // For the caller's own use. It need not be unique.
  // Drops the session's oldest snapshots, whoever took them, so that at most this many are left
  // with the new one. Only the owner may give it.
  std::optional<uint32_t> keep_last = {};
  Timeout timeout = {};
  std::optional<Pipeline> pipeline = {};  // As in WriteOptions.
};

}  // namespace shardkeep
