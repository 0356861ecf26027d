// Finds the sessions that have lost their majority for good, and of which this node still has
// records. Nothing repairs an open extent without a majority, and such a session may have no
// steward, so the node itself objects to its stop until `recover` has saved what is left.
//
// An evictable session is left out, since eviction may delete those remains at any time (R12).
#pragma once

#include <set>
#include <string>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

class RemainsWatch {
 public:
  explicit RemainsWatch(RepairContext& ctx);

  // For a survey that asks whether this node may stop.
  void judge(wire::Safety& safety);

 private:
  bool is_beyond_repair(const wire::Manifest* manifest) const;
  bool has_records_of(const wire::Manifest& manifest) const;
  void look_at_all();

  RepairContext& ctx_;
  std::set<std::string> sessions_;          // Beyond repair. The node has a manifest of each.
  std::pair<uint64_t, uint64_t> found_in_;  // The view and the version of the member list.
  Time found_at_{};
  Pending subscription_;
};

}  // namespace shardkeep::repair
