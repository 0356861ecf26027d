#include "core/stripe/relay_routes.h"

#include "core/stripe/tuning.h"

namespace shardkeep {

RelayRoutes::RelayRoutes(Peers& peers) : clock_(peers.runtime().clock) {
  peers.on_relays(std::bind_front(&RelayRoutes::hear, this));
}

void RelayRoutes::hear(const wire::Relays& relays) {
  const Time now = clock_.now();
  if (now >= next_sweep_) {
    std::erase_if(routes_, [&](const auto& entry) { return entry.second.until <= now; });
    next_sweep_ = now + kRelaysHoldFor;
  }
  Route& route = routes_[relays.base()];
  if (!route.relays && now < route.until) return;
  if (now >= route.until) telling_ = clock_.after({}, [this] { waiting_.notify(); });
  route.relays = std::make_shared<wire::Relays>(relays);
  route.until = now + kRelaysHoldFor;
}

SharedRelays RelayRoutes::find(uint64_t base) const {
  const auto found = routes_.find(base);
  return found != routes_.end() && clock_.now() < found->second.until ? found->second.relays
                                                                      : nullptr;
}

bool RelayRoutes::may_ask_own_host(uint64_t base) const {
  const auto found = routes_.find(base);
  return found != routes_.end() && clock_.now() >= found->second.host_not_before;
}

void RelayRoutes::note_success(uint64_t base) {
  const auto found = routes_.find(base);
  if (found != routes_.end() && found->second.relays)
    found->second.until = clock_.now() + kRelaysHoldFor;
}

void RelayRoutes::note_refusal_by_own_host(uint64_t base) {
  if (const auto found = routes_.find(base); found != routes_.end())
    found->second.host_not_before = clock_.now() + kAskOwnHostAgainAfter;
}

void RelayRoutes::do_without(uint64_t base) {
  routes_[base] = {.until = clock_.now() + kDoWithoutRelaysFor};
}

}  // namespace shardkeep
