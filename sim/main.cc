// shardkeep-sim: runs the random campaign, or replays one seed. See docs/testing/simulator.md.
#include <fmt/core.h>
#include <malloc.h>
#include <sched.h>
#include <spdlog/spdlog.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <iostream>

#include "sim/campaign/campaign.h"
#include "sim/campaign/drafts.h"
#include "sim/campaign/features.h"
#include "sim/campaign/rare_branches.h"
#include "sim/campaign/wear.h"
#include "sim/disks/heirs.h"
#include "sim/disks/run.h"
#include "sim/histories/run.h"
#include "sim/rollbacks/run.h"

namespace shardkeep::sim {
namespace {

unsigned usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

// Every seed allocates its arenas afresh, and the first touch of a page costs more than using it.
void keep_freed_memory() {
  mallopt(M_MMAP_THRESHOLD, 32 << 20);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);
}

void print(const Totals& counters) {
  for (const auto& [name, value] : counters) fmt::print("{:>14} {}\n", value, name);
}

int replay(const Campaign& campaign, uint64_t seed, bool show_counters) {
  const RunResult result = campaign.run(seed);
  if (show_counters) print(result.counters);
  fmt::print("seed {} {}\n", seed,
             result.violation.empty() ? "passes" : "fails: " + result.violation);
  return result.violation.empty() ? 0 : 1;
}

int sweep(const Campaign& campaign, bool show_counters, bool require_rare_branches) {
  const auto start = std::chrono::steady_clock::now();
  CampaignResult result = run_campaign(campaign);
  if (show_counters) print(result.counters);
  const std::chrono::duration<double> elapsed = std::chrono::steady_clock::now() - start;
  fmt::print("{} seeds from {}: {} failed. {} simulated hours in {:.1f} s on {} cores.\n",
             result.seeds_run, campaign.first_seed, result.failures,
             result.counters["sim.seconds"] / 3600, elapsed.count(), campaign.jobs);
  if (result.failures > 0) {
    fmt::print("Replay one with --seed N --trace\n");
    return 1;
  }
  int status = 0;
  for (const char* branch : kRareBranches) {
    if (!require_rare_branches || result.counters[branch] > 0) continue;
    fmt::print("No seed reached {}.\n", branch);
    status = 1;
  }
  return status;
}

}  // namespace
}  // namespace shardkeep::sim

int main(int argc, char** argv) {
  using namespace shardkeep::sim;
  Campaign campaign{.seeds = 2000, .jobs = usable_cores()};
  uint64_t seed = 0;
  bool trace = false;
  bool counters = false;
  bool rare_branches = false;
  bool runs_histories = false;
  bool has_disks = false;
  bool rolls_back = false;
  bool wears = false;
  bool only_drafts = false;
  bool only_heirs = false;
  histories::Options options;
  Wishes wishes;

  CLI::App app("Runs shardkeep through random faults in virtual time, and checks its promises.");
  auto* one = app.add_option("--seed", seed, "Replay this one seed");
  app.add_flag("--trace", trace, "Print all that happens")->needs(one);
  app.add_option("--seeds", campaign.seeds, "How many seeds")->capture_default_str()->excludes(one);
  app.add_option("--first", campaign.first_seed, "The first of them")->capture_default_str();
  app.add_option("--jobs", campaign.jobs, "How many at once")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", campaign.max_failures, "Stop after so many")
      ->capture_default_str();
  app.add_flag("--counters", counters, "Print how often each counted branch was taken");
  app.add_flag("--require-rare-branches", rare_branches, "Fail unless all of them were reached");
  auto* long_ones =
      app.add_flag("--histories", runs_histories, "Run histories that go on after losses");
  app.add_option("--ignore", options.ignored, "Kinds of violation to pass over")
      ->delimiter(',')
      ->needs(long_ones);
  auto* with_disks =
      app.add_flag("--disks", has_disks, "Run clusters with disks through power cuts")
          ->excludes(long_ones);
  auto* with_rollbacks =
      app.add_flag("--rollbacks", rolls_back, "Roll etcd back among power cuts and maintenance")
          ->excludes(long_ones, with_disks);
  app.add_flag("--drafts", only_drafts, "Run only the drafts that compete for one name")
      ->excludes(long_ones, with_disks, with_rollbacks);
  app.add_flag("--heirs", only_heirs, "Run only the replacement among power cuts")
      ->excludes(long_ones, with_disks, with_rollbacks);
  app.add_flag("--wear", wears, "Disturb repair again and again in a large cluster")
      ->excludes(long_ones, with_disks, with_rollbacks);
  const auto add_wish = [&](const char* flag, std::set<std::string>& names, const char* help) {
    app.add_option(flag, names, help)
        ->delimiter(',')
        ->check(CLI::IsMember(all_features()))
        ->excludes("--histories", "--disks", "--rollbacks", "--drafts", "--heirs", "--wear");
  };
  add_wish("--with", wishes.with, "Features that every seed must draw");
  add_wish("--without", wishes.without, "Features that no seed may draw");
  CLI11_PARSE(app, argc, argv);
  const bool has_wishes = !wishes.with.empty() || !wishes.without.empty();
  if (has_wishes && !draw_config(campaign.first_seed, wishes))
    return app.exit(CLI::ValidationError("No seed draws such a set of features."));

  options.tells_story = trace;
  campaign.run = [&](uint64_t number) {
    if (has_wishes)
      return run_config(number, draw_config(number, wishes).value(), trace ? &std::cout : nullptr);
    if (only_drafts) return run_drafts(number, trace ? &std::cout : nullptr);
    if (only_heirs) return disks::run_heir(number, trace ? &std::cout : nullptr);
    if (wears) return run_wear(number, trace ? &std::cout : nullptr);
    if (rolls_back) return rollbacks::run_seed(number, trace ? &std::cout : nullptr);
    if (has_disks) return disks::run_seed(number, trace ? &std::cout : nullptr);
    return runs_histories ? histories::run_history(number, options)
                          : run_seed(number, trace ? &std::cout : nullptr);
  };
  keep_freed_memory();
  spdlog::set_level(spdlog::level::off);
  return *one ? replay(campaign, seed, counters) : sweep(campaign, counters, rare_branches);
}
