// shardkeep-catalogbench: seven real etcd members under the control traffic of a whole fleet, made
// by the nodes' own catalog code. journal/scaling-runs.md has the results.
#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "base/check.h"
#include "fleet.h"
#include "tests/rig/real_etcd.h"

namespace shardkeep::catalogbench {
namespace {

constexpr int kMembers = 7;
constexpr Duration kRest = 3s;
constexpr std::array<const char*, kJobs> kJobNames = {
    "sign in", "create", "look up", "roll", "repair's swaps", "look up 6 s later"};

struct Options {
  int nodes = 4000;
  int sessions_per_node = 15;
  int processes = 8;
  int patience_s = 120;
  bool all_at_once = false;
  std::string folder = std::filesystem::temp_directory_path();
};

int percentile_ms(const Tally::Times& times, int percent) {
  int left = (times.ended * percent + 99) / 100;
  int ms = 0;
  while ((left -= times.by_ms[ms]) > 0) ++ms;
  return ms;
}

class Bench {
 public:
  explicit Bench(const Options& options) : options_(options), etcd_(kMembers, options.folder) {
    void* shared =
        mmap(nullptr, sizeof(Tally), PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    check(shared != MAP_FAILED, "there is memory for the tally");
    tally_ = new (shared) Tally;
    for (int i = 0; i < options.processes; ++i) start_process(i);
  }

  ~Bench() {
    tally_->phase = kEnd;
    for (const pid_t child : children_) waitpid(child, nullptr, 0);
  }

  bool run() {
    fmt::print("{:20} {:>7} {:>8} {:>8} {:>8} {:>13}\n", "", "count", "p50 ms", "p99 ms", "max ms",
               "failed tries");
    if (!play_phase(kColdStart, "every node starts") || !play_phase(kFill, "sessions are made") ||
        !play_phase(kCalmStorm, "a storm with no fault")) {
      return false;
    }
    const int leader = etcd_.leader();
    for (int i = 0; i < 3; ++i) etcd_.signal((leader + i) % kMembers, SIGSTOP);
    return play_phase(kPowerEvent, "a storm and a power event: the leader and two others freeze") &&
           play_phase(kRestart, "every node starts again, with those three still frozen");
  }

 private:
  void start_process(int number) {
    const auto first_of = [&](int process) {
      return options_.nodes * process / options_.processes;
    };
    Share share{{},
                first_of(number),
                first_of(number + 1) - first_of(number),
                options_.nodes,
                options_.sessions_per_node,
                !options_.all_at_once};
    for (int i = 0; i < kMembers; ++i) share.endpoints.push_back(etcd_.endpoint(i));
    if (children_.emplace_back(fork()) != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    play(share, *tally_);
    _exit(0);
  }

  bool is_over(Phase phase) const {
    const auto count = [&](auto counter) {
      int sum = 0;
      for (const Tally::Times& times : tally_->times[phase]) sum += times.*counter;
      return sum;
    };
    if (tally_->processes_begun[phase] < options_.processes) return false;
    const int ended = count(&Tally::Times::ended);  // First, since a job's end may begin another.
    return ended == count(&Tally::Times::begun);
  }

  bool play_phase(Phase phase, const char* title) {
    const auto began = std::chrono::steady_clock::now();
    const auto taken = [&] { return std::chrono::steady_clock::now() - began; };
    tally_->phase = phase;
    while (!is_over(phase) && taken() < options_.patience_s * 1s) std::this_thread::sleep_for(10ms);
    const bool settled = is_over(phase);
    fmt::print("{}: {} {:.1f} s and {} requests\n", title,
               settled ? "over after" : "NOT OVER after", taken() / 1.0s,
               tally_->requests[phase].load());
    for (int job = 0; job < kJobs; ++job) {
      const Tally::Times& times = tally_->times[phase][job];
      if (times.begun == 0) continue;
      fmt::print("  {:18} {:7} {:8} {:8} {:8} {:13}\n", kJobNames[job], times.ended.load(),
                 percentile_ms(times, 50), percentile_ms(times, 99), percentile_ms(times, 100),
                 times.failed_tries.load());
    }
    std::fflush(stdout);
    std::this_thread::sleep_for(kRest);
    return settled;
  }

  const Options options_;
  RealEtcd etcd_;
  Tally* tally_;
  std::vector<pid_t> children_;
};

}  // namespace
}  // namespace shardkeep::catalogbench

int main(int argc, char** argv) {
  shardkeep::catalogbench::Options options;
  CLI::App app("Puts a fleet's control traffic on a real etcd. Fails if a phase does not settle.");
  app.option_defaults()->always_capture_default();
  app.add_option("--nodes", options.nodes, "In the fleet")->check(CLI::PositiveNumber);
  app.add_option("--sessions-per-node", options.sessions_per_node)->check(CLI::PositiveNumber);
  app.add_option("--processes", options.processes, "That play them")->check(CLI::PositiveNumber);
  app.add_flag("--all-at-once", options.all_at_once, "Do not spread the rolls and the swaps");
  app.add_option("--patience", options.patience_s, "With each phase, in seconds");
  app.add_option("--dir", options.folder, "For etcd's data")->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);

  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  setrlimit(RLIMIT_NOFILE, &files);
  return shardkeep::catalogbench::Bench(options).run() ? EXIT_SUCCESS : EXIT_FAILURE;
}
