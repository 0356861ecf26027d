// The relays that holders have named to this process, for each hot base (F8).
#pragma once

#include <map>
#include <memory>

#include "base/subscribers.h"
#include "core/flow/peers.h"

namespace shardkeep {

using SharedRelays = std::shared_ptr<const wire::Relays>;

class RelayRoutes {
 public:
  explicit RelayRoutes(Peers& peers);

  // Null unless that base should be read through relays now.
  SharedRelays find(uint64_t base) const;
  bool may_ask_own_host(uint64_t base) const;

  // Runs soon after relays have first been named for some base.
  [[nodiscard]] Pending on_news(std::function<void()> hear) {
    return waiting_.add(std::move(hear));
  }

  void note_success(uint64_t base);
  void note_refusal_by_own_host(uint64_t base);
  // It is read from the holders for a while, whatever they say.
  void do_without(uint64_t base);

 private:
  struct Route {
    SharedRelays relays;  // Null while it does without.
    Time until = Time::min();
    Time host_not_before = Time::min();
  };

  void hear(const wire::Relays& relays);

  Clock& clock_;
  std::map<uint64_t, Route> routes_;
  Time next_sweep_ = Time::min();
  Subscribers<> waiting_;
  Pending telling_;
};

}  // namespace shardkeep
