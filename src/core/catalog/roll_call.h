// Tells "most racks are out" from "this node is cut off", which look the same in gossip (R11).
//
// A node that misses most of its sources, or many racks of its sample, starts a new round in one
// key of etcd. Every node reads that key with its probe of etcd, and signs for its rack. If most
// racks have not signed after every probe was due, they reach neither this node nor etcd, while
// this node does reach etcd.
//
// The result stays on this node, and only tells clients that they need not wait for those racks. It
// is not gossiped and marks no member as down, so nothing is moved or freed because of it.
#pragma once

#include <deque>
#include <optional>
#include <set>
#include <string>

#include "core/catalog/catalog.h"
#include "core/catalog/rack_sample.h"

namespace shardkeep {

inline constexpr std::string_view kRollCallKey = "roll-call";

class RollCall {
 public:
  RollCall(Peers& peers, Catalog& catalog, const MemberList& member_list,
           const GossipPoller& poller, const wire::Member& self);

  // Signs the round in this value of the key, unless that is no longer needed.
  void answer(const Catalog::Item& item);
  // Whether most racks are absent, and this member would have signed for one of them.
  bool is_absent(const wire::Member& member) const;
  // Whether a round is under way, and this member's rack has yet to sign it.
  bool awaits(const wire::Member& member) const;

 private:
  struct LaterRound {
    uint64_t number = 0;
    Duration waited{};
  };

  void tick_after(Duration pause);
  void tick();
  void rest_until(Time end);
  void on_read(const Catalog::Item& item);
  void call(uint64_t after_round, bool concludes = false);
  void note_round(uint64_t number, bool replaces);
  void take_next_round();
  bool have_more_failed() const;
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
  RackSample sample_;
  bool doubts_ = false;
  size_t silent_at_last_call_ = 0;  // In the sample.
  std::optional<uint64_t> round_;   // It began after this node had begun to doubt.
  // Counted in pauses between prompt reads, so that neither a stall of etcd nor one of this process
  // is taken for the others' absence.
  Duration waited_{};
  // Racks often fail in stages, and one that has signed a round cannot be absent from it. So later
  // rounds begin meanwhile, and take over in turn.
  std::deque<LaterRound> later_rounds_;
  std::set<std::string> signers_;                 // Of that round, as last read.
  std::optional<std::set<std::string>> present_;  // Set while most racks are absent.
  Time read_at_{};
  Time heard_sources_at_ = Time::min();  // The last tick at which it had not lately missed most.
  Pending step_;
  Pending signing_;
};

}  // namespace shardkeep
