#include "sim/campaign/rest_check.h"

#include <algorithm>

namespace shardkeep::sim {
namespace {

// A steward that is stuck tries again at least every 45 s.
constexpr Duration kRestWhileStuck = 3min;
// Long enough for a change of a manifest to trigger its repair pass.
constexpr Duration kRest = 500ms;

}  // namespace

std::string RestCheck::problem() {
  World& world = cluster_.world();
  uint64_t work = 0;
  for (const char* counter :
       {"repair.swaps", "repair.rolls", "repair.bytes_rebuilt", "repair.trims"}) {
    work += world.count(counter);
  }
  if (std::exchange(work_, work) != work) worked_at_ = world.now();
  const bool is_stuck = std::ranges::any_of(cluster_.nodes(), [](Node& node) {
    if (!node.is_up()) return false;
    const wire::RepairReport report = node.server().report().repair();
    return report.busy_sessions() + report.troubled_sessions() > 0;
  });
  if (world.now() - worked_at_ < (is_stuck ? kRestWhileStuck : kRest)) {
    return "repair has not come to rest";
  }
  if (is_stuck) world.counters().add("audit.rests_while_stuck");
  return "";
}

}  // namespace shardkeep::sim
