// What nodes have lately told a gateway of their free memory. Probing two nodes in each rack takes
// twice the messages of all else in a placement, and a busy gateway has just heard from them
// anyway.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <optional>

#include "base/ids.h"
#include "core/gateway/tuning.h"
#include "wire/log.pb.h"

namespace shardkeep {

class FreeMemoryNotes {
 public:
  // Returns whether placements are so frequent that this one should use the notes. A gateway with
  // time to spare probes, which finds a node that has just died in 5 ms, and not in 100.
  bool count_a_placement(Time now) {
    placed_at_.push_back(now);
    if (placed_at_.size() <= kPlacementsBeforeRemembering) return false;
    const bool is_busy = now - placed_at_.front() < kFreeMemoryRememberedFor;
    placed_at_.pop_front();
    if (!is_busy) notes_ = {};
    return is_busy;
  }

  void note(NodeId node, uint64_t free_bytes, Time now) { notes_[node] = {free_bytes, now}; }
  void drop(NodeId node) { notes_.erase(node); }

  std::optional<uint64_t> free_bytes_of(const wire::Member& member, Time now) const {
    const auto found = notes_.find(NodeId{member.node()});
    if (found == notes_.end() || now - found->second.at > kFreeMemoryRememberedFor ||
        found->second.free_bytes < member.capacity_bytes() / kRememberedIfFreeOneIn) {
      return std::nullopt;
    }
    return found->second.free_bytes;
  }

 private:
  struct Note {
    uint64_t free_bytes = 0;
    Time at;
  };

  std::deque<Time> placed_at_;
  boost::unordered_flat_map<NodeId, Note> notes_;
};

}  // namespace shardkeep
