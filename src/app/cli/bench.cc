#include <fmt/core.h>

#include <algorithm>
#include <boost/json.hpp>
#include <cmath>
#include <csignal>
#include <future>
#include <random>
#include <string>
#include <vector>

#include "app/cli/ask.h"
#include "app/cli/bench_session.h"
#include "app/cli/commands.h"
#include "app/cli/progress.h"
#include "app/client/settings.h"
#include "app/daemon/fatal_error.h"
#include "base/hash.h"
#include "base/runtime.h"

namespace shardkeep::cli {
namespace {

constexpr Duration kBenchPollPeriod = 50ms;
constexpr uint64_t kUsualSessionBytes = 64 * kMiB;

std::atomic<int> caught_signal = 0;

// A second signal of the same kind ends the process at once, for when the cluster does not answer.
void catch_signals() {
  struct sigaction action {};
  action.sa_handler = [](int number) { caught_signal = number; };
  action.sa_flags = SA_RESTART | SA_RESETHAND;
  for (const int number : {SIGINT, SIGTERM, SIGHUP}) {
    struct sigaction before {};
    sigaction(number, nullptr, &before);
    if (before.sa_handler != SIG_IGN) sigaction(number, &action, nullptr);  // As under nohup.
  }
  std::signal(SIGPIPE, SIG_IGN);
}

// Unlike fmt::print, this does not throw if the terminal has gone away.
void say(const std::string& line) { std::fputs((line + "\n").c_str(), stderr); }

struct PhaseResult {
  std::string name;
  uint64_t bytes = 0;
  Duration elapsed{};
  std::vector<Duration> latencies;  // One for each operation, sorted. Never empty.
};

double seconds_of(const PhaseResult& phase) {
  return std::chrono::duration<double>(phase.elapsed).count();
}

double bytes_per_s(const PhaseResult& phase) {
  return static_cast<double>(phase.bytes) / seconds_of(phase);
}

double operations_per_s(const PhaseResult& phase) {
  return static_cast<double>(phase.latencies.size()) / seconds_of(phase);
}

// By the nearest rank, so it is always a latency that occurred.
double percentile_ms(const PhaseResult& phase, size_t percent) {
  const size_t rank = (phase.latencies.size() * percent + 99) / 100;
  return std::chrono::duration<double, std::milli>(phase.latencies[rank - 1]).count();
}

std::string bench_table(const std::vector<PhaseResult>& phases) {
  if (phases.empty()) return "";
  std::string text = fmt::format("{:<6} {:>8} {:>9} {:>13} {:>9} {:>9} {:>9} {:>9}\n", "PHASE",
                                 "OPS", "OPS/S", "RATE", "P50 MS", "P90 MS", "P99 MS", "MAX MS");
  for (const PhaseResult& phase : phases) {
    text += fmt::format("{:<6} {:>8} {:>9.1f} {:>11}/s {:>9.2f} {:>9.2f} {:>9.2f} {:>9.2f}\n",
                        phase.name, phase.latencies.size(), operations_per_s(phase),
                        format_bytes(static_cast<uint64_t>(bytes_per_s(phase))),
                        percentile_ms(phase, 50), percentile_ms(phase, 90),
                        percentile_ms(phase, 99), percentile_ms(phase, 100));
  }
  return text;
}

std::string bench_json(const std::vector<PhaseResult>& phases) {
  boost::json::object all;
  for (const PhaseResult& phase : phases) {
    all[phase.name] = {
        {"operations", phase.latencies.size()}, {"bytes", phase.bytes},
        {"seconds", seconds_of(phase)},         {"operations_per_s", operations_per_s(phase)},
        {"bytes_per_s", bytes_per_s(phase)},    {"p50_ms", percentile_ms(phase, 50)},
        {"p90_ms", percentile_ms(phase, 90)},   {"p99_ms", percentile_ms(phase, 99)},
        {"max_ms", percentile_ms(phase, 100)}};
  }
  return boost::json::serialize(all) + "\n";
}

class Bench {
 public:
  Bench(ClientOptions cluster, const BenchOptions& options, Client client)
      : cluster_(std::move(cluster)), rounds_(options.rounds), client_(std::move(client)) {
    run_.block_bytes = options.block_bytes;
    run_.blocks = options.session_bytes / options.block_bytes;
    run_.critical_blocks = static_cast<uint32_t>(std::ceil(options.critical_share * run_.blocks));
    std::random_device random;
    const uint64_t id = uint64_t{random()} << 32 | random();
    prefix_ = fmt::format("bench-{:016x}-", id);
    for (uint32_t i = 0; i < options.sessions; ++i) {
      sessions_.emplace_back(run_, prefix_ + std::to_string(i), mix(id, i));
    }
  }

  Status measure() {
    say(fmt::format("{} sessions, {}*, each of {} blocks of {}, the last {} critical",
                    sessions_.size(), prefix_, run_.blocks, format_bytes(run_.block_bytes),
                    run_.critical_blocks));
    for (const Phase& phase :
         {Phase{"write", &BenchSession::write, 1, run_.blocks},
          Phase{"resume", &BenchSession::resume, rounds_, run_.critical_blocks},
          Phase{"stream", &BenchSession::stream, rounds_, run_.blocks},
          Phase{"read", &BenchSession::read, rounds_, run_.blocks}}) {
      if (Status done = run_phase(phase); !done || run_.stopping) return done;
    }
    return Ok{};
  }

  Status clean_up() {
    Status removed = on_all_sessions(&BenchSession::remove, nullptr);
    say(removed ? "The sessions have been deleted."
                : fmt::format("Not all of {}* could be deleted. They expire in an hour.", prefix_));
    return removed;
  }

  const std::vector<PhaseResult>& results() const { return results_; }
  bool met_wrong_data() const { return run_.met_wrong_data; }

 private:
  using Step = void (BenchSession::*)(Client&);
  struct Phase {
    const char* name;
    Step step;
    uint32_t rounds;
    uint64_t blocks;  // For each session and round.
  };

  Status run_phase(const Phase& phase) {
    PhaseResult result{phase.name};
    result.bytes = phase.blocks * run_.block_bytes * sessions_.size() * phase.rounds;
    say(fmt::format("{}: {}", phase.name, format_bytes(result.bytes)));
    Progress progress(result.bytes);
    run_.done_bytes = 0;
    for (uint32_t round = 0; round < phase.rounds; ++round) {
      // A real resume happens in a process that has no connections yet.
      if (phase.step == &BenchSession::resume) {
        auto fresh = Client::connect(cluster_);
        if (!fresh) return fresh.error();
        client_ = *std::move(fresh);
      }
      const Time began = Time::clock::now();
      if (Status done = on_all_sessions(phase.step, &progress); !done || run_.stopping) return done;
      result.elapsed += Time::clock::now() - began;
    }
    for (BenchSession& session : sessions_) {
      std::ranges::copy(session.take_latencies(), std::back_inserter(result.latencies));
    }
    std::ranges::sort(result.latencies);
    results_.push_back(std::move(result));
    return Ok{};
  }

  // The first failure stops the other sessions too.
  Status on_all_sessions(Step step, Progress* progress) {
    std::vector<std::future<Status>> threads;
    threads.reserve(sessions_.size());
    for (BenchSession& session : sessions_) {
      threads.push_back(std::async(std::launch::async, [&]() -> Status {
        try {
          (session.*step)(client_);
          return Ok{};
        } catch (const FatalError& error) {
          run_.stopping = true;
          return Error{error.code, error.what()};
        }
      }));
    }
    Status outcome = Ok{};
    for (auto& thread : threads) {
      for (bool has_ended = false; !has_ended;) {
        has_ended = thread.wait_for(kBenchPollPeriod) == std::future_status::ready;
        if (progress != nullptr) progress->add(run_.done_bytes - progress->done_bytes());
        if (caught_signal != 0 && !run_.stopping.exchange(true)) {
          say("\nStopping. Another Ctrl-C ends this at once, and the sessions expire in an hour.");
        }
      }
      if (Status status = thread.get(); outcome) outcome = std::move(status);
    }
    return outcome;
  }

  ClientOptions cluster_;
  uint32_t rounds_;
  Client client_;
  BenchRun run_;
  std::string prefix_;
  std::vector<BenchSession> sessions_;
  std::vector<PhaseResult> results_;  // Of the phases that ran to their end.
};

// The sessions take at most half of the cluster's room. Only an administrator may ask for that, so
// a tenant gets the usual size.
uint64_t session_bytes_that_fit(const ClientOptions& cluster, const BenchOptions& options) {
  EventLoop loop(or_throw(find_credentials(cluster)));
  try {
    const Room room = ask_for_report(loop, cluster).room;
    return std::clamp<uint64_t>(room.critical_bytes / 2 / options.sessions, options.block_bytes,
                                kUsualSessionBytes);
  } catch (const FatalError& error) {
    if (error.code != ErrorCode::kDenied) throw;
    return kUsualSessionBytes;
  }
}

}  // namespace

void run_bench(const ClientOptions& cluster, BenchOptions options) {
  if (options.block_bytes > kMaxBlockBytes) {
    throw FatalError(ErrorCode::kInvalid, "--block-size: give between 1 byte and 16MiB");
  }
  if (options.session_bytes == 0) options.session_bytes = session_bytes_that_fit(cluster, options);
  if (const uint64_t blocks = options.session_bytes / options.block_bytes;
      blocks == 0 || blocks > kMaxBlocks) {
    throw FatalError(ErrorCode::kInvalid,
                     fmt::format("--session-size: give between 1 and {} blocks", kMaxBlocks));
  }
  auto client = or_throw(Client::connect(cluster));
  // A wrong address or token shows here, while there is nothing to clean up.
  or_throw(client.sessions("bench-"));

  catch_signals();
  Bench bench(cluster, options, std::move(client));
  const Status measured = bench.measure();
  const Status cleaned = bench.clean_up();
  const auto render = options.json ? bench_json : bench_table;
  std::fputs(render(bench.results()).c_str(), stdout);
  std::fflush(stdout);
  if (bench.met_wrong_data()) {
    throw std::runtime_error("the cluster returned WRONG DATA: " + measured.error().message);
  }
  if (caught_signal != 0) std::raise(caught_signal);
  or_throw(measured ? cleaned : measured);
}

}  // namespace shardkeep::cli
