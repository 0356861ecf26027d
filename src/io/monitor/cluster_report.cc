#include "io/monitor/cluster_report.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>
#include <set>

#include "core/placement/code.h"
#include "core/repair/steward/safety.h"
#include "io/monitor/limits.h"
#include "io/net/address.h"

namespace shardkeep {
namespace {

void add(wire::MemoryUse& sum, const wire::MemoryUse& part) {
  sum.set_capacity_bytes(sum.capacity_bytes() + part.capacity_bytes());
  sum.set_free_bytes(sum.free_bytes() + part.free_bytes());
  sum.set_fragment_bytes(sum.fragment_bytes() + part.fragment_bytes());
  sum.set_header_bytes(sum.header_bytes() + part.header_bytes());
  sum.set_index_bytes(sum.index_bytes() + part.index_bytes());
  sum.set_fragments(sum.fragments() + part.fragments());
  sum.set_cache_capacity_bytes(sum.cache_capacity_bytes() + part.cache_capacity_bytes());
  sum.set_cached_bytes(sum.cached_bytes() + part.cached_bytes());
}

// A node that was cut off has seen the others come and go, so one node's report is not enough.
std::vector<std::string> flapping_racks_of(const ClusterReport& cluster) {
  std::map<std::string, int> votes;
  for (const auto& node : cluster.nodes) {
    for (const auto& rack : node.report.repair().flapping_racks()) ++votes[rack];
  }
  std::vector<std::string> racks;
  for (const auto& [rack, count] : votes) {
    if (3 * count > cluster.nodes_up) racks.push_back(rack);
  }
  return racks;
}

// Trouble with etcd raises the same alarm on every node, so each text is listed once.
std::vector<std::string> alarms_of(const std::vector<ClusterReport::Node>& nodes) {
  std::map<std::string_view, std::vector<std::string_view>> names_by_alarm;
  for (const auto& node : nodes) {
    for (const auto& alarm : node.report.alarms()) {
      names_by_alarm[alarm].emplace_back(node.member.name());
    }
  }
  std::vector<std::string> alarms;
  for (const auto& [alarm, names] : names_by_alarm) {
    const std::string others =
        names.size() > 1 ? fmt::format(" and {} more", names.size() - 1) : "";
    alarms.push_back(fmt::format("{}{}: {}", names.front(), others, alarm));
  }
  return alarms;
}

struct Zones {
  std::map<std::string, size_t> by_rack;  // Numbered from 0.
  size_t count = 0;
};

// As in a Topology, a rack without a label is a zone of its own.
Zones zones_of(const ClusterReport& cluster) {
  std::map<std::string, std::string> labels;
  for (const auto& [member, state, report] : cluster.nodes) {
    labels[member.rack()] = std::max(labels[member.rack()], member.zone());
  }
  Zones zones;
  std::map<std::string, size_t> numbers;
  for (const auto& [rack, label] : labels) {
    const size_t zone =
        label.empty() ? zones.count : numbers.try_emplace(label, zones.count).first->second;
    zones.by_rack[rack] = zone;
    zones.count = std::max(zones.count, zone + 1);
  }
  return zones;
}

Room room_of(const ClusterReport& cluster, const Zones& zones) {
  const auto& drained = cluster.settings.repair().drained();
  std::map<std::string, uint64_t> by_rack;
  for (const auto& [member, state, report] : cluster.nodes) {
    const wire::MemoryUse& memory = report.memory();
    if (state == "up" && has_room(memory.free_bytes(), memory.capacity_bytes()) &&
        std::ranges::count(drained, member.name()) + std::ranges::count(drained, member.rack()) ==
            0) {
      by_rack[member.rack()] += memory.free_bytes();
    }
  }
  std::vector<uint64_t> free_by_rack;
  std::vector<size_t> zone_by_rack;
  for (const auto& [rack, free_bytes] : by_rack) {
    free_by_rack.push_back(free_bytes);
    zone_by_rack.push_back(zones.by_rack.at(rack));
  }
  return estimate_room(cluster.settings, free_by_rack, zone_by_rack, zones.count);
}

// The default of `listen` is loopback, so a node that lacks that setting joins, and cannot be
// dialled.
void add_alarms_about_loopback(ClusterReport& cluster) {
  const auto is_local = [](const ClusterReport::Node& node) {
    const Result<HostPort> address = parse_address(node.member.address());
    return address && is_loopback(address->host);
  };
  if (std::ranges::all_of(cluster.nodes, is_local)) return;
  for (const ClusterReport::Node& node : cluster.nodes) {
    if (node.state != "down" || !is_local(node)) continue;
    cluster.alarms.push_back(fmt::format(
        "{}: its address is loopback, so no other machine can connect: mend its `listen`",
        node.member.name()));
  }
}

void sum_up(ClusterReport& cluster) {
  std::set<std::string> racks;
  std::set<std::string> racks_up;
  uint64_t crowded_sessions = 0;
  for (const auto& [member, state, report] : cluster.nodes) {
    racks.insert(member.rack());
    if (state == "up") {
      ++cluster.nodes_up;
      racks_up.insert(member.rack());
    }
    add(cluster.memory, report.memory());
    crowded_sessions += report.repair().crowded_sessions();
  }
  cluster.alarms = alarms_of(cluster.nodes);
  add_alarms_about_loopback(cluster);
  cluster.racks = static_cast<int>(racks.size());
  cluster.racks_up = static_cast<int>(racks_up.size());
  const Zones zones = zones_of(cluster);
  cluster.room = room_of(cluster, zones);
  cluster.racks_up_by_zone.assign(zones.count, 0);
  for (const std::string& rack : racks_up) ++cluster.racks_up_by_zone[zones.by_rack.at(rack)];
  cluster.flapping_racks = flapping_racks_of(cluster);

  if (const int needed = fewest_racks(cluster.settings); cluster.racks_up < needed) {
    cluster.alarms.push_back(
        fmt::format("new data needs {} racks, and {} are up", needed, cluster.racks_up));
  } else if (!code_for_zones(cluster.settings, cluster.racks_up_by_zone)) {
    cluster.alarms.push_back(
        fmt::format("new data needs {} racks, and those that are up lie in too few zones: {}",
                    needed, kHowZonesCount));
  }
  if (crowded_sessions > 0) {
    cluster.alarms.push_back(
        fmt::format("{} sessions have more in one zone than they can lose: if this lasts, give the "
                    "smaller zones more racks or memory, or write those sessions anew",
                    crowded_sessions));
  }
  for (const repair::ObjectionWords& words : repair::words_of_objections()) {
    if (!words.is_alarm) continue;
    for (const std::string_view name : repair::nodes_objected_to(words.kind, cluster.safety))
      cluster.alarms.push_back(fmt::format("{}: {}", name, words.advice));
  }
  // A node that etcd refuses has said so in its own alarm.
  const auto is_refused = [](const ClusterReport::Node& node) {
    return node.report.etcd_refuses_writes() && !node.report.etcd_out_of_reach();
  };
  if (!cluster.catalog_answers && std::ranges::none_of(cluster.nodes, is_refused)) {
    cluster.alarms.emplace_back(
        "etcd has no quorum, or is out of the nodes' reach: sessions cannot be created or deleted");
  }
}

class ReportCollector : public Operation {
 public:
  ReportCollector(Runtime runtime, Transport& transport, const wire::Members& members,
                  std::function<void(ClusterReport)> done)
      : runtime_(runtime),
        transport_(transport),
        cluster_{.cluster_id = members.cluster(), .settings = settings_for_extents(members)},
        done_(std::move(done)) {
    for (const auto& entry : members.entries()) cluster_.nodes.push_back({entry.member(), "down"});
    // The survey waits for scans but counts no lost blocks, so the reports must not be older.
    survey_ = repair::survey_safety(runtime, transport, members, "", [this](wire::Safety safety) {
      cluster_.safety = std::move(safety);
      ask_more_nodes();
    });
  }

 private:
  void ask_more_nodes() {
    wire::Request request;
    request.mutable_node_status();
    const size_t end = std::min(cluster_.nodes.size(), calls_.size() + kReportBatch);
    while (calls_.size() < end) {
      ClusterReport::Node& node = cluster_.nodes[calls_.size()];
      request.set_to_node(node.member.node());
      calls_.push_back(transport_.call(node.member.address(), request, {},
                                       [this, &node](auto& reply) { on_report(node, reply); }));
    }
    timer_ = end < cluster_.nodes.size()
                 ? runtime_.clock.after(kReportBatchPause, [this] { ask_more_nodes(); })
                 : runtime_.clock.after(kReportTimeout, [this] { ask_about_the_catalog(); });
  }

  void on_report(ClusterReport::Node& node, const wire::Reply& reply) {
    const wire::NodeReport& report = reply.report();
    if (report.member().node() == node.member.node()) {
      node = {report.member(), report.serving() ? "up" : "starting", report};
      if (report.disk_is_stalled()) node.state = "stalled";
    }
    if (++answers_ == cluster_.nodes.size()) await_the_sweep(kReportWaitsForSweepRounds);
  }

  // After a change of members, a sweep of few sessions ends in a moment.
  void await_the_sweep(int rounds_left) {
    calls_.clear();
    const auto sweeper = std::ranges::find_if(cluster_.nodes, [](const ClusterReport::Node& node) {
      return node.report.repair().has_covers_orphans();
    });
    if (rounds_left == 0 || sweeper == cluster_.nodes.end() || is_certain(cluster_) ||
        !repair::is_certain(cluster_.safety)) {
      return ask_about_the_catalog();
    }
    const auto on_reply = [=, this](const wire::Reply& reply) {
      if (reply.report().member().node() == sweeper->member.node())
        sweeper->report = reply.report();
      await_the_sweep(rounds_left - 1);
    };
    timer_ = runtime_.clock.after(kReportWaitsForSweepPause, [=, this] {
      wire::Request request;
      request.mutable_node_status();
      request.set_to_node(sweeper->member.node());
      calls_.push_back(transport_.call(sweeper->member.address(), request, {}, on_reply));
      timer_ = runtime_.clock.after(kReportTimeout, [this] { ask_about_the_catalog(); });
    });
  }

  void ask_about_the_catalog() {
    calls_.clear();
    answers_ = 0;
    std::vector<Address> asked;
    for (const auto& node : cluster_.nodes) {
      if (node.report.serving()) asked.push_back(node.member.address());
    }
    std::ranges::shuffle(asked, runtime_.random.engine());
    asked.resize(std::min(asked.size(), kNodesAskedAboutTheCatalog));
    wire::Request request;
    // A linearizable read that is almost always empty.
    request.mutable_list_sessions()->set_prefix("\xff");
    request.set_to_cluster(cluster_.cluster_id);
    for (const Address& address : asked) {
      calls_.push_back(transport_.call(address, request, {}, [this](const wire::Reply& reply) {
        cluster_.catalog_answers = reply.status() == wire::Reply::OK;
        if (cluster_.catalog_answers || ++answers_ == calls_.size()) end();
      }));
    }
    timer_ = runtime_.clock.after(asked.empty() ? 0s : kReportTimeout, [this] { end(); });
  }

  void end() {
    calls_.clear();
    timer_ = nullptr;
    sum_up(cluster_);
    finish(done_, std::move(cluster_));
  }

  Runtime runtime_;
  Transport& transport_;
  ClusterReport cluster_;
  std::function<void(ClusterReport)> done_;
  std::vector<Pending> calls_;
  size_t answers_ = 0;
  Pending timer_;
  Pending survey_;
};

}  // namespace

Pending collect_report(Runtime runtime, Transport& transport, const wire::Members& members,
                       std::function<void(ClusterReport)> done) {
  return std::make_unique<ReportCollector>(runtime, transport, members, std::move(done));
}

uint64_t used_bytes(const wire::MemoryUse& memory) {
  return memory.fragment_bytes() + memory.header_bytes();
}

bool is_certain(const ClusterReport& cluster) {
  const auto covers = [](const auto& node) { return node.report.repair().covers_orphans(); };
  return repair::is_certain(cluster.safety) && std::ranges::any_of(cluster.nodes, covers);
}

int nodes_with_disks(const ClusterReport& cluster) {
  const auto has_disk = [](const ClusterReport::Node& node) { return node.member.has_disk(); };
  return static_cast<int>(std::ranges::count_if(cluster.nodes, has_disk));
}

// A node moves its arena to its disk before it serves. But one that came back empty has no votes
// there until its sessions have been repaired. An alarm may be about a disk that is gone.
bool outlives_a_power_cut(const ClusterReport& cluster) {
  return nodes_with_disks(cluster) == std::ssize(cluster.nodes) &&
         repair::is_whole(cluster.safety) && cluster.alarms.empty();
}

}  // namespace shardkeep
