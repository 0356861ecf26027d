// What a follower's caller knows of a session, and what has changed since (R24).
#pragma once

#include <optional>
#include <string>

#include "core/session/records/log.h"
#include "shardkeep/changes.h"

namespace shardkeep {

// It keeps no list of writes, so a handle that nobody follows pays nothing. The log has them all:
// each block's latest record says where the caller wrote it, also after a compaction (R19).
class Baseline {
 public:
  // Here and below, the log must have caught up.
  explicit Baseline(const Log& log);

  // Nothing if the log has only been rolled, compacted or repaired.
  std::optional<Changes> changes_in(const Log& log) const;

 private:
  bool is_recent(const wire::Extent& extent) const;
  std::vector<uint32_t> blocks_written_in(const Log& log) const;
  bool has_a_demotion_in(const Log& log) const;

  LogPlace end_;
  uint32_t length_;
  uint64_t generation_;
  std::string label_;
  uint64_t ttl_ms_;
};

}  // namespace shardkeep
