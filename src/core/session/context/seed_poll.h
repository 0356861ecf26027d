// Finds out which cluster a client's seeds belong to, unless they come with its id, and has all
// later requests name it (R15). A seed's address may have passed to another cluster, so no single
// bare seed is believed while others can be heard. It also finds a live seed in a long list.
#pragma once

#include <boost/intrusive/list.hpp>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/flow/peers.h"

namespace shardkeep {

// What a client was told about its cluster. Either may be missing.
struct WantedCluster {
  ClusterId id{};
  std::string name = {};

  bool is_given() const { return id != ClusterId{} || !name.empty(); }
  bool matches(const wire::ClusterLabel& cluster) const;
  // Why the cluster of a seed is not believed, or not yet.
  std::string objection_to(const wire::ClusterLabel& cluster) const;
};

class SeedPoll {
 public:
  SeedPoll(Peers& peers, std::vector<Address> seeds);
  ~SeedPoll();

  // Seeds in any other cluster then count for nothing. Call it before all else.
  void insist_on(WantedCluster wanted);
  const WantedCluster& wanted() const { return wanted_; }  // It has the id once that is decided.

  bool is_decided() const { return peers_.cluster() != ClusterId{}; }
  // Begins to ping the seeds, unless that is under way or needless.
  void begin();
  // Counts a seed's reply to any request.
  void hear(const Address& seed, const wire::Reply& reply);
  // Keeps the poll going until it is decided. `done` never runs inside another call of this class.
  [[nodiscard]] Pending await(std::function<void()> done);

  // The place of a seed that has lately answered a search. Without one, it begins a search.
  std::optional<size_t> find_live_seed();

 private:
  class Sweep;
  struct Waiter : Operation,
                  boost::intrusive::list_base_hook<
                      boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    std::function<void()> done;
    Pending timer;
  };

  void count_votes();
  void decide(ClusterId cluster);
  void end_search(std::optional<size_t> found);

  Peers& peers_;
  Clock& clock_;
  const std::vector<Address> seeds_;
  WantedCluster wanted_;
  std::map<Address, ClusterId> votes_;
  std::unique_ptr<Sweep> voting_;
  Pending pause_;  // After a tie.
  boost::intrusive::list<Waiter, boost::intrusive::constant_time_size<false>> waiters_;
  std::unique_ptr<Sweep> searching_;
  std::optional<size_t> live_seed_;
  Time next_search_ = Time::min();
};

}  // namespace shardkeep
