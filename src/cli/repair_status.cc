#include "cli/repair_status.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/json.hpp>
#include <map>
#include <optional>
#include <set>

#include "cli/progress.h"

namespace shardkeep::cli {
namespace {

namespace json = boost::json;

constexpr size_t kMaxTroubleLines = 20;

struct Totals {
  explicit Totals(const ClusterSurvey& survey);

  bool is_idle() const { return busy_sessions == 0 && degraded_blocks == 0; }
  std::optional<uint64_t> seconds_left() const;

  uint64_t sessions = 0;
  uint64_t busy_sessions = 0;
  uint64_t waiting_sessions = 0;
  uint64_t troubled_sessions = 0;
  uint64_t degraded_blocks = 0;
  uint64_t lost_blocks = 0;
  uint64_t bytes_left = 0;
  uint64_t bytes_per_s = 0;
  std::map<uint32_t, uint64_t> blocks_by_margin;
  std::map<std::string, wire::RepairReport::Trouble> troubles;  // By session.
  std::map<std::string, uint64_t> holdings_by_drained_name;
};

Totals::Totals(const ClusterSurvey& survey) {
  for (const auto& name : survey.settings.repair().drained()) holdings_by_drained_name[name] = 0;
  for (const auto& node : survey.nodes) {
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

std::optional<uint64_t> Totals::seconds_left() const {
  if (bytes_left == 0) return 0;
  if (bytes_per_s == 0 || busy_sessions == 0) return std::nullopt;
  return (bytes_left + bytes_per_s - 1) / bytes_per_s;
}

// A session's name is any bytes, and JSON and terminals want text.
std::string printable(std::string name) {
  std::ranges::replace_if(
      name, [](unsigned char c) { return c < 0x20 || c >= 0x7f; }, '?');
  return name;
}

std::string progress_of(const Totals& totals, const wire::RepairSettings& settings) {
  std::vector<std::string> parts;
  if (settings.paused()) parts.emplace_back("PAUSED");
  if (totals.is_idle()) parts.emplace_back("idle");
  if (totals.degraded_blocks > 0)
    parts.push_back(fmt::format("{} blocks degraded", totals.degraded_blocks));
  if (totals.busy_sessions > 0) {
    parts.push_back(fmt::format("{} sessions in hand, {} to write at {}/s", totals.busy_sessions,
                                format_bytes(totals.bytes_left), format_bytes(totals.bytes_per_s)));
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

std::string margins_of(const Totals& totals) {
  std::vector<std::string> parts;
  if (totals.lost_blocks > 0) parts.push_back(fmt::format("{} LOST", totals.lost_blocks));
  for (const auto& [margin, blocks] : totals.blocks_by_margin) {
    parts.push_back(fmt::format("{} at {}", blocks, margin));
  }
  if (parts.empty()) return "";
  return fmt::format("blocks  by how many more racks they can lose: {}\n", fmt::join(parts, ", "));
}

std::string troubles_of(const Totals& totals) {
  std::vector<wire::RepairReport::Trouble> worst;
  for (const auto& [session, trouble] : totals.troubles) worst.push_back(trouble);
  std::ranges::stable_sort(worst, std::greater(), &wire::RepairReport::Trouble::lost_blocks);
  worst.resize(std::min(worst.size(), kMaxTroubleLines));
  std::string text;
  for (const auto& trouble : worst) {
    const std::string session = printable(trouble.session());
    if (trouble.lost_blocks() > 0) {
      text += fmt::format("LOST    {}: {} blocks, unless nodes that are down return with them\n",
                          session, trouble.lost_blocks());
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

json::object repair_as_json(const ClusterSurvey& survey) {
  const Totals totals(survey);
  const wire::RepairSettings& settings = survey.settings.repair();
  json::object margins;
  for (const auto& [margin, blocks] : totals.blocks_by_margin)
    margins[std::to_string(margin)] = blocks;
  json::array troubles;
  for (const auto& [session, trouble] : totals.troubles) {
    troubles.push_back({{"session", printable(session)},
                        {"lost_blocks", trouble.lost_blocks()},
                        {"why", trouble.why()}});
  }
  json::object draining;
  for (const auto& [name, holdings] : totals.holdings_by_drained_name)
    draining[name] = {{"slots_left", holdings}};
  return {{"idle", totals.is_idle()},
          {"paused", settings.paused()},
          {"cap_bytes_per_s", settings.cap_bytes_per_s()},
          {"sessions", totals.sessions},
          {"busy_sessions", totals.busy_sessions},
          {"waiting_sessions", totals.waiting_sessions},
          {"troubled_sessions", totals.troubled_sessions},
          {"degraded_blocks", totals.degraded_blocks},
          {"lost_blocks", totals.lost_blocks},
          {"blocks_by_margin", margins},
          {"bytes_left", totals.bytes_left},
          {"bytes_per_s", totals.bytes_per_s},
          {"seconds_left", totals.seconds_left() ? json::value(*totals.seconds_left()) : nullptr},
          {"drained", draining},
          {"troubles", troubles}};
}

std::string repair_as_text(const ClusterSurvey& survey) {
  const Totals totals(survey);
  std::string text = margins_of(totals) + progress_of(totals, survey.settings.repair());
  for (const auto& [name, holdings] : totals.holdings_by_drained_name) {
    text += fmt::format("drain   {}: {}\n", name,
                        holdings == 0 ? "empty" : fmt::format("{} slots left", holdings));
  }
  return text + troubles_of(totals);
}

}  // namespace shardkeep::cli
