#include "app/cli/repair_status.h"

#include <fmt/format.h>

#include <algorithm>

#include "app/cli/progress.h"
#include "base/printable.h"
#include "core/repair/context/time_to_live.h"
#include "io/monitor/repair_totals.h"

namespace shardkeep::cli {
namespace {

constexpr size_t kMaxTroubleLines = 20;

std::string progress_of(const RepairTotals& totals, const wire::RepairSettings& settings) {
  std::vector<std::string> parts;
  if (settings.paused()) parts.emplace_back("PAUSED");
  if (totals.is_idle()) parts.emplace_back("idle");
  if (totals.degraded_blocks > 0)
    parts.push_back(fmt::format("{} blocks degraded", totals.degraded_blocks));
  if (totals.busy_sessions > 0) {
    parts.push_back(fmt::format("{} sessions in hand, {} to write", totals.busy_sessions,
                                format_bytes(totals.bytes_left)));
    if (totals.bytes_per_s > 0)
      parts.back() += fmt::format(" at {}/s", format_bytes(totals.bytes_per_s));
  }
  if (totals.seconds_left() > 0U)
    parts.push_back(fmt::format("about {} s left", *totals.seconds_left()));
  if (totals.waiting_sessions > 0) {
    parts.push_back(
        fmt::format("{} sessions wait for a node that may return", totals.waiting_sessions));
  }
  if (settings.cap_bytes_per_s() > 0) {
    parts.push_back(fmt::format("capped at {}/s a node", format_bytes(settings.cap_bytes_per_s())));
  }
  if (settings.unpaced()) parts.emplace_back("PACING OFF");
  if (settings.eager()) parts.emplace_back("GRACE OFF");
  return fmt::format("repair  {}\n", fmt::join(parts, "; "));
}

std::string progress_of(const RepairTotals::Drain& drain) {
  if (drain.is_empty()) return "empty";
  if (drain.nodes == 0) return "no node or rack has this name";
  if (drain.silent_nodes > 0) {
    return fmt::format("unknown, because {} of {} nodes do not answer", drain.silent_nodes,
                       drain.nodes);
  }
  return fmt::format("{} slots left", drain.slots_left);
}

std::string eviction_of(const RepairTotals& totals, const wire::RepairSettings& settings) {
  if (totals.evictable_sessions == 0 && totals.evicted_sessions == 0) return "";
  return fmt::format(
      "evict   {} evictable sessions, {} of them idle for {} s or more; {} evicted\n",
      totals.evictable_sessions, totals.idle_sessions,
      static_cast<double>(repair::min_idle_ms(settings)) / 1000, totals.evicted_sessions);
}

std::string margins_of(const RepairTotals& totals) {
  std::vector<std::string> parts;
  if (totals.lost_blocks > 0) parts.push_back(fmt::format("{} LOST", totals.lost_blocks));
  for (const auto& [margin, blocks] : totals.blocks_by_margin) {
    parts.push_back(fmt::format("{} at {}", blocks, margin));
  }
  if (parts.empty()) return "";
  return fmt::format("blocks  by how many more racks they can lose: {}\n", fmt::join(parts, ", "));
}

std::string troubles_of(const RepairTotals& totals) {
  std::vector<wire::RepairReport::Trouble> worst;
  for (const auto& [session, trouble] : totals.troubles) worst.push_back(trouble);
  std::ranges::stable_sort(worst, std::greater(), &wire::RepairReport::Trouble::lost_blocks);
  worst.resize(std::min(worst.size(), kMaxTroubleLines));
  std::string text;
  for (const auto& trouble : worst) {
    const std::string session = printable(trouble.session());
    if (trouble.lost_blocks() > 0) {
      text += fmt::format("LOST    {}: {} blocks{}\n", session, trouble.lost_blocks(),
                          trouble.may_return() ? ", unless nodes that are down return with them"
                                               : ", and none of its nodes is down");
    }
    if (!trouble.why().empty()) text += fmt::format("STUCK   {}: {}\n", session, trouble.why());
  }
  if (totals.troubled_sessions > worst.size()) {
    text += fmt::format("        and {} more sessions: see --json\n",
                        totals.troubled_sessions - worst.size());
  }
  return text;
}

}  // namespace

std::string repair_as_text(const ClusterReport& cluster) {
  const RepairTotals totals(cluster);
  std::string text = margins_of(totals) + progress_of(totals, cluster.settings.repair());
  text += eviction_of(totals, cluster.settings.repair());
  for (const auto& [name, drain] : totals.drains)
    text += fmt::format("drain   {}: {}\n", name, progress_of(drain));
  return text + troubles_of(totals);
}

}  // namespace shardkeep::cli
