#include "io/monitor/repair_totals.h"

#include <set>

namespace shardkeep {

RepairTotals::RepairTotals(const ClusterReport& cluster) {
  for (const auto& name : cluster.settings.repair().drained()) holdings_by_drained_name[name] = 0;
  for (const auto& node : cluster.nodes) {
    const wire::RepairReport& report = node.report.repair();
    sessions += report.sessions();
    busy_sessions += report.busy_sessions();
    waiting_sessions += report.waiting_sessions();
    troubled_sessions += report.troubled_sessions();
    degraded_blocks += report.degraded_blocks();
    lost_blocks += report.lost_blocks();
    bytes_left += report.bytes_left();
    bytes_per_s += report.bytes_per_s();
    for (const auto& entry : report.margins()) blocks_by_margin[entry.margin()] += entry.blocks();
    for (const auto& trouble : report.troubles()) troubles[trouble.session()] = trouble;
    for (const std::string& name : std::set{node.member.name(), node.member.rack()}) {
      const auto drained = holdings_by_drained_name.find(name);
      if (drained != holdings_by_drained_name.end())
        drained->second += node.report.memory().holdings();
    }
  }
}

std::optional<uint64_t> RepairTotals::seconds_left() const {
  if (bytes_left == 0) return 0;
  if (bytes_per_s == 0 || busy_sessions == 0) return std::nullopt;
  return (bytes_left + bytes_per_s - 1) / bytes_per_s;
}

}  // namespace shardkeep
