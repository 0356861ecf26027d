#include <fcntl.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>
#include <optional>
#include <set>

#include "app/cli/ask.h"
#include "app/cli/commands.h"
#include "app/cli/found.h"
#include "app/cli/layout.h"
#include "app/client/settings.h"
#include "app/daemon/config.h"
#include "app/daemon/fatal_error.h"
#include "io/crypto/tls.h"
#include "io/etcd/etcd.h"
#include "io/file/file.h"
#include "io/net/dial.h"

namespace shardkeep::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kStartTimeout = 180s;

// The same record, before the cluster is ready and after: an `up` that is killed halfway must not
// leave processes that `down` cannot find.
const char* const kStartingFile = "starting.json";
const char* const kReadyFile = "cluster.json";

// Blocks the signals that ask us to stop, so that there is always time to clean up.
class StopSignals {
 public:
  StopSignals() {
    sigemptyset(&signals_);
    for (const int signal : {SIGINT, SIGTERM}) sigaddset(&signals_, signal);
    // `nohup` ignores the hangup, but a signal that is blocked would be delivered all the same.
    struct sigaction hangup {};
    sigaction(SIGHUP, nullptr, &hangup);
    if (hangup.sa_handler != SIG_IGN) sigaddset(&signals_, SIGHUP);
    sigprocmask(SIG_BLOCK, &signals_, nullptr);
  }

  bool arrive_within(std::chrono::milliseconds time) const {
    const timespec timeout{.tv_nsec = std::chrono::nanoseconds(time).count()};
    return sigtimedwait(&signals_, nullptr, &timeout) > 0;
  }

 private:
  sigset_t signals_{};
};

std::optional<fs::path> record_in(const fs::path& dir) {
  for (const char* name : {kReadyFile, kStartingFile}) {
    if (fs::exists(dir / name)) return dir / name;
  }
  return std::nullopt;
}

bool is_at_home(const LocalCluster& cluster, const fs::path& record) {
  std::error_code missing;
  return fs::equivalent(cluster.home(), fs::absolute(record).parent_path(), missing);
}

LocalCluster load_at_home(const fs::path& record) {
  auto cluster = LocalCluster::load(record);
  if (is_at_home(cluster, record)) return cluster;
  throw FatalError(ErrorCode::kInvalid,
                   fmt::format("{} was moved or copied from {}, and its cluster works only there: "
                               "move it back. Nothing was changed",
                               record.parent_path().string(), cluster.home().string()));
}

void take_down(const LocalCluster& cluster, const fs::path& record) {
  cluster.destroy();
  fs::remove(record);
}

File lock(const fs::path& dir) {
  File folder = or_throw(File::open(dir, O_RDONLY | O_DIRECTORY));
  if (folder.try_lock()) return folder;
  throw FatalError(ErrorCode::kExists, "another command is at work in " + dir.string());
}

// Removes what a reboot has left of an earlier cluster, but refuses if that may still hold data.
void clear_for_start(const fs::path& dir) {
  const auto record = record_in(dir);
  if (!record) return;
  const auto old = load_at_home(*record);
  if (!old.has_remains()) return take_down(old, *record);
  throw FatalError(
      ErrorCode::kExists,
      fmt::format("there is a cluster in {0} already: end it with `shardkeep down --dir "
                  "{0}`, or choose another --dir",
                  dir.string()));
}

// One of our processes that has exited since the last call.
const LocalProcess* reap(const LocalCluster& cluster) {
  const pid_t pid = waitpid(-1, nullptr, WNOHANG);
  if (pid <= 0) return nullptr;  // 0 is also the pid of what has not been started.
  for (const auto* group : {&cluster.etcd, &cluster.nodes}) {
    const auto found = std::ranges::find(*group, pid, &LocalProcess::pid);
    if (found != group->end()) return &*found;
  }
  return nullptr;
}

std::string last_line(const fs::path& file) {
  std::ifstream input(file);
  std::string last;
  for (std::string line; std::getline(input, line);) last = line;
  return last;
}

// A member answers a linearizable read only when it has a leader.
bool has_quorum(EventLoop& loop, Kv& member) {
  bool answered = false;
  const Pending read = member.txn({.reads = {{"any key"}}}, [&](const Result<KvReply>& reply) {
    answered = reply.ok();
    loop.stop();
  });
  const Pending deadline = loop.runtime().clock.after(1s, [&] { loop.stop(); });
  loop.run();
  return answered;
}

bool all_know_each_other(EventLoop& loop, const LocalCluster& cluster) {
  wire::Request request;
  request.mutable_list_members();
  return std::ranges::all_of(ask_all(loop, cluster.seeds(), request, 1s), [&](const auto& reply) {
    const auto& members = reply.members().entries();
    return std::ranges::count(members, true, &wire::Members::Entry::up) ==
           std::ssize(cluster.nodes);
  });
}

// Gives up if a process dies, if we are told to stop, or at the deadline.
void await(const std::function<bool()>& is_ready, const LocalCluster& cluster,
           const StopSignals& signals, Time deadline, const std::string& if_late) {
  while (!is_ready()) {
    if (const LocalProcess* dead = reap(cluster)) {
      throw FatalError(ErrorCode::kUnavailable,
                       fmt::format("{} did not start. {} ends with: {}", dead->name, dead->log,
                                   last_line(dead->log)));
    }
    if (signals.arrive_within(50ms)) throw FatalError(ErrorCode::kUnavailable, "interrupted");
    if (Time::clock::now() > deadline) throw FatalError(ErrorCode::kUnavailable, if_late);
  }
}

// A process is known by its command line, so that stays the same even if its program has moved.
void start_process(LocalProcess& process) {
  fs::path program = process.command.front();
  if (!fs::exists(program)) {
    const bool is_node = !process.rack.empty();
    program = is_node ? fs::read_symlink("/proc/self/exe") : program.filename();
  }
  process.pid = spawn(program, process.command, process.log);
}

void spawn_all(std::vector<LocalProcess>& processes) {
  for (LocalProcess& process : processes) {
    if (process.pid == 0 || !process.is_running()) start_process(process);
  }
}

// etcd starts first, because a node that starts before it logs warnings. A cluster that has been
// founded already needs no tolerance.
void start_processes(LocalCluster& cluster, std::optional<uint32_t> tolerance,
                     const std::shared_ptr<Tls>& tls, const StopSignals& signals) {
  EventLoop loop({.tls = tls});
  const Time deadline = Time::clock::now() + kStartTimeout;
  spawn_all(cluster.etcd);
  std::vector<std::string> endpoints;
  for (const LocalProcess& member : cluster.etcd) {
    endpoints.push_back((tls ? "https://" : "") + member.address);
    const auto kv = or_throw(etcd_member(loop.io(), endpoints.back(), tls.get()));
    await([&] { return has_quorum(loop, *kv); }, cluster, signals, deadline,
          "etcd did not become ready; see " + member.log);
  }
  Founding founding{.name = NodeConfig().cluster, .id = cluster.id};
  founding.settings.set_tolerance(tolerance.value_or(0));
  if (tolerance) found_cluster(loop, endpoints, tls.get(), founding, deadline - Time::clock::now());
  spawn_all(cluster.nodes);
  await([&] { return all_know_each_other(loop, cluster); }, cluster, signals, deadline,
        "the cluster did not become ready; see " + cluster.nodes.front().log);
}

std::shared_ptr<Tls> tls_of(const UpOptions& options) {
  return or_throw(options.tls.empty() ? std::shared_ptr<Tls>() : Tls::for_node(options.tls));
}

void launch(LocalCluster& cluster, const UpOptions& options, const StopSignals& signals) {
  const fs::path dir = options.dir;
  const auto tls = tls_of(options);
  cluster.save(dir / kStartingFile);
  or_throw(make_directories(dir / "logs"));
  or_throw(make_directories(cluster.data));
  start_processes(cluster, options.tolerance, tls, signals);
  cluster.save(dir / kStartingFile);
  fs::rename(dir / kStartingFile, dir / kReadyFile);
}

// Starts whatever does not run, with the flags that it had, which `options` then shows.
void switch_on(LocalCluster& cluster, UpOptions& options, const StopSignals& signals) {
  if (std::ranges::all_of(cluster.etcd, &LocalProcess::is_running) &&
      std::ranges::all_of(cluster.nodes, &LocalProcess::is_running)) {
    throw FatalError(ErrorCode::kExists,
                     fmt::format("the cluster in {} is running already, at {}: use it as it is, or "
                                 "choose another --dir",
                                 options.dir, cluster.seeds_with_id()));
  }
  const bool was_off = cluster.is_switched_off();
  const Command& command = cluster.nodes.front().command;
  const auto flag = std::ranges::find(command, "--tls");
  if (flag == command.end() && !options.tls.empty()) {
    throw FatalError(
        ErrorCode::kInvalid,
        fmt::format("the cluster in {} has no TLS: leave out --tls, or choose another --dir",
                    options.dir));
  }
  fmt::print(stderr, "Starting the cluster in {} from its disks, as it was.\n", options.dir);
  options.tls = command.end() - flag > 1 ? flag[1] : "";
  or_throw(make_directories(fs::path(options.dir) / "logs"));
  std::set<std::string> racks;
  for (const LocalProcess& node : cluster.nodes) racks.insert(node.rack);
  options.racks = static_cast<int>(racks.size());
  try {
    start_processes(cluster, std::nullopt, tls_of(options), signals);
  } catch (const FatalError&) {
    if (was_off) cluster.switch_off();
    throw;
  }
  cluster.save(fs::path(options.dir) / kReadyFile);
}

LocalCluster start(UpOptions& options, const StopSignals& signals) {
  const fs::path dir = options.dir;
  or_throw(make_directories(dir));
  const auto locked = lock(dir);
  if (fs::exists(dir / kReadyFile)) {
    if (auto old = load_at_home(dir / kReadyFile); old.has_disks()) {
      switch_on(old, options, signals);
      return old;
    }
  }
  clear_for_start(dir);
  auto layout = lay_out_cluster(options);

  try {
    launch(layout.cluster, options, signals);
  } catch (const FatalError&) {
    take_down(layout.cluster, dir / kStartingFile);
    throw;
  }
  return std::move(layout.cluster);
}

void announce(const LocalCluster& cluster, const UpOptions& options) {
  fmt::print("{} nodes in {} racks are ready. {}/cluster.json describes them.\n",
             cluster.nodes.size(), options.racks, options.dir);
  const bool is_default = options.dir == fs::weakly_canonical(default_cluster_dir());
  if (!is_default) fmt::print("export SHARDKEEP_SEEDS={}\n", cluster.seeds_with_id());
  if (!options.tls.empty()) {
    fmt::print("export SHARDKEEP_TLS={0} SHARDKEEP_TOKEN=$(shardkeep token {0} --admin)\n",
               options.tls);
  }
  fmt::print("The status page is at http://{}/\n", cluster.nodes.back().http);
  fmt::print("Try `shardkeep status`. {} stops the cluster and deletes its data.\n",
             !options.detach && !cluster.has_disks() ? "Ctrl-C"
             : is_default                            ? "`shardkeep down`"
                          : "`shardkeep down --dir " + options.dir + "`");
  if (!options.detach && cluster.has_disks()) fmt::print("Ctrl-C stops it and keeps its disks.\n");
  std::fflush(stdout);
}

// Waits for a signal, or a `down` from elsewhere. Nodes that die are not restarted, so that the
// user can try out failures.
void stay_with(const LocalCluster& cluster, const fs::path& dir, const StopSignals& signals) {
  while (!signals.arrive_within(200ms)) {
    const bool taken_down = !fs::exists(cluster.data);
    while (const LocalProcess* dead = reap(cluster)) {
      if (!taken_down) spdlog::warn("{} has exited", dead->name);
    }
    if (taken_down) return;
  }
  if (cluster.has_disks()) {
    cluster.switch_off();
  } else {
    take_down(cluster, dir / kReadyFile);
  }
  while (reap(cluster) != nullptr) continue;
}

// Kills the named nodes, and lets `then` deal with them while no other command is at work.
void kill_nodes(const fs::path& dir, const std::vector<std::string>& names,
                const std::function<void(LocalCluster&, std::vector<LocalProcess*>&)>& then) {
  if (!fs::exists(dir / kReadyFile)) {
    throw FatalError(ErrorCode::kNotFound,
                     "there is no cluster in " + dir.string() + ": start one with `shardkeep up`");
  }
  const auto locked = lock(dir);
  auto cluster = load_at_home(dir / kReadyFile);
  std::set<std::string> unknown(names.begin(), names.end());
  std::vector<LocalProcess*> nodes;
  std::vector<Command> commands;
  for (LocalProcess& node : cluster.nodes) {
    if (std::ranges::count(names, node.rack) + std::ranges::count(names, node.name) == 0) continue;
    unknown.erase(node.rack);
    unknown.erase(node.name);
    nodes.push_back(&node);
    commands.push_back(node.command);
  }
  if (!unknown.empty()) {
    throw FatalError(ErrorCode::kNotFound, fmt::format("no rack or node is named '{}': `shardkeep "
                                                       "status` lists them",
                                                       *unknown.begin()));
  }
  kill_and_wait(running(commands));
  then(cluster, nodes);
}

bool listens(EventLoop& loop, const Address& address) {
  bool connected = false;
  const Pending dial = net::dial(loop.io(), loop.runtime(), address, {}, [&](const auto& stream) {
    connected = stream.ok();
    loop.stop();
  });
  loop.run();
  return connected;
}

}  // namespace

void run_up(UpOptions options) {
  options.dir = fs::weakly_canonical(fs::absolute(options.dir));
  if (!options.tls.empty()) options.tls = fs::absolute(options.tls);
  const StopSignals signals;
  const auto cluster = start(options, signals);
  announce(cluster, options);
  if (!options.detach) stay_with(cluster, options.dir, signals);
}

void run_down(const std::string& dir) {
  const auto record = record_in(dir);
  if (!record) {
    fmt::print("There is no cluster in {}.\n", dir);
    return;
  }
  const auto locked = lock(dir);
  // The processes and arenas of a copy are the original's. If the original has gone, they may be
  // this folder's, and nobody could end them once its record is deleted.
  if (const auto cluster = LocalCluster::load(*record);
      !is_at_home(cluster, *record) && (fs::exists(cluster.data) || !cluster.has_remains())) {
    fs::remove_all(dir / fs::path(cluster.data).filename());
    fs::remove(*record);
    fmt::print("The data in {} is gone. It came from {}, which was left alone.\n", dir,
               cluster.home().string());
    return;
  }
  take_down(load_at_home(*record), *record);
  fmt::print("The cluster in {} has stopped, and its data is gone.\n", dir);
}

void run_kill(const std::string& dir, const std::vector<std::string>& names, bool wipe) {
  kill_nodes(dir, names, [&](LocalCluster&, const auto& nodes) {
    for (const LocalProcess* node : nodes) {
      if (wipe) fs::remove(node->arena);
      fmt::print("killed {} in {}{}\n", node->name, node->rack,
                 wipe ? ", and wiped its memory" : "");
    }
  });
}

void run_restart(const std::string& dir, const std::vector<std::string>& names) {
  const StopSignals signals;
  kill_nodes(dir, names, [&](LocalCluster& cluster, const auto& nodes) {
    for (LocalProcess* node : nodes) {
      std::error_code no_log;
      fs::rename(node->log, node->log + ".old", no_log);
      start_process(*node);
    }
    cluster.save(fs::path(dir) / kReadyFile);
    EventLoop loop;
    const Time deadline = Time::clock::now() + kStartTimeout;
    for (const LocalProcess* node : nodes) {
      await([&] { return listens(loop, node->address); }, cluster, signals, deadline,
            node->name + " did not start; see " + node->log);
      fmt::print("restarted {} in {}\n", node->name, node->rack);
    }
  });
}

}  // namespace shardkeep::cli
