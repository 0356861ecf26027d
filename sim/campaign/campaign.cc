#include "sim/campaign/campaign.h"

#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstdio>
#include <cstring>

#include "base/check.h"

namespace shardkeep::sim {
namespace {

constexpr size_t kMaxJobs = 512;
constexpr size_t kMaxCounters = 512;
// Ends a worker that is stuck in a loop within one event. It counts the processor's time, so that a
// busy machine fails no seed.
constexpr itimerval kWatchdog{.it_value = {.tv_sec = 600}};

// In memory that the workers share with their parent.
struct SharedProgress {
  struct Counter {
    std::array<char, 56> name;
    uint64_t value;
  };
  struct Worker {
    uint64_t seed;
    std::array<Counter, kMaxCounters> counters;
  };

  std::atomic<uint64_t> begun;
  std::atomic<uint64_t> ended;
  std::atomic<uint64_t> failures;
  std::array<Worker, kMaxJobs> workers;
};

void report(SharedProgress& progress, uint64_t seed, std::string_view failure) {
  ++progress.failures;
  fmt::print("seed {} fails: {}\n", seed, failure);
  std::fflush(stdout);
}

void add(SharedProgress::Worker& worker, const std::string& name, uint64_t value) {
  for (SharedProgress::Counter& counter : worker.counters) {
    if (counter.name[0] == 0) name.copy(counter.name.data(), counter.name.size() - 1);
    if (name != counter.name.data()) continue;
    counter.value += value;
    return;
  }
  fail_check("every counter fits on the board", __FILE__, __LINE__);
}

void work(const Campaign& campaign, SharedProgress& progress, SharedProgress::Worker& worker) {
  while (progress.failures < campaign.max_failures) {
    const uint64_t number = progress.begun++;
    if (number >= campaign.seeds) return;
    worker.seed = campaign.first_seed + number;
    setitimer(ITIMER_PROF, &kWatchdog, nullptr);
    const RunResult result = campaign.run(worker.seed);
    if (!result.violation.empty()) report(progress, worker.seed, result.violation);
    for (const auto& [name, value] : result.counters) add(worker, name, value);
    const uint64_t ended = ++progress.ended;
    if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "{} of {} seeds\r", ended, campaign.seeds);
  }
}

pid_t start_worker(const Campaign& campaign, SharedProgress& progress, size_t job) {
  std::fflush(nullptr);
  const pid_t pid = fork();
  check(pid >= 0, "a worker can be started");
  if (pid != 0) return pid;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  work(campaign, progress, progress.workers[job]);
  std::exit(0);  // Not _exit: LeakSanitizer looks for leaks now.
}

}  // namespace

CampaignResult run_campaign(const Campaign& campaign) {
  void* memory = mmap(nullptr, sizeof(SharedProgress), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  check(memory != MAP_FAILED, "there is memory for the workers' board");
  SharedProgress& progress = *static_cast<SharedProgress*>(memory);
  const size_t jobs = std::min<size_t>(campaign.jobs, kMaxJobs);

  std::map<pid_t, size_t> running;
  for (size_t job = 0; job < jobs; ++job) running[start_worker(campaign, progress, job)] = job;
  while (!running.empty()) {
    int status = 0;
    const auto worker = running.extract(wait(&status));
    if (!worker || status == 0) continue;
    report(progress, progress.workers[worker.mapped()].seed,
           WIFSIGNALED(status) ? strsignal(WTERMSIG(status)) : "a sanitizer ended its worker");
    if (progress.begun >= campaign.seeds) continue;
    running[start_worker(campaign, progress, worker.mapped())] = worker.mapped();
  }

  CampaignResult result{std::min<uint64_t>(progress.begun, campaign.seeds), progress.failures};
  for (size_t job = 0; job < jobs; ++job) {
    for (const SharedProgress::Counter& counter : progress.workers[job].counters) {
      if (counter.name[0] != 0) result.counters[counter.name.data()] += counter.value;
    }
  }
  munmap(memory, sizeof(SharedProgress));
  return result;
}

}  // namespace shardkeep::sim
