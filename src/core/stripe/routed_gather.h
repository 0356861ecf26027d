// A gather that tries relays first, if its blocks are of a hot base (F8). Whatever goes wrong
// there, it then asks the holders, and only their answers reach its caller.
#pragma once

#include "core/stripe/relayed_fetch.h"

namespace shardkeep {

class RoutedGather final : public Fetch {
 public:
  RoutedGather(Flow& flow, RelayRoutes& routes, GatherPlan plan, Callback<Ok> done);

  void hurry() override;

 private:
  struct Detour {
    Flow& flow;
    RelayRoutes& routes;
    GatherPlan plan;
    Callback<Ok> done;
    SharedRelays relays;
    bool is_hurried = false;
    std::unique_ptr<RelayedFetch> fetch;
    Pending awaiting_relays;
  };

  void go_by_relays_if_told();
  void ask_relays(std::optional<uint32_t> lane);
  void on_relayed(std::optional<uint32_t> lane, RelayedFetch::Outcome outcome);
  void deliver();

  std::shared_ptr<Detour> detour_;
  std::optional<Gather> gather_;
};

}  // namespace shardkeep
