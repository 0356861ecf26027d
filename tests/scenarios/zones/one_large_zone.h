// A cluster with zones of unequal size, for the tests that lose the largest.
#pragma once

#include "io/monitor/cluster_report.h"
#include "tests/core/repair/rig.h"

namespace shardkeep::sim {

// Each rack has one node, and the last zone is the large one.
class OneLargeZone : public RepairTest {
 protected:
  void start_with(const std::vector<int>& sizes, bool has_labels = true, Limits limits = {}) {
    start({.racks = 0, .limits = limits});
    for (size_t zone = 0; zone < sizes.size(); ++zone) {
      large_zone_ = has_labels ? fmt::format("zone-{}", zone) : "";
      for (int i = 0; i < sizes[zone]; ++i)
        cluster().add_node(fmt::format("rack-{}-{}", zone, i), large_zone_);
    }
    run_for(30s);
  }
  void label(const std::vector<int>& sizes, int next = 0) {
    for (size_t zone = 0; zone < sizes.size(); ++zone) {
      large_zone_ = fmt::format("zone-{}", zone);
      for (int i = 0; i < sizes[zone]; ++i, ++next) {
        node(next).crash();
        node(next).flags().zone = large_zone_;
        node(next).start();
        run_for(5s);
      }
    }
    run_for(1min);
  }
  Node& node(int index) { return cluster().nodes()[index]; }
  void leave_sessions() {
    for (int i = 0; i < 12; ++i) leave(fmt::format("s{}", written_.size()), 1, 2);
  }
  std::string why_no_session() {
    const auto created = ScriptedSession::create(cluster().client("creator"), "new");
    return created.ok() ? "" : created.wait().error().message;
  }

  std::vector<std::string> alarms() {
    wire::Request request;
    request.mutable_list_members();
    const wire::Members members = ask(cluster().nodes().back(), request).members();
    Process& process = cluster().client("operator").process();
    std::optional<ClusterReport> seen;
    const Pending collecting = collect_report(process.runtime(), process.transport(), members,
                                              [&](ClusterReport all) { seen = std::move(all); });
    cluster().world().run_until([&] { return seen.has_value(); });
    return seen->alarms;
  }

  void expect_no_loss_with_the_large_zone() {
    for (Node& node : cluster().nodes()) {
      if (node.zone() == large_zone_) node.power_off();
    }
    for (const auto& [session, texts] : written_) expect_intact(session);
  }

  std::string large_zone_;
};

}  // namespace shardkeep::sim
