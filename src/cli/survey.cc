#include "cli/survey.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "cli/ask.h"
#include "placement/code.h"

namespace shardkeep::cli {
namespace {

constexpr Duration kPatience = 2s;
constexpr size_t kNodesAskedAboutTheCatalog = 3;

void add(wire::MemoryUse& sum, const wire::MemoryUse& part) {
  sum.set_capacity_bytes(sum.capacity_bytes() + part.capacity_bytes());
  sum.set_free_bytes(sum.free_bytes() + part.free_bytes());
  sum.set_fragment_bytes(sum.fragment_bytes() + part.fragment_bytes());
  sum.set_header_bytes(sum.header_bytes() + part.header_bytes());
  sum.set_index_bytes(sum.index_bytes() + part.index_bytes());
  sum.set_fragments(sum.fragments() + part.fragments());
}

std::vector<ClusterSurvey::Node> visit(EventLoop& loop, const wire::Members& members) {
  std::vector<Address> addresses;
  for (const auto& entry : members.entries()) addresses.push_back(entry.member().address());
  wire::Request request;
  request.mutable_node_status();
  const auto replies = ask_all(loop, addresses, request, kPatience);

  std::vector<ClusterSurvey::Node> nodes;
  for (const auto& entry : members.entries()) {
    const wire::NodeReport& report = replies[nodes.size()].report();
    if (report.member().node() == entry.member().node()) {
      nodes.push_back({report.member(), report.serving() ? "up" : "starting", report});
    } else {
      nodes.push_back({entry.member(), "down"});
    }
  }
  return nodes;
}

bool catalog_answers(EventLoop& loop, const std::vector<ClusterSurvey::Node>& nodes) {
  std::vector<Address> asked;
  for (const auto& node : nodes) {
    if (node.state == "up") asked.push_back(node.member.address());
  }
  std::ranges::shuffle(asked, loop.runtime().random.engine());
  asked.resize(std::min(asked.size(), kNodesAskedAboutTheCatalog));
  wire::Request request;
  request.mutable_list_sessions()->set_prefix("\xff");  // Linearizable, and as good as empty.
  return ask_any(loop, asked, request, kPatience).ok();
}

void sum_up(ClusterSurvey& survey) {
  std::set<std::string> racks;
  std::set<std::string> racks_up;
  for (const auto& [member, state, report] : survey.nodes) {
    racks.insert(member.rack());
    if (state == "up") {
      ++survey.nodes_up;
      racks_up.insert(member.rack());
    }
    add(survey.memory, report.memory());
    for (const auto& alarm : report.alarms()) survey.alarms.push_back(member.name() + ": " + alarm);
  }
  survey.racks = static_cast<int>(racks.size());
  survey.racks_up = static_cast<int>(racks_up.size());

  if (const int needed = fewest_racks(survey.settings); survey.racks_up < needed) {
    survey.alarms.push_back(
        fmt::format("new data needs {} racks, and {} are up", needed, survey.racks_up));
  }
  if (!survey.catalog_answers) {
    survey.alarms.emplace_back("etcd has no quorum: sessions cannot be created or deleted");
  }
}

}  // namespace

Result<ClusterSurvey> survey(EventLoop& loop, const std::vector<Address>& seeds, Duration timeout) {
  wire::Request request;
  request.mutable_list_members();
  const auto reply = ask_any(loop, seeds, request, timeout);
  if (!reply) return reply.error();

  const wire::Members& members = reply->members();
  ClusterSurvey survey{.cluster_id = members.cluster(), .settings = members.settings()};
  survey.nodes = visit(loop, members);
  survey.catalog_answers = catalog_answers(loop, survey.nodes);
  sum_up(survey);
  return survey;
}

uint32_t tolerance_of(const wire::ClusterSettings& settings) {
  return settings.tolerance() == 0 ? kDefaultTolerance : settings.tolerance();
}

uint64_t used_bytes(const wire::MemoryUse& memory) {
  return memory.fragment_bytes() + memory.header_bytes() + memory.index_bytes();
}

}  // namespace shardkeep::cli
