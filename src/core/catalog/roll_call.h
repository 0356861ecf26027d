// Tells "most racks are out" from "this node is cut off", which look the same in gossip (R11).
//
// A node that misses most of its sources starts a new round in one key of etcd. Every node reads
// that key with its probe of etcd, and signs for its rack. If most racks have not signed after
// every probe was due, they reach neither this node nor etcd, while this node does reach etcd.
//
// The result stays on this node, and only tells clients that they need not wait for those racks. It
// is not gossiped and marks no member as down, so nothing is moved or freed because of it.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "core/catalog/catalog.h"
#include "core/catalog/gossip_poller.h"

namespace shardkeep {

inline constexpr std::string_view kRollCallKey = "roll-call";

class RollCall {
 public:
  RollCall(Runtime runtime, Catalog& catalog, const MemberList& member_list,
           const GossipPoller& poller, std::string rack);

  // Signs the round in this value of the key, unless that is no longer needed.
  void answer(const Catalog::Item& item);
  // Whether most racks are absent, and this member would have signed for one of them.
  bool is_absent(const wire::Member& member) const;

 private:
  void tick_after(Duration pause);
  void tick();
  void on_read(const Catalog::Item& item);
  void call(uint64_t after_round, bool concludes = false);
  void forget();
  bool sign(wire::Attendance& attendance) const;
  bool are_few(const std::set<std::string>& racks) const;
  Duration time_to_sign(const std::set<std::string>& signers) const;
  Duration pause() const;

  Runtime runtime_;
  Catalog& catalog_;
  const MemberList& member_list_;
  const GossipPoller& poller_;
  const std::string rack_;
  bool doubts_ = false;
  std::optional<uint64_t> round_;  // It began after this node had begun to doubt.
  // Counted in pauses between prompt reads, so that neither a stall of etcd nor one of this process
  // is taken for the others' absence.
  Duration waited_{};
  std::optional<std::set<std::string>> present_;  // Set while most racks are absent.
  Time read_at_{};
  Pending step_;
  Pending signing_;
};

}  // namespace shardkeep
