#include "sim/campaign/operator.h"

#include "sim/world/random.h"

namespace shardkeep::sim {

Operator::Operator(Cluster& cluster, FaultLedger& ledger) : cluster_(cluster), ledger_(ledger) {}

void Operator::drain(const std::string& name) {
  wanted_.insert(name);
  check_and_steer();
}

// It never stops checking, because a change that timed out may still be applied later.
void Operator::check_and_steer() {
  timer_ = cluster_.world().scheduler().after(500ms, [this] { check_and_steer(); });
  const wire::ClusterSettings settings = cluster_.settings();
  const std::set<std::string> drained(settings.repair().drained().begin(),
                                      settings.repair().drained().end());
  disruption_ = drained.empty() && wanted_.empty() ? nullptr : ledger_.disrupt();

  wire::Request request;
  for (const std::string& name : wanted_) {
    if (!drained.contains(name)) request.mutable_steer()->set_drain(name);
  }
  for (const std::string& name : drained) {
    if (!wanted_.contains(name)) request.mutable_steer()->set_undrain(name);
  }
  if (!request.has_steer()) return;
  Node& node = one_of(cluster_.world().random(), cluster_.nodes());
  if (node.is_answering())
    node.server().handle(request, {}, [](const wire::Reply&, const Bytes&) {});
}

}  // namespace shardkeep::sim
