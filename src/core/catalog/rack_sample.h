// Pings one member in each of a few racks while many may have failed, to see how many answer (R11).
//
// The sources of gossip cannot show that. They are few, and one that goes down is replaced, so they
// may all answer while most racks are silent. Nobody is suspected because of these pings.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/catalog/gossip_poller.h"

namespace shardkeep {

class RackSample {
 public:
  RackSample(Peers& peers, const MemberList& member_list, const GossipPoller& poller,
             const wire::Member& self);

  size_t silent() const;
  bool are_many_silent() const;
  bool are_most_silent() const { return 2 * silent() > sampled_.size(); }
  // Whether the sample has racks other than these, and all of them are silent.
  bool is_silent_except(const std::set<std::string>& racks) const;

 private:
  struct Sampled {
    NodeId node{};
    std::string rack;
    bool is_silent = false;
  };

  void tick();
  bool is_needed() const;
  void choose();

  Peers& peers_;
  const MemberList& member_list_;
  const GossipPoller& poller_;
  const std::string rack_;
  const uint64_t salt_;  // Each node has its own sample, and keeps it, as connections are dear.
  std::vector<Sampled> sampled_;
  uint64_t ticks_ = 0;  // Since the sample became needed.
  Pending ticker_;
};

}  // namespace shardkeep
