// The proof that a node has left the cluster: etcd has no record of it, or one that says departed.
// Every incarnation that it had until then has ended for good (R8).
//
// Absence from the member list proves nothing, because gossip may lag behind a node that has just
// joined or returned. So the list only says when etcd's records are worth reading.
#pragma once

#include <map>
#include <set>
#include <string>

#include "core/membership/membership.h"

namespace shardkeep {

class Departures {
 public:
  Departures(Clock& clock, Catalog& catalog, const Membership& membership)
      : clock_(clock), catalog_(catalog), membership_(membership) {}

  // For a node that a manifest of this revision names. Only records that are no older than the
  // manifest count, since the node may have got its slot after an earlier departure.
  bool has_left(NodeId node, Revision named_at) const;
  // The name of one that has left or was displaced, if it would return with its fragments (R11).
  const std::string* name_if_it_keeps(NodeId node) const;

  // Whether reading the records again could prove more about these nodes.
  bool is_behind(const std::set<NodeId>& nodes, Revision named_at) const;
  // Ends after a read of the records, which all callers share, even if that has failed.
  [[nodiscard]] Pending catch_up(std::function<void()> done);
  // The same, but it reads only if that could prove more about these nodes.
  [[nodiscard]] Pending catch_up_with(const std::set<NodeId>& nodes, Revision named_at,
                                      std::function<void()> done);

 private:
  void read();

  Clock& clock_;
  Catalog& catalog_;
  const Membership& membership_;
  std::set<NodeId> registered_;  // Without those that have departed.
  std::map<NodeId, std::string> keepers_;
  Revision as_of_ = 0;
  uint64_t members_version_ = 0;  // Of the member list, before that read.
  Time next_read_at_ = Time::min();
  uint64_t reads_begun_ = 0;
  bool is_wanted_ = false;
  Pending reading_;
  Subscribers<> on_read_;
};

}  // namespace shardkeep
