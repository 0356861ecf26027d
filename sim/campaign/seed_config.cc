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

void draw_surroundings(Random& random, Mix& mix) {
  mix.weather.delay = spread(random, 50us, 5ms);
  mix.etcd.commit_time = spread(random, 1ms, 30ms);
  mix.etcd.lag_chance = one_of(random, {0.0, 0.1, 0.6});
  mix.etcd.late_chance = one_of(random, {0.0, 0.0, 0.1});
  mix.etcd.error_chance = one_of(random, {0.0, 0.0, 0.05});
  mix.link_bytes_per_s = one_of<uint64_t>(random, {0, 0, 0, 0, 0, 4 * kMiB});
  mix.max_skew_ppm = one_of(random, {0, 1000, 200'000});
}

void draw_faults(Random& random, Mix& mix) {
  const double density = one_of(random, {0.15, 0.3, 0.6});
  for (int fault = 0; fault <= static_cast<int>(Fault::kClientPause); ++fault) {
    mix.faults.insert(mix.faults.end(), chance(random, density) ? one_of(random, {1, 1, 3}) : 0,
                      static_cast<Fault>(fault));
  }
  mix.rounds = one_of(random, {1, 1, 2});
  mix.round_length = spread(random, 2s, 40s);
  mix.fault_gap = mix.round_length / between(random, 2, 25);
  mix.longest_fault = one_of<Duration>(random, {500ms, 5s, 15s, 30s});
  mix.ambush_chance = one_of(random, {0.0, 0.02, 0.1});
  const size_t tolerance = mix.shape.server.founding.tolerance();
  const bool beyond_tolerance = chance(random, 0.15);
  mix.racks_to_restart = beyond_tolerance ? mix.shape.racks : tolerance;
  mix.racks_to_destroy =
      beyond_tolerance ? tolerance + one_of(random, {1, 2, 10, 20}) : tolerance - random.below(2);
}

void draw_workload(Random& random, Mix& mix) {
  const auto add = [&](Deed deed, std::initializer_list<int> weights) {
    mix.deeds.insert(mix.deeds.end(), one_of(random, weights), deed);
  };
  add(Deed::kAppend, {6, 20});
  add(Deed::kOverwrite, {0, 6, 30});
  add(Deed::kTruncate, {0, 1, 4});
  add(Deed::kDemote, {0, 3});
  add(Deed::kRead, {4, 20});
  add(Deed::kStream, {0, 2});
  add(Deed::kRefresh, {0, 1});
  add(Deed::kResume, {0, 1, 1, 6});
  add(Deed::kOpen, {0, 2});
  add(Deed::kClose, {0, 1});
  add(Deed::kRemove, {0, 0, 1});
  add(Deed::kTurn, {0, 0, 2, 60});
  mix.clients = between(random, 1, 4);
  mix.sessions = one_of(random, {1, 1, 2, 3});
  mix.deeds_per_round = between(random, 40, 200);
  mix.max_blocks = one_of(random, {2, 6, 24});
  mix.impatience = one_of(random, {0.0, 0.0, 0.2});
}

void draw_sizes(Random& random, Mix& mix) {
  mix.max_block_bytes = one_of(random, {100, 3000, 3000});
  if (chance(random, 0.15)) {  // Nodes fill up.
    mix.max_block_bytes = 20'000;
    mix.shape.arena_bytes = 64 * kKiB;
  } else if (chance(random, 0.05)) {  // Fragments are read in several pieces.
    mix.max_block_bytes = 200'000;
    mix.max_blocks = 2;
    mix.shape.arena_bytes = 2 * kMiB;
  }
}

void draw_pipelines(Random& random, Mix& mix) {
  if (!chance(random, 0.25)) return;
  mix.deeds.insert(mix.deeds.end(), one_of(random, {2, 10}), Deed::kPipeline);
  if (chance(random, 0.3)) mix.shape.limits.queued_writes = 3;
}

// Few seeds allow every rack to be destroyed, so half of them get what that is to test.
void draw_lifetimes(Random& random, Mix& mix) {
  mix.longest_ttl = one_of<Duration>(random, {0s, 0s, 5s, 5min});
  if (std::cmp_less(mix.racks_to_destroy, mix.shape.racks) || chance(random, 0.5)) return;
  mix.faults.push_back(Fault::kBlackout);
  mix.longest_ttl = 5min;
}

// A call that waits for a full etcd shows only if etcd stays full beyond its deadline, and no other
// fault excuses it. Chance alone hardly ever arranges that.
void draw_long_full_etcd(Random& random, Mix& mix) {
  if (!chance(random, 0.03)) return;
  mix.faults = {Fault::kEtcdFull, Fault::kEtcdFull, Fault::kClientCrash,
                one_of(random, {Fault::kCrashToEmpty, Fault::kPause, Fault::kEtcdFull})};
  mix.round_length = mix.longest_fault = 30s;
  mix.fault_gap = 10s;
  mix.ambush_chance = 0.1;
}

// The limits of an extent are small in most seeds already.
void draw_extremes(Random& random, Mix& mix) {
  Shape& shape = mix.shape;
  mix.longest_names = chance(random, 0.1);
  mix.largest_blocks = mix.link_bytes_per_s == 0 && chance(random, 0.03);
  if (chance(random, 0.05)) {  // Some nodes have room, but not for a whole fragment.
    mix.max_block_bytes = 200'000;
    mix.max_blocks = 2;
    shape.arena_bytes = 2 * kMiB;
    shape.server.founding.set_max_k(between(random, 1, 2));
    shape.small_nodes = between(random, 1, shape.racks * shape.nodes_per_rack / 2 + 1);
  }
  if (chance(random, 0.1)) shape.limits.session_blocks = mix.max_blocks;
}

}  // namespace

Mix draw_mix(uint64_t seed) {
  Random random(~seed);
  Mix mix;
  draw_cluster(random, mix.shape);
  draw_limits(random, mix.shape.limits);
  draw_surroundings(random, mix);
  draw_faults(random, mix);
  draw_workload(random, mix);
  draw_sizes(random, mix);
  draw_lifetimes(random, mix);
  draw_pipelines(random, mix);
  // With few records to a batch, a steward takes a session in many.
  mix.shape.server.repair_batch_records = one_of(random, {1, 10, 16'384});
  mix.reboots_in_turn = chance(random, 0.15);
  draw_long_full_etcd(random, mix);
  draw_extremes(random, mix);
  return mix;
}

std::string describe(const Mix& mix) {
  const Shape& shape = mix.shape;
  return fmt::format(
      "{} racks of {} with {} KiB each, {}, {} etcd members; {} clients, {} sessions, extents of "
      "{} "
      "records; {} rounds of {}, in which {} racks may lose votes and {} lose memory",
      shape.racks, shape.nodes_per_rack, shape.arena_bytes / kKiB,
      shape.server.founding.ShortDebugString(), shape.etcd_members, mix.clients, mix.sessions,
      shape.limits.extent_records, mix.rounds,
      std::chrono::duration_cast<std::chrono::seconds>(mix.round_length), mix.racks_to_restart,
      mix.racks_to_destroy);
}

}  // namespace shardkeep::sim
