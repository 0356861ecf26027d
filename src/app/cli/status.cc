#include "app/cli/status.h"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <boost/json.hpp>
#include <thread>

#include "app/cli/ask.h"
#include "app/cli/progress.h"
#include "app/cli/repair_status.h"
#include "app/client/credentials.h"
#include "app/client/seeds.h"
#include "app/daemon/fatal_error.h"
#include "core/placement/code.h"
#include "core/repair/steward/safety.h"
#include "io/monitor/repair_totals.h"
#include "io/monitor/report_json.h"

namespace shardkeep::cli {
namespace {

namespace json = boost::json;

// Of a larger cluster, the table shows only the nodes that are not up.
constexpr size_t kMaxTableRows = 100;

std::string table_of(const std::vector<ClusterReport::Node>& nodes) {
  std::vector<std::vector<std::string>> rows = {
      {"NODE", "RACK", "ADDRESS", "STATE", "USED", "FREE"}};
  for (const auto& [member, state, report] : nodes) {
    if (nodes.size() > kMaxTableRows && state == "up") continue;
    const bool down = state == "down";
    const auto amount = [down](uint64_t bytes) { return down ? "-" : format_bytes(bytes); };
    rows.push_back({member.name(), member.rack(), member.address(), std::string(state),
                    amount(used_bytes(report.memory())), amount(report.memory().free_bytes())});
  }
  if (rows.size() == 1) return "";

  std::vector<size_t> widths(rows[0].size());
  for (const auto& row : rows) {
    for (size_t i = 0; i < row.size(); ++i) widths[i] = std::max(widths[i], row[i].size());
  }
  std::string text;
  for (const auto& row : rows) {
    for (size_t i = 0; i + 1 < row.size(); ++i) text += fmt::format("{:<{}}  ", row[i], widths[i]);
    text += row.back() + "\n";
  }
  return text + "\n";
}

std::string to_text(const ClusterReport& cluster) {
  std::string text = headline_of(cluster) + "\n\n" + table_of(cluster.nodes);
  text += fmt::format("nodes   {} of {} up, in {} of {} racks\n", cluster.nodes_up,
                      cluster.nodes.size(), cluster.racks_up, cluster.racks);
  text += fmt::format(
      "memory  {} used of {}, with room for about {} of bulk blocks or {} of critical ones\n",
      format_bytes(used_bytes(cluster.memory)), format_bytes(cluster.memory.capacity_bytes()),
      format_bytes(cluster.room.bulk_bytes), format_bytes(cluster.room.critical_bytes));
  if (const auto code = code_for(cluster.settings, cluster.racks_up)) {
    text += fmt::format("code    critical {}+{}, bulk {}+{}, for a tolerance of {}\n", code->k(),
                        code->critical_parity(), code->k(), code->bulk_parity(), code->tolerance());
  }
  text += repair::is_safe(cluster.safety)
              ? "stop    any one node or rack may be stopped\n"
              : "stop    not every node may be stopped: ask `shardkeep ok-to-stop NODE|RACK`\n";
  text += repair_as_text(cluster);
  for (const std::string& rack : cluster.flapping_racks) text += "FLAPS   " + rack + "\n";
  for (const std::string& alarm : cluster.alarms) text += "ALARM   " + alarm + "\n";
  return text;
}

}  // namespace

void run_status(const ClientOptions& cluster, const StatusOptions& options) {
  or_throw(find_seeds(cluster.seeds));  // Watching does not help with seeds that cannot be parsed.
  const bool redraws = options.watch && !options.json && isatty(STDOUT_FILENO) == 1;
  EventLoop loop(or_throw(find_credentials(cluster)));
  while (true) {
    std::string text;
    try {
      const ClusterReport seen = ask_for_report(loop, cluster);
      text = options.json ? json::serialize(status_json(seen)) + "\n" : to_text(seen);
    } catch (const FatalError& error) {
      if (!options.watch) throw;
      text =
          (options.json ? json::serialize(json::object{{"error", error.what()}}) : error.what()) +
          "\n";
    }
    fmt::print("{}{}", redraws ? "\x1b[H\x1b[J" : "", text);
    std::fflush(stdout);
    if (!options.watch) return;
    std::this_thread::sleep_for(1s);
  }
}

}  // namespace shardkeep::cli
