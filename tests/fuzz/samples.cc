#include "tests/fuzz/samples.h"

#include "tests/fuzz/small_cluster.h"

namespace shardkeep::fuzz {
namespace {

void repair_and_delete(sim::Cluster& cluster) {
  sim::Node& victim = *sim::holders_of(cluster, cluster.manifest(kSession)->extents(0)).front();
  victim.power_off();
  victim.power_on();
  cluster.world().run_for(1min);

  sim::Client& client = cluster.client("second");
  sim::ScriptedSession owner = *sim::ScriptedSession::resume(client, kSession);
  // Calls that are made together share messages.
  owner.append("a");
  check(owner.append("b").ok(), "the session takes writes");
  owner.read(0);
  check(owner.read(1).ok() && owner.truncate(0).ok(), "the session has survived");
  cluster.world().run_for(10s);
  check(sim::ScriptedSession::remove(client, kSession).ok(), "a session can be deleted");
}

}  // namespace

std::vector<std::vector<Sample>> sample_requests() {
  std::map<int, std::vector<Sample>> by_kind;
  {
    sim::Cluster cluster(small_shape());
    cluster.network().tap([&](const sim::Packet& packet) {
      if (packet.request == nullptr || packet.reply != nullptr) return;
      size_t node = 0;
      while (&cluster.nodes()[node].host() != packet.to) ++node;
      by_kind[packet.request->body_case()].push_back({node, *packet.request});
    });
    leave_a_session(cluster);
    repair_and_delete(cluster);
  }
  check(by_kind.contains(wire::Request::kRebuild), "the samples include a repair");
  check(by_kind.contains(wire::Request::kBatch), "the samples include a batch");

  std::vector<std::vector<Sample>> samples;
  const auto& kinds = *wire::Request::descriptor()->FindOneofByName("body");
  for (int i = 0; i < kinds.field_count(); ++i) {
    std::vector<Sample>& seen = samples.emplace_back(by_kind[kinds.field(i)->number()]);
    if (!seen.empty()) continue;
    wire::Request::GetReflection()->MutableMessage(&seen.emplace_back().request, kinds.field(i));
  }
  return samples;
}

}  // namespace shardkeep::fuzz
