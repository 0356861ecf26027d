// etcd as a queueing model around one true history. Its members share the fate of their hosts, but
// not their links, and no member's copy is ever stale.
#pragma once

#include "core/catalog/founding.h"
#include "lab/fleet/process.h"
#include "sim/etcd/key_space.h"

namespace shardkeep::fleet {

class Etcd {
 public:
  enum class State : uint8_t { kRunning, kFrozen, kStopped };

  // `site` is a host of its own, where all members' work is done.
  Etcd(Network& network, Host& site, const std::vector<Host*>& member_hosts);

  std::vector<std::unique_ptr<Kv>> connect(Process& client);

  // Between runs. Call `hold_election_if_needed` once the states and the network are all set.
  void set_state(size_t member, State state) { members_[member].state = state; }
  void hold_election_if_needed();
  // Until then it does everything in no time, which shortens the preload.
  void start_charging() { charging_ = true; }

  void found(const Founding& founding) { keys_.commit(founding.txn()); }  // Before any run.

  size_t leader() const { return leader_; }
  const sim::KeySpace& keys() const { return keys_; }
  const Counters& counters() const { return counters_; }

 private:
  class Connection;
  class Exchange;

  struct Member {
    Host* host = nullptr;
    State state = State::kRunning;
    Time free_at{};
  };

  bool in_touch(size_t a, size_t b) const;
  bool has_quorum(size_t member) const;
  void admit(std::unique_ptr<Exchange> exchange);
  void decide(std::unique_ptr<Exchange> exchange);
  Time queue(Time& free_at, const Host& host, Duration work);
  Time queue_at_leader(Exchange& exchange, Time ready);
  Time now() const { return site_.shard().now(); }

  Network& network_;
  Host& site_;
  std::vector<Member> members_;
  sim::KeySpace keys_;
  size_t leader_ = 0;
  uint64_t term_ = 2;
  Time elected_at_{};
  Time leader_free_at_{};
  bool charging_ = false;
  Counters counters_;
};

}  // namespace shardkeep::fleet
