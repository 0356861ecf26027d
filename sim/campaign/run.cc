#include "sim/campaign/run.h"

#include "sim/campaign/convergence_check.h"
#include "sim/campaign/nemesis.h"
#include "sim/campaign/redundancy.h"

namespace shardkeep::sim {
namespace {

void furnish(Cluster& cluster, const Mix& mix) {
  for (int i = 0; i < mix.clients; ++i) cluster.client(fmt::format("client-{}", i));
  cluster.network().weather() = mix.weather;
  for (Host& host : cluster.network().hosts()) {
    host.out.set_rate(mix.link_bytes_per_s);
    host.in.set_rate(mix.link_bytes_per_s);
  }
}

void trace_manifests(Cluster& cluster) {
  cluster.tap_manifests([&cluster](const wire::Manifest& manifest) {
    cluster.world().trace().say("MANIFEST {}", manifest.ShortDebugString());
  });
}

}  // namespace

RunResult run_seed(uint64_t seed, std::ostream* trace) {
  const Mix mix = draw_mix(seed);
  Cluster cluster(mix.shape, seed);
  World& world = cluster.world();
  if (trace != nullptr) {
    world.trace().write_to(trace);
    world.trace().say("seed {}: {}", seed, describe(mix));
    trace_manifests(cluster);
  }
  furnish(cluster, mix);

  Court court(cluster);
  cluster.tap_manifests([&](const wire::Manifest& manifest) {
    if (shares_a_rack(cluster, manifest))
      court.verdict.violation("two slots of an extent are in one rack");
  });
  Workload workload(court, mix);
  Nemesis nemesis(cluster, mix, court.damage);
  Mortals mortals(court, mix);
  Audit audit(court, mix, workload);
  for (int round = 0; round < mix.rounds && !court.verdict.failed(); ++round) {
    nemesis.start();
    workload.start();
    mortals.start();
    audit.run_until([] { return false; }, mix.round_length);
    workload.stop();
    mortals.stop();
    world.trace().say("ALL FAULTS HEAL");
    nemesis.stop();
    audit.after_round();
  }
  audit.at_end(mortals);

  RunResult result{court.verdict.violation()};
  for (const auto& [name, count] : world.counters().values())
    result.counters[std::string(name)] = count;
  result.counters["sim.events"] = world.scheduler().events_run();
  result.counters["sim.seconds"] = world.now() / 1s;
  return result;
}

}  // namespace shardkeep::sim
