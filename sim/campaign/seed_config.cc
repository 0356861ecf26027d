#include "sim/campaign/seed_config.h"

#include <fmt/chrono.h>

#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

// Narrow codes are drawn most: they are cheap, and their majorities are the easiest to split.
void draw_cluster(Random& random, Shape& shape) {
  const int tolerance = one_of(random, {1, 1, 2, 2, 3, 3});
  const int k = tolerance == 3 ? one_of(random, {3, 3, 4, 8}) : between(random, 1, 3);
  shape.server.founding.set_tolerance(tolerance);
  shape.server.founding.set_max_k(chance(random, 0.8) ? k : 8);
  // From tolerance + 2 on, extents have an extra slot until some rack fails.
  shape.racks = k + 2 * tolerance + one_of(random, {0, 1, 2, 3, tolerance + 2, tolerance + 3});
  shape.nodes_per_rack = shape.racks < 8 && chance(random, 0.3) ? 2 : 1;
  shape.zones = chance(random, 0.15) ? between(random, 2, shape.racks) : 0;
  shape.etcd_members = one_of(random, {1, 3, 3, 5});
}

void draw_limits(Random& random, Limits& limits) {
  limits.extent_records = one_of(random, {3, 8, 20, 4096});
  limits.extent_bytes = one_of(random, {8 * kKiB, 64 * kKiB, kMiB});
  if (chance(random, 0.1)) limits.manifest_bytes = 2 * kKiB;
  limits.pipeline_records = one_of(random, {1, 3, 64});
  limits.client_pipeline_bytes = one_of(random, {4 * kKiB, kMiB});
  limits.read_ahead_blocks = one_of(random, {1, 4, 1024});
  limits.sparse_extents = one_of(random, {1, 2, 8});
  limits.dead_record_slack = one_of(random, {2, 16, 1024});
}

void draw_surroundings(Random& random, SeedConfig& config) {
  config.conditions.delay = spread(random, 50us, 5ms);
  config.etcd.commit_time = spread(random, 1ms, 30ms);
  config.etcd.lag_chance = one_of(random, {0.0, 0.1, 0.6});
  config.etcd.late_chance = one_of(random, {0.0, 0.0, 0.1});
  config.etcd.error_chance = one_of(random, {0.0, 0.0, 0.05});
  config.link_bytes_per_s = one_of<uint64_t>(random, {0, 0, 0, 0, 0, 4 * kMiB});
  config.max_skew_ppm = one_of(random, {0, 1000, 200'000});
}

void draw_faults(Random& random, SeedConfig& config) {
  const double density = one_of(random, {0.15, 0.3, 0.6});
  for (int fault = 0; fault <= static_cast<int>(Fault::kClientPause); ++fault) {
    config.faults.insert(config.faults.end(),
                         chance(random, density) ? one_of(random, {1, 1, 3}) : 0,
                         static_cast<Fault>(fault));
  }
  config.rounds = one_of(random, {1, 1, 2});
  config.round_length = spread(random, 2s, 40s);
  config.fault_gap = config.round_length / between(random, 2, 25);
  config.longest_fault = one_of<Duration>(random, {500ms, 5s, 15s, 30s});
  config.targeted_fault_chance = one_of(random, {0.0, 0.02, 0.1});
  const size_t tolerance = config.shape.server.founding.tolerance();
  const bool beyond_tolerance = chance(random, 0.15);
  config.racks_to_restart = beyond_tolerance ? config.shape.racks : tolerance;
  config.racks_to_destroy =
      beyond_tolerance ? tolerance + one_of(random, {1, 2, 10, 20}) : tolerance - random.below(2);
}

void draw_workload(Random& random, SeedConfig& config) {
  const auto add = [&](Action action, std::initializer_list<int> weights) {
    config.actions.insert(config.actions.end(), one_of(random, weights), action);
  };
  add(Action::kAppend, {6, 20});
  add(Action::kOverwrite, {0, 6, 30});
  add(Action::kTruncate, {0, 1, 4});
  add(Action::kDemote, {0, 3});
  add(Action::kRead, {4, 20});
  add(Action::kStream, {0, 2});
  add(Action::kRestore, {0, 3});
  add(Action::kRefresh, {0, 1});
  add(Action::kResume, {0, 1, 1, 6});
  add(Action::kOpen, {0, 2});
  add(Action::kClose, {0, 1});
  add(Action::kRemove, {0, 0, 1});
  add(Action::kTurn, {0, 0, 2, 60});
  config.clients = between(random, 1, 4);
  config.sessions = one_of(random, {1, 1, 2, 3});
  config.actions_per_round = between(random, 40, 200);
  config.max_blocks = one_of(random, {2, 6, 24});
  config.short_deadline_share = one_of(random, {0.0, 0.0, 0.2});
}

void draw_sizes(Random& random, SeedConfig& config) {
  config.max_block_bytes = one_of(random, {100, 3000, 3000});
  if (chance(random, 0.15)) {  // Nodes fill up.
    config.max_block_bytes = 20'000;
    config.shape.arena_bytes = 64 * kKiB;
  } else if (chance(random, 0.05)) {  // Fragments are read in several pieces.
    config.max_block_bytes = 200'000;
    config.max_blocks = 2;
    config.shape.arena_bytes = 2 * kMiB;
  }
}

void draw_pipelines(Random& random, SeedConfig& config) {
  if (!chance(random, 0.25)) return;
  config.actions.insert(config.actions.end(), one_of(random, {2, 10}), Action::kPipeline);
  if (chance(random, 0.3)) config.shape.limits.queued_writes = 3;
}

// A commit may be many times as large as the pipeline.
void draw_commits(Random& random, SeedConfig& config) {
  if (!chance(random, 0.3)) return;
  config.actions.insert(config.actions.end(), one_of(random, {3, 15, 40}), Action::kCommit);
  if (chance(random, 0.3)) config.shape.limits.pipeline_bytes = 2 * config.max_block_bytes;
}

void draw_claims(Random& random, SeedConfig& config) {
  if (!chance(random, 0.3)) return;
  config.actions.insert(config.actions.end(), one_of(random, {3, 10}), Action::kClaim);
  config.actions.insert(config.actions.end(), one_of(random, {0, 2}), Action::kRelease);
  config.actions.insert(config.actions.end(), one_of(random, {1, 5}), Action::kFindByOwner);
}

void draw_following(Random& random, SeedConfig& config) {
  if (!chance(random, 0.3)) return;
  config.actions.insert(config.actions.end(), one_of(random, {2, 8}), Action::kFollow);
  config.has_read_only_followers = chance(random, 0.5);
}

// Few seeds allow every rack to be destroyed, so half of those get the blackout and the expiry that
// this is meant to test.
void draw_lifetimes(Random& random, SeedConfig& config) {
  config.longest_ttl = one_of<Duration>(random, {0s, 0s, 5s, 5min});
  if (std::cmp_less(config.racks_to_destroy, config.shape.racks) || chance(random, 0.5)) return;
  config.faults.push_back(Fault::kBlackout);
  config.longest_ttl = 5min;
}

// A call that waits for a full etcd shows only if etcd stays full beyond its deadline, and no other
// fault excuses it. Chance alone hardly ever arranges that.
void draw_long_full_etcd(Random& random, SeedConfig& config) {
  if (!chance(random, 0.03)) return;
  config.faults = {Fault::kEtcdFull, Fault::kEtcdFull, Fault::kClientCrash,
                   one_of(random, {Fault::kCrashToEmpty, Fault::kPause, Fault::kEtcdFull})};
  config.round_length = config.longest_fault = 30s;
  config.fault_gap = 10s;
  config.targeted_fault_chance = 0.1;
}

// The limits of an extent are small in most seeds already.
void draw_extremes(Random& random, SeedConfig& config) {
  Shape& shape = config.shape;
  config.longest_names = chance(random, 0.1);
  config.largest_blocks = config.link_bytes_per_s == 0 && chance(random, 0.03);
  if (chance(random, 0.05)) {  // Some nodes have room, but not for a whole fragment.
    config.max_block_bytes = 200'000;
    config.max_blocks = 2;
    shape.arena_bytes = 2 * kMiB;
    shape.server.founding.set_max_k(between(random, 1, 2));
    shape.small_nodes = between(random, 1, shape.racks * shape.nodes_per_rack / 2 + 1);
  }
  if (chance(random, 0.1)) shape.limits.session_blocks = config.max_blocks;
}

// Sessions are evicted only if they fill most nodes, and if some are idle while others are in use.
void draw_eviction(Random& random, SeedConfig& config) {
  if (!chance(random, 0.1)) return;
  config.evictable_share = one_of(random, {0.7, 1.0});
  config.sessions = between(random, 2, 4);
  config.max_blocks = 24;
  config.max_block_bytes = 40'000;
  config.shape.arena_bytes = 64 * kKiB;
  const Duration min_idle = spread(random, 1ms, config.round_length / 4);
  config.shape.server.founding.mutable_repair()->set_min_idle_ms(min_idle / 1ms);
}

void draw_procedure(Random& random, SeedConfig& config) {
  config.maintains_under_load = chance(random, 0.5);
  config.asks_ok_to_stop = chance(random, 0.5);
  if (config.procedure || !chance(random, 0.3)) return;
  config.procedure = static_cast<Procedure>(between(random, static_cast<int>(Procedure::kReplace),
                                                    static_cast<int>(Procedure::kMisconfigure)));
  if (config.procedure != Procedure::kResize || config.evictable_share > 0) return;
  // The sessions fit easily at first, and not at all in the smallest arenas.
  config.shape.arena_bytes = 4 * kMiB;
  config.shape.small_nodes = 0;
  config.max_blocks = 24;
  config.max_block_bytes = 40'000;
}

}  // namespace

const char* name_of(Procedure procedure) {
  constexpr std::array kNames{"operator.reboots",
                              "operator.replacements",
                              "operator.drains",
                              "operator.changes_of_arena",
                              "operator.resizes",
                              "operator.renames",
                              "operator.moves",
                              "operator.changes_of_address",
                              "operator.misconfigurations"};
  return kNames.at(static_cast<size_t>(procedure));
}

SeedConfig draw_config(uint64_t seed) {
  Random random(~seed);
  SeedConfig config;
  draw_cluster(random, config.shape);
  draw_limits(random, config.shape.limits);
  if (seed % 2 == 0) config.shape.limits.records_listed_at_once = 0;
  draw_surroundings(random, config);
  draw_faults(random, config);
  draw_workload(random, config);
  draw_sizes(random, config);
  draw_lifetimes(random, config);
  draw_pipelines(random, config);
  // With few records to a batch, a steward takes a session in many.
  config.shape.server.repair_batch_records = one_of(random, {1, 10, 16'384});
  if (seed % 3 == 0) config.shape.server.least_manifest_sweep_period = 14min;
  if (chance(random, 0.15)) config.procedure = Procedure::kReboot;
  draw_long_full_etcd(random, config);
  draw_extremes(random, config);
  config.shape.limits.headers_without_outline = one_of(random, {0, 0, 2, 8});
  draw_eviction(random, config);
  draw_procedure(random, config);
  draw_commits(random, config);
  draw_claims(random, config);
  draw_following(random, config);
  return config;
}

SeedConfig with_long_outages(SeedConfig config) {
  config.faults = {Fault::kEtcdOutage, Fault::kEtcdOutage,  Fault::kEtcdStaleCopy, Fault::kDrain,
                   Fault::kDrain,      Fault::kClientCrash, Fault::kPause};
  config.round_length = config.longest_fault = 30s;
  config.fault_gap = 6s;
  config.rounds = 1;
  config.etcd.late_chance = 0;
  config.procedure.reset();
  return config;
}

SeedConfig with_a_crowd(SeedConfig config) {
  config.etcd_is_busy = true;
  config.sessions = 24;
  config.clients = 1;
  config.actions = {Action::kAppend, Action::kAppend, Action::kRead, Action::kResume,
                    Action::kRemove};
  config.round_length = 4s;
  config.fault_gap = 1s;
  config.actions_per_round = 1200;
  config.rounds = 1;
  config.max_block_bytes = 100;
  config.largest_blocks = false;
  config.shape.arena_bytes = kMiB;
  config.procedure.reset();
  return config;
}

std::string describe(const SeedConfig& config) {
  const Shape& shape = config.shape;
  return fmt::format(
      "{} racks of {} with {} KiB each, {}, {} etcd members; {} clients, {} sessions, extents of "
      "{} "
      "records; {} rounds of {}, in which {} racks may lose votes and {} lose memory; {}",
      shape.racks, shape.nodes_per_rack, shape.arena_bytes / kKiB,
      shape.server.founding.ShortDebugString(), shape.etcd_members, config.clients, config.sessions,
      shape.limits.extent_records, config.rounds,
      std::chrono::duration_cast<std::chrono::seconds>(config.round_length),
      config.racks_to_restart, config.racks_to_destroy,
      config.procedure ? name_of(*config.procedure) : "no maintenance");
}

}  // namespace shardkeep::sim
