#include "sim/campaign/run.h"

#include <fmt/ranges.h>

#include "sim/campaign/convergence_check.h"
#include "sim/campaign/drafts.h"
#include "sim/campaign/features.h"
#include "sim/campaign/maintenance.h"
#include "sim/campaign/nemesis.h"
#include "sim/campaign/redundancy.h"
#include "sim/campaign/rollback.h"
#include "sim/campaign/survivor.h"

namespace shardkeep::sim {
namespace {

constexpr uint64_t kSeedsPerSecondRun = 16;  // Of each kind.

void furnish(Cluster& cluster, const SeedConfig& config) {
  for (int i = 0; i < config.clients; ++i) cluster.client(fmt::format("client-{}", i));
  cluster.network().conditions() = config.conditions;
  for (Host& host : cluster.network().hosts()) {
    host.out.set_rate(config.link_bytes_per_s);
    host.in.set_rate(config.link_bytes_per_s);
  }
}

void trace_manifests(Cluster& cluster) {
  cluster.tap_manifests([&cluster](const wire::Manifest& manifest) {
    cluster.world().trace().say("MANIFEST {}", manifest.ShortDebugString());
  });
}

RunResult run_second(uint64_t seed, std::ostream* trace) {
  switch (seed % kSeedsPerSecondRun) {
    case 0:
      return run_survivor(seed, trace);
    case 1:
      return run_drafts(seed, trace);
    case 2:
      return run_config(seed, with_long_outages(draw_config(seed)), trace);
    case 3:
      return run_config(seed, with_a_crowd(draw_config(seed)), trace);
    default:
      return {};
  }
}

}  // namespace

RunResult run_config(uint64_t seed, const SeedConfig& config, std::ostream* trace) {
  Cluster cluster(config.shape, seed);
  World& world = cluster.world();
  world.defer_jobs();
  if (trace != nullptr) {
    world.trace().write_to(trace);
    world.trace().say("seed {} with {}: {}", seed, fmt::join(features_of(config), ", "),
                      describe(config));
    trace_manifests(cluster);
  }
  furnish(cluster, config);
  cluster.network().tap([&world](const Packet& packet) {
    if (packet.request != nullptr && packet.request->further_hints_size() > 0)
      world.counters().add("sim.batches_of_hints");
  });

  OracleContext ctx(cluster);
  ctx.evictions.allow_skew(config.max_skew_ppm);
  cluster.tap_manifests([&](const wire::Manifest& manifest) {
    if (shares_a_rack(cluster, manifest))
      ctx.verdict.violation("two slots of an extent are in one rack");
  });
  Workload workload(ctx, config);
  Operator op(cluster);
  Nemesis nemesis(cluster, config, ctx.ledger, op);
  Mortals mortals(ctx, config);
  ConvergenceCheck convergence(ctx, config, workload);
  for (int round = 0; round < config.rounds && !ctx.verdict.failed(); ++round) {
    nemesis.start();
    workload.start();
    mortals.start();
    convergence.run_until([] { return false; }, config.round_length);
    workload.stop();
    mortals.stop();
    world.trace().say("ALL FAULTS HEAL");
    nemesis.stop();
    convergence.after_round();
  }
  roll_etcd_back(ctx, config, workload, convergence);
  Maintenance(ctx, config, op, workload, mortals, convergence).run();
  convergence.at_end(mortals);

  RunResult result{ctx.verdict.violation()};
  for (const auto& [name, count] : world.counters().values())
    result.counters[std::string(name)] = count;
  for (const std::string& feature : features_of(config)) result.counters["with." + feature] = 1;
  result.counters["sim.events"] = world.scheduler().events_run();
  result.counters["sim.seconds"] = world.now() / 1s;
  return result;
}

RunResult run_seed(uint64_t seed, std::ostream* trace) {
  const SeedConfig config = draw_config(seed);
  RunResult all = run_config(seed, config, trace);
  const auto add = [&all](const RunResult& part) {
    all.violation = part.violation;
    for (const auto& [name, count] : part.counters) all.counters[name] += count;
  };
  if (all.violation.empty()) add(run_second(seed, trace));
  std::optional<SeedConfig> mixed = draw_mixture(seed, config);
  // Duels on disks meet the known issue H1320, so only `--with` runs them.
  if (mixed) mixed->rivals_take_turns = mixed->shape.disk_bytes > 0;
  if (all.violation.empty() && mixed) add(run_config(seed, *mixed, trace));
  return all;
}

}  // namespace shardkeep::sim
