// Finds out which cluster a client's seeds belong to, and has all later requests name it (R15). A
// seed's address may have passed to another cluster, so no single seed is believed while others can
// be heard.
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "core/flow/peers.h"

namespace shardkeep {

class SeedPoll {
 public:
  SeedPoll(Peers& peers, std::vector<Address> seeds);

  // Seeds in a cluster of any other name then count for nothing. Empty accepts every name.
  void insist_on(std::string name) { name_ = std::move(name); }
  bool accepts(const wire::ClusterLabel& cluster) const;
  // Why the cluster of a seed is not believed, or not yet.
  std::string objection_to(const wire::ClusterLabel& cluster) const;

  bool is_decided() const { return peers_.cluster() != ClusterId{}; }
  // Begins to ping the seeds, unless it has done so before.
  void begin();
  // Counts a seed's reply to any request.
  void hear(const Address& seed, const wire::Reply& reply);
  // Moves on to a cluster that has been founded anew in the place of the one that the poll chose.
  void follow(const wire::ClusterLabel& cluster);
  // Keeps the poll going until it is decided. `done` never runs inside another call of this class.
  [[nodiscard]] Pending await(std::function<void()> done);

 private:
  struct Waiter : Operation,
                  boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::function<void()> done;
    Pending timer;
  };

  void begin_round();
  size_t seeds_to_ask() const;
  void ask_up_to(size_t count);
  void widen(size_t count);
  void count_votes(bool is_final);
  void end_round();

  Peers& peers_;
  Clock& clock_;
  const std::vector<Address> seeds_;
  std::string name_;
  std::map<Address, ClusterId> votes_;
  bool has_begun_ = false;
  bool has_chosen_ = false;     // A node is told its cluster, and never follows another.
  std::vector<Pending> pings_;  // Of this round, in the order of the seeds.
  size_t answered_ = 0;
  Pending timer_;
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
};

}  // namespace shardkeep
