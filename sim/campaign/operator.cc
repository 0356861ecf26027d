#include "sim/campaign/operator.h"

#include "core/repair/steward/safety.h"
#include "io/monitor/repair_totals.h"
#include "sim/world/random.h"
#include "wire/reply.h"

namespace shardkeep::sim {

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

bool Operator::forget(const std::string& node) {
  wire::Request request;
  request.mutable_steer()->set_forget(node);
  return ask_any_node(request).status() == wire::Reply::OK;
}

bool Operator::is_ok_to_stop(const std::string& name, bool holds_place) {
  wire::Request request;
  request.mutable_ok_to_stop()->set_name(name);
  request.mutable_ok_to_stop()->set_holds_place(holds_place);
  const wire::Reply reply = ask_any_node(request);
  return reply.has_safety() && repair::is_safe(reply.safety());
}

bool Operator::is_called_empty(const std::string& name) {
  wire::Request request;
  request.mutable_list_members();
  const wire::Reply listed = ask_any_node(request);
  if (listed.status() != wire::Reply::OK) return false;
  std::optional<ClusterReport> report;
  const Pending collecting =
      collect_report(process().runtime(), process().transport(), listed.members(),
                     [&](ClusterReport collected) { report = std::move(collected); });
  if (!cluster_.world().run_until([&] { return report.has_value(); })) return false;
  const RepairTotals totals(*report);
  const auto drain = totals.drains.find(name);
  return drain != totals.drains.end() && drain->second.is_empty();
}

wire::Reply Operator::ask_any_node(const wire::Request& request) {
  std::vector<Address> answering;
  for (const Node& node : cluster_.nodes()) {
    if (node.is_answering()) answering.push_back(node.host().address);
  }
  std::optional<wire::Reply> answer;
  const Pending call = process().call(one_of(cluster_.world().random(), answering), request, {},
                                      [&](const wire::Reply& reply) { answer = reply; });
  cluster_.world().run_until([&] { return answer.has_value(); }, 10s);
  return answer.value_or(reply_of(wire::Reply::UNREACHABLE));
}

// It starts on first use, so that the nemesis does not spend faults on its host.
Process& Operator::process() {
  if (process_ == nullptr) process_ = &cluster_.world().spawn("operator");
  return *process_;
}

}  // namespace shardkeep::sim
