#include "sim/campaign/features.h"

#include <algorithm>

#include "sim/world/random.h"

namespace shardkeep::sim {
namespace {

constexpr uint64_t kStreamOfMixtures = 0xd15c'd15c'd15c'd15c;
constexpr uint64_t kStreamOfWishes = 0x3154'3154'3154'3154;
constexpr int kMostDraws = 300'000;

template <Action kAction>
bool does(const SeedConfig& config) {
  return std::ranges::count(config.actions, kAction) > 0;
}

template <Fault kFault>
bool meets(const SeedConfig& config) {
  return std::ranges::count(config.faults, kFault) > 0;
}

struct Feature {
  const char* name;
  bool (*is_in)(const SeedConfig&);
};

constexpr Feature kFeatures[] = {
    {"claims", does<Action::kClaim>},
    {"commits", does<Action::kCommit>},
    {"crowds", [](const SeedConfig& config) { return config.etcd_is_busy; }},
    {"disks", [](const SeedConfig& config) { return config.shape.disk_bytes > 0; }},
    {"drains", meets<Fault::kDrain>},
    {"duels",
     [](const SeedConfig& config) {
       return config.shape.disk_bytes > 0 && !config.rivals_take_turns;
     }},
    {"eviction", [](const SeedConfig& config) { return config.evictable_share > 0; }},
    {"expiry",
     [](const SeedConfig& config) { return config.longest_ttl > 0s || config.mortal_share > 0; }},
    {"following", does<Action::kFollow>},
    {"forks", does<Action::kSnapshot>},
    {"losses",
     [](const SeedConfig& config) {
       return config.racks_to_destroy > config.shape.server.founding.tolerance();
     }},
    {"maintenance", [](const SeedConfig& config) { return config.procedure.has_value(); }},
    {"pipelines", does<Action::kPipeline>},
    {"power-cuts", meets<Fault::kPowerCut>},
    {"relays",
     [](const SeedConfig& config) { return config.shape.server.relay.crowd_readers == 1; }},
    {"rewinds", does<Action::kRewind>},
    {"rollbacks", [](const SeedConfig& config) { return config.rolls_etcd_back; }},
    {"zones", [](const SeedConfig& config) { return config.shape.zones > 0; }},
};

void draw_disks(Random& random, SeedConfig& config) {
  Shape& shape = config.shape;
  const bool fills_up = shape.arena_bytes == 64 * kKiB;
  shape.disk_bytes = fills_up ? one_of(random, {256 * kKiB, kMiB}) : 64 * kMiB;
  // The arena is a cache now. It has room for any fragment, but often not for many.
  shape.arena_bytes = std::max<size_t>(one_of(random, {64 * kKiB, 512 * kKiB}),
                                       64 * kKiB * (config.max_block_bytes / (16 * kKiB) + 1));
  shape.small_nodes = 0;
  config.largest_blocks = false;
  config.slowest_disk = one_of<Duration>(random, {1ms, 10ms, 200ms});
  const auto add = [&](Fault fault, std::initializer_list<int> weights) {
    config.faults.insert(config.faults.end(), one_of(random, weights), fault);
  };
  add(Fault::kPowerCut, {0, 1, 2, 4});
  add(Fault::kDiskStall, {0, 0, 1});
  add(Fault::kFailedFlush, {0, 0, 1});
  config.rivals_take_turns = chance(random, 0.5);
}

// Names are reused all the time, so that trees grow, lose their roots, and meet namesakes.
void draw_forks(Random& random, SeedConfig& config) {
  config.forkable_share = one_of(random, {0.6, 0.9, 1.0});
  config.forked_share = one_of(random, {0.7, 0.95});
  config.mortal_share = one_of(random, {0.0, 0.0, 0.4});
  const int sessions = between(random, 2, 6);
  if (sessions > config.sessions) {
    config.actions_per_round = config.actions_per_round * (sessions + 2) / (config.sessions + 2);
    config.sessions = sessions;
  }
  const int unit = 1 + static_cast<int>(config.actions.size()) / 40;
  const auto add = [&](Action action, std::initializer_list<int> weights) {
    config.actions.insert(config.actions.end(), unit * one_of(random, weights), action);
  };
  add(Action::kSnapshot, {3, 8});
  add(Action::kListSnapshots, {1, 2});
  add(Action::kReadSnapshot, {1, 5});
  add(Action::kDropSnapshot, {0, 1, 3});
  add(Action::kRewind, {0, 1, 4});
  add(Action::kRemove, {0, 1, 3});
  config.faults.insert(config.faults.end(),
                       (1 + config.faults.size() / 6) * one_of(random, {0, 0, 1, 3}),
                       Fault::kLateChange);
  if (config.etcd_is_busy || chance(random, 0.7)) return;
  // Long enough for horizons to rise, and for blocks to be freed, during the faults.
  config.round_length = 2min;
  config.longest_fault = 50s;
  config.fault_gap = config.round_length / between(random, 3, 20);
}

// Every base is hot, in a cluster of any size.
void draw_relays(SeedConfig& config) {
  config.shape.server.relay = {.crowd_readers = 1, .least_members = 1};
  config.has_crowds_of_readers = true;
  config.actions.insert(config.actions.end(), 1 + config.actions.size() / 8, Action::kStream);
}

// What a rollback does to sessions that have lost something is left to the random histories.
void draw_rollback(SeedConfig& config) {
  const size_t tolerance = config.shape.server.founding.tolerance();
  if (config.racks_to_destroy > tolerance) return;
  config.rolls_etcd_back = true;
  config.longest_ttl = 0s;  // The mortals take every deletion in etcd for an expiry.
}

}  // namespace

std::set<std::string> all_features() {
  std::set<std::string> names;
  for (const Feature& feature : kFeatures) names.insert(feature.name);
  return names;
}

std::set<std::string> features_of(const SeedConfig& config) {
  std::set<std::string> names;
  for (const Feature& feature : kFeatures) {
    if (feature.is_in(config)) names.insert(feature.name);
  }
  return names;
}

std::optional<SeedConfig> draw_mixture(uint64_t seed, SeedConfig config) {
  Random random(seed ^ kStreamOfMixtures);
  if (!chance(random, 0.25)) return std::nullopt;
  if (chance(random, 0.12))
    config = chance(random, 0.7) ? with_long_outages(config) : with_a_crowd(config);
  const bool has_forks = chance(random, 0.8);
  if (has_forks) draw_forks(random, config);
  if (!has_forks || chance(random, 0.35)) draw_disks(random, config);
  if (chance(random, 0.25)) draw_rollback(config);
  if (has_forks && chance(random, 0.3)) draw_relays(config);
  return config;
}

std::optional<SeedConfig> draw_config(uint64_t seed, const Wishes& wishes) {
  Random further_seeds(seed ^ kStreamOfWishes);
  for (int draws = 0; draws < kMostDraws; ++draws, seed = further_seeds.next()) {
    const SeedConfig plain = draw_config(seed);
    SeedConfig config = draw_mixture(seed, plain).value_or(plain);
    const std::set<std::string> features = features_of(config);
    const auto has = [&](const std::string& name) { return features.contains(name); };
    if (std::ranges::all_of(wishes.with, has) && std::ranges::none_of(wishes.without, has))
      return config;
  }
  return std::nullopt;
}

}  // namespace shardkeep::sim
