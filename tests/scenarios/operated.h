// A cluster under repair, and the commands with which an operator watches it.
#pragma once

#include "core/repair/steward/safety.h"
#include "io/monitor/repair_totals.h"
#include "tests/core/repair/rig.h"
#include "wire/extent.h"

namespace shardkeep::sim {

using wire::Request;

inline Shape three_racks(int nodes_per_rack = 1) {
  Shape shape{.racks = 3, .nodes_per_rack = nodes_per_rack};
  shape.server.founding.set_tolerance(1);
  return shape;
}

class Operated : public RepairTest {
 protected:
  // What `shardkeep status` collects.
  ClusterReport report() {
    Request request;
    request.mutable_list_members();
    const wire::Members members = ask(seed(), request).members();
    Process& process = cluster().client("operator").process();
    std::optional<ClusterReport> seen;
    const Pending collecting = collect_report(process.runtime(), process.transport(), members,
                                              [&](ClusterReport all) { seen = std::move(all); });
    cluster().world().run_until([&] { return seen.has_value(); });
    return *seen;
  }
  bool may_stop(const Node& node) {
    Request request;
    request.mutable_ok_to_stop()->set_name(node.name());
    const wire::Reply reply = ask(seed(), request);
    return reply.has_safety() && repair::is_safe(reply.safety());
  }
  Node& seed() {
    return *std::ranges::find_if(cluster().nodes(),
                                 [](Node& n) { return n.is_answering() && n.server().ready(); });
  }
  void drain(const Node& node) {
    ASSERT_EQ(steer([&](wire::Steer& s) { s.set_drain(node.name()); }).status(), wire::Reply::OK);
  }
  bool is_called_empty(const Node& node) {
    return RepairTotals(report()).drains.at(node.name()).is_empty();
  }
  std::vector<Node*> holders_but(const Node& node) {
    std::vector<Node*> nodes = holders("s");
    std::erase(nodes, &node);
    return nodes;
  }
  GatePtr sever(const std::vector<Host*>& a, const std::vector<Host*>& b) {
    return cluster().network().hold((from(a) & to(b)) | (from(b) & to(a)));
  }
};

}  // namespace shardkeep::sim
