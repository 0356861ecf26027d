// The features that a seed draws for its run, and the wish to force or forbid some.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "sim/campaign/run.h"
#include "sim/campaign/seed_config.h"

namespace shardkeep::sim {

struct Wishes {
  std::set<std::string> with = {};
  std::set<std::string> without = {};
};

std::set<std::string> all_features();
std::set<std::string> features_of(const SeedConfig& config);

// The same cluster, calls and faults with forks, disks or a rollback of etcd, or several of them,
// if the seed draws such a run. They come from a stream of their own, so they change nothing else.
std::optional<SeedConfig> draw_mixture(uint64_t seed, SeedConfig config);

// Draws until the wishes are met. Nothing if they contradict each other.
std::optional<SeedConfig> draw_config(uint64_t seed, const Wishes& wishes);

// One run of the campaign. `run_seed` makes one to three.
RunResult run_config(uint64_t seed, const SeedConfig& config, std::ostream* trace = nullptr);

}  // namespace shardkeep::sim
