// A node that is up may still be unable to do a steward's work. It then says so in gossip, and is
// the last choice as a steward (stewardship.h), as a new holder and for decoding. Like "up", this
// is only a hint (R14). From the worst to the mildest, the grades are:
//
// 1. It has not learned the members and the settings, or does not trust its etcd.
// 2. It cannot reach etcd, although another node can.
// 3. It is shut in: it reaches the others, which keeps it up, but many cannot call it.
// 4. It cannot reach some members that are up. The more there are, the worse.
#pragma once

#include <map>
#include <set>
#include <string_view>
#include <vector>

#include "core/repair/context/questions.h"

namespace shardkeep::repair {

class Handicap {
 public:
  Handicap(RepairContext& ctx, Catalog& catalog);

  // Every member is polled for gossip about once a second, by its neighbours on the rings.
  void on_poll() { ticks_unpolled_ = 0; }

 private:
  void tick();
  bool does_another_miss_a_member() const;
  std::vector<uint64_t> missed_members() const;
  bool is_missed_by_many() const;
  std::set<std::string_view> racks_that_miss(NodeId node) const;
  uint32_t count_unreached_members();
  void ask_etcd();
  std::vector<NodeId> draw_able_members(size_t count) const;
  void ask_to_be_called();
  void ask_others();

  RepairContext& ctx_;
  Catalog& catalog_;
  std::map<NodeId, int> silent_ticks_;  // Of members that are up.
  int ticks_not_ready_ = 0;
  int ticks_unpolled_ = 0;
  bool is_shut_in_ = false;
  int failures_alone_ = 0;  // The reads in a row that failed here, while another node's succeeded.
  Pending probe_;
  Pending timer_;
};

}  // namespace shardkeep::repair
