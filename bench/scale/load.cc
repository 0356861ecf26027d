// The load of stress.py: many callers work on numbered sessions, each with one call at a time.
// It prints one line of JSON. A session's blocks have 1 KiB that depend on its name, and every read
// checks them.
#include <fmt/format.h>
#include <shardkeep/client.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <condition_variable>
#include <deque>
#include <iostream>
#include <latch>
#include <map>
#include <mutex>
#include <thread>

namespace shardkeep {
namespace {

using Steady = std::chrono::steady_clock;

constexpr int kPhaseQuantiles = 200;
constexpr int kOpensOfAWorkingClient = 100;

enum class Mode : uint8_t {
  kCreate,  // Create and append.
  kOpen,    // Open and read.
  kMiss,    // Open a session that does not exist.
  kDelete,
  kResume,  // Resume, read and append.
  kClaim,   // Only resume.
  kAppend,  // Resume once, and then append until the time is up.
  kChurn,   // Create, append, and delete the oldest once there are more than `end - first`.
  kHot,     // Every caller opens the first session, reads its last block, and begins again.
  kTail,    // Every caller keeps a handle on the first session, refreshes it and reads likewise.
};

struct Options {
  std::string seeds;
  Mode mode = Mode::kCreate;
  std::string prefix = "s/";
  int64_t first = 0;
  int64_t end = 0;
  int64_t stride = 1;
  size_t clients = 8;
  size_t callers = 256;
  int seconds = 60;
  double per_second = 0;
  bool waits = false;
  bool retries = false;
  bool phases = false;
};

std::vector<std::byte> block_of(const std::string& name) {
  std::vector<std::byte> block(1024);
  for (size_t i = 0; i < block.size(); ++i)
    block[i] = static_cast<std::byte>(name[i % name.size()]);
  return block;
}

double quantile(std::vector<double>& all, double share) {
  if (!std::ranges::is_sorted(all)) std::ranges::sort(all);
  return all.empty() ? 0 : all[static_cast<size_t>(share * static_cast<double>(all.size() - 1))];
}

class Caller;

// What the callers share.
struct Run {
  explicit Run(const Options& given) : options(given) {}

  const Options& options;
  const Steady::time_point began = Steady::now();
  const Steady::time_point ends = began + std::chrono::seconds(options.seconds);

  std::mutex mutex;
  std::condition_variable has_idle;
  std::deque<Caller*> idle;
  std::deque<int64_t> alive;  // Of a churn.
  std::vector<double> took_ms;
  std::vector<double> ended_s;
  std::map<std::string_view, std::vector<double>> phases_ms;  // From a call's start to their end.
  std::map<std::string, int64_t> errors;
  int64_t wrong = 0;
  int64_t inexact = 0;
};

class Caller {
 public:
  Caller(Run& run, Client client) : run_(run), client_(std::move(client)) {}

  void begin(int64_t number) {
    since_ = Steady::now();
    if (session_ && is(Mode::kAppend)) return append();
    if (session_ && is(Mode::kTail)) return refresh();
    number_ = is_hot() ? run_.options.first : number;
    block_ = block_of(name_of_number(number_));
    find_session();
  }

 private:
  bool is(Mode mode) const { return run_.options.mode == mode; }
  bool is_hot() const { return is(Mode::kHot) || is(Mode::kTail); }
  std::string name_of_number(int64_t n) const { return run_.options.prefix + std::to_string(n); }

  void find_session() {
    session_.reset();
    const std::string name = name_of_number(number_);
    const auto on_session = [this](Result<Session> got) { take(std::move(got)); };
    if (is(Mode::kDelete)) {
      remove(number_);
    } else if (is(Mode::kCreate) || is(Mode::kChurn)) {
      client_.create_async(name, {.critical_first = 1'000'000}, on_session);
    } else if (is(Mode::kResume) || is(Mode::kClaim) || is(Mode::kAppend)) {
      client_.resume_async(name, {}, on_session);
    } else {
      client_.open_async(name, {}, on_session);
    }
  }

  void take(Result<Session> got) {
    if (is(Mode::kMiss) && got.is(ErrorCode::kNotFound)) return end(Ok{});
    if (!got) return end(got.error());
    session_ = *std::move(got);
    end_phase("session");
    count(run_.inexact, session_->recovered() && session_->recovered()->writes_may_be_missing);
    count(run_.wrong, is(Mode::kMiss));
    if (is(Mode::kClaim) || is(Mode::kMiss)) return end(Ok{});
    is(Mode::kCreate) || is(Mode::kChurn) || is(Mode::kAppend) ? append() : read();
  }

  void refresh() {
    session_->refresh_async({}, [this](const Status& status) { status ? read() : end(status); });
  }

  void read() {
    session_->read_async(is_hot() ? session_->size() - 1 : 0, {}, [this](const Result<Block>& got) {
      if (!got) return end(got.error());
      end_phase("read");
      count(run_.wrong, !std::ranges::equal(got->data, block_));
      is(Mode::kResume) ? append() : end(Ok{});
    });
  }

  void append() {
    session_->append_async(block_, {}, [this](const Result<uint32_t>& got) {
      if (!got) return end(got.error());
      end_phase("append");
      is(Mode::kChurn) ? remove_the_oldest() : end(Ok{});
    });
  }

  // Of those that have their block, since a slow creation may be overtaken by many.
  void remove_the_oldest() {
    std::unique_lock lock(run_.mutex);
    run_.alive.push_back(number_);
    const int64_t oldest = run_.alive.front();
    const bool has_enough = std::ssize(run_.alive) > run_.options.end - run_.options.first;
    if (has_enough) run_.alive.pop_front();
    lock.unlock();
    has_enough ? remove(oldest) : end(Ok{});
  }

  void remove(int64_t number) {
    client_.remove_async(name_of_number(number), {}, [this](const Status& status) { end(status); });
  }

  void count(int64_t& counter, bool counts) {
    const std::scoped_lock lock(run_.mutex);
    counter += counts ? 1 : 0;
  }

  void end_phase(std::string_view name) {
    if (!run_.options.phases) return;
    const std::chrono::duration<double, std::milli> took = Steady::now() - since_;
    const std::scoped_lock lock(run_.mutex);
    run_.phases_ms[name].push_back(took.count());
  }

  void end(const Status& status) {
    const auto now = Steady::now();
    status ? end_phase("all") : session_.reset();
    std::unique_lock lock(run_.mutex);
    if (status) {
      run_.took_ms.push_back(std::chrono::duration<double, std::milli>(now - since_).count());
      run_.ended_s.push_back(std::chrono::duration<double>(now - run_.began).count());
    } else {
      // Without their numbers, errors of one kind are counted together.
      std::string text = status.error().message.substr(0, 110);
      std::erase_if(text, [](char c) { return c == '"' || c == '\\' || (c >= '0' && c <= '9'); });
      ++run_.errors[fmt::format("{}: {}", name_of(status.error().code), text)];
    }
    // A session or its block is missing for good if that part of its creation has failed.
    const bool may_pass =
        !status && !status.is(ErrorCode::kNotFound) && !status.is(ErrorCode::kInvalid);
    if (may_pass && run_.options.retries && now < run_.ends) {
      lock.unlock();
      return find_session();
    }
    run_.idle.push_back(this);
    run_.has_idle.notify_one();
  }

  Run& run_;
  Client client_;
  std::optional<Session> session_;
  std::vector<std::byte> block_;
  int64_t number_ = 0;
  Steady::time_point since_;
};

// Gives each number to an idle caller, and returns how many it gave once all are idle again.
int64_t hand_out(Run& run) {
  const Options& options = run.options;
  const bool is_endless = options.mode >= Mode::kAppend;
  int64_t taken = 0;
  std::unique_lock lock(run.mutex);
  for (; is_endless || options.first + options.stride * taken < options.end; ++taken) {
    run.has_idle.wait(lock, [&] { return !run.idle.empty(); });
    if (Steady::now() >= run.ends) break;
    Caller* caller = run.idle.front();
    run.idle.pop_front();
    lock.unlock();
    if (options.per_second > 0) {
      const std::chrono::duration<double> turn(static_cast<double>(taken) / options.per_second);
      std::this_thread::sleep_until(run.began + turn);
    }
    const int64_t step = options.stride * taken;
    const bool goes_round = options.mode == Mode::kAppend;
    caller->begin(options.first + (goes_round ? step % (options.end - options.first) : step));
    lock.lock();
  }
  run.has_idle.wait(lock, [&] { return run.idle.size() == options.callers; });
  return taken;
}

void report(Run& run, int64_t taken) {
  std::vector<std::string> errors;
  errors.reserve(run.errors.size());
  for (const auto& [text, count] : run.errors)
    errors.push_back(fmt::format(R"("{}":{})", text, count));
  std::vector<std::string> phases;
  for (auto& [name, times] : run.phases_ms) {
    std::vector<double> evenly_spread;
    for (int i = 0; i <= kPhaseQuantiles; ++i)
      evenly_spread.push_back(quantile(times, static_cast<double>(i) / kPhaseQuantiles));
    phases.push_back(fmt::format(R"("{}":[{:.0f}])", name, fmt::join(evenly_spread, ",")));
  }
  fmt::print(R"({{"n":{},"s":{},"p50_ms":{},"p99_ms":{},"max_ms":{},"first_s":{},"last_s":{},)"
             R"("wrong":{},"inexact":{},"taken":{},"errors":{{{}}},"phases":{{{}}}}})"
             "\n",
             run.took_ms.size(), std::chrono::duration<double>(Steady::now() - run.began).count(),
             quantile(run.took_ms, .5), quantile(run.took_ms, .99), quantile(run.took_ms, 1),
             quantile(run.ended_s, 0), quantile(run.ended_s, 1), run.wrong, run.inexact, taken,
             fmt::join(errors, ","), fmt::join(phases, ","));
}

int play(const Options& options) {
  std::vector<Client> clients;
  while (clients.size() < options.clients) {
    Result<Client> client = Client::connect({.seeds = options.seeds});
    if (!client) return 1;
    clients.push_back(*std::move(client));
  }
  if (options.waits) {
    // This opens the connections, as a working client has them.
    std::latch opened(kOpensOfAWorkingClient * std::ssize(clients));
    for (Client& client : clients) {
      for (int i = 0; i < kOpensOfAWorkingClient; ++i) {
        client.open_async(options.prefix + std::to_string(options.first + i), {},
                          [&](const Result<Session>&) { opened.count_down(); });
      }
    }
    opened.wait();
    std::cout << "ready\n" << std::flush;
    std::cin.ignore();
  }
  Run run(options);
  std::deque<Caller> callers;
  for (size_t i = 0; i < options.callers; ++i)
    run.idle.push_back(&callers.emplace_back(run, clients[i % clients.size()]));
  report(run, hand_out(run));
  return 0;
}

}  // namespace
}  // namespace shardkeep

int main(int argc, char** argv) {
  using shardkeep::Mode;
  const std::map<std::string, Mode> modes{{"create", Mode::kCreate}, {"open", Mode::kOpen},
                                          {"miss", Mode::kMiss},     {"delete", Mode::kDelete},
                                          {"resume", Mode::kResume}, {"claim", Mode::kClaim},
                                          {"append", Mode::kAppend}, {"churn", Mode::kChurn},
                                          {"hot", Mode::kHot},       {"tail", Mode::kTail}};
  shardkeep::Options options;
  CLI::App app("A bounded load on numbered sessions");
  app.add_option("--seeds", options.seeds)->required();
  app.add_option("--mode", options.mode)->transform(CLI::CheckedTransformer(modes));
  app.add_option("--prefix", options.prefix);
  app.add_option("--first", options.first);
  app.add_option("--end", options.end)->required();
  app.add_option("--stride", options.stride)->check(CLI::PositiveNumber);
  app.add_option("--clients", options.clients)->check(CLI::PositiveNumber);
  app.add_option("--callers", options.callers)->check(CLI::PositiveNumber);
  app.add_option("--seconds", options.seconds, "No call begins after this long");
  app.add_option("--per-second", options.per_second, "The pace, or 0 for as fast as possible");
  app.add_flag("--waits", options.waits, "Connect, print 'ready', and begin on a line of input");
  app.add_flag("--retries", options.retries, "Try a session that fails until the time is up");
  app.add_flag("--phases", options.phases, "Print quantiles of when each part of a call ended");
  CLI11_PARSE(app, argc, argv);
  return shardkeep::play(options);
}
