// The evictable sessions of which this node holds a part, and since when each has been idle (R12).
//
// Every write and every resume changes the mark of the open extent. So a node that has seen the
// same mark since some time knows that the session has been idle since then, unless it has missed a
// later mark. The deletion finds that out, because it compares the mark again. A reader's touch
// leaves the mark alone, and the deletion asks the slots about it. Nothing is stored here: a node
// that restarts counts from its start.
#pragma once

#include <algorithm>
#include <boost/range/iterator_range_core.hpp>
#include <map>
#include <string>
#include <vector>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

struct IdleSession {
  SessionId id{};
  ExtentId open{};
  wire::Mark mark;  // Of that extent. It was first seen no later than `since`.
  Time since{};
  bool is_deleted = false;  // This node has yet to free its part.
  // An attempt to evict it has failed, and no other is made before this time.
  Time left_alone_until = Time::min();
  // Since when the member list has said that it cannot have a majority again.
  std::optional<Time> lost_since;
};

class IdleSessions {
 public:
  explicit IdleSessions(RepairContext& ctx) : ctx_(ctx) {}

  // Call these when the session's cached manifest has changed, and when one of its slots here has
  // accepted a mark or has been touched.
  void on_manifest(const std::string& session);
  void on_accept(const std::string& session);
  void on_touch(const std::string& session);
  // Call this when members have changed.
  void on_health(bool has_a_node_lost_its_votes);

  bool empty() const { return sessions_.empty(); }
  IdleSession* find(const std::string& session);
  // The operator's minimum, and whether a session has been idle for that long.
  Duration least_time() const;
  bool is_old_enough(const IdleSession& idle) const;
  // Whether it has been lost for that long. This node may have missed its last uses.
  bool is_long_lost(const IdleSession& idle) const;
  // The sessions with this prefix that may be evicted now, the longest idle first. Those that are
  // deleted already, and about to be freed, go ahead of them, and then those that are lost.
  std::vector<std::string> eviction_order(const std::string& prefix) const;
  // How many sessions have this prefix.
  size_t count(const std::string& prefix) const;
  // What this node would free if the session were deleted.
  uint64_t bytes_held(const std::string& session) const;

  // Adds a session that this node is the steward of, if it is evictable.
  void report(const std::string& session, wire::RepairReport& report) const;

 private:
  void note_mark(const wire::Manifest& manifest, IdleSession& idle);
  void note_loss(const wire::Manifest& manifest, IdleSession& idle);
  const HoldingView* holding_in(ExtentId extent) const;
  bool holds_records_of(const std::string& session) const;

  RepairContext& ctx_;
  std::map<std::string, IdleSession> sessions_;
};

// The entries of a map by session name whose names have this prefix.
template <typename Map>
auto with_prefix(Map& map, const std::string& prefix) {
  const auto first = map.lower_bound(prefix);
  const auto has_prefix = [&](const auto& entry) { return entry.first.starts_with(prefix); };
  return boost::make_iterator_range(first, std::find_if_not(first, map.end(), has_prefix));
}

}  // namespace shardkeep::repair
