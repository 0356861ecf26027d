#include "app/cli/up.h"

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
#include "app/cli/layout.h"
#include "app/client/seeds.h"
#include "app/daemon/disk.h"
#include "io/crypto/tls.h"
#include "io/etcd/etcd.h"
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
    for (const int signal : {SIGINT, SIGTERM, SIGHUP}) sigaddset(&signals_, signal);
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

Status take_down(const LocalCluster& cluster, const fs::path& record) {
  auto destroyed = cluster.destroy();
  if (destroyed) fs::remove(record);
  return destroyed;
}

Result<File> lock(const fs::path& dir) {
  auto folder = File::open(dir, O_RDONLY | O_DIRECTORY);
  if (!folder || folder->try_lock()) return folder;
  return Error{ErrorCode::kExists, "another command is at work in " + dir.string()};
}

// Removes what a reboot has left of an earlier cluster, but refuses if that may still hold data.
Status clear_for_start(const fs::path& dir) {
  const auto record = record_in(dir);
  if (!record) return Ok{};
  const auto old = LocalCluster::load(*record);
  if (!old) return old.error();
  if (!old->has_remains()) return take_down(*old, *record);
  return Error{ErrorCode::kExists,
               fmt::format("there is a cluster in {0} already: end it with `shardkeep down --dir "
                           "{0}`, or choose another --dir",
                           dir.string())};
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
Status await(const std::function<bool()>& is_ready, const LocalCluster& cluster,
             const StopSignals& signals, Time deadline, const std::string& if_late) {
  while (!is_ready()) {
    if (const LocalProcess* dead = reap(cluster)) {
      return Error{ErrorCode::kUnavailable,
                   fmt::format("{} did not start. {} ends with: {}", dead->name, dead->log,
                               last_line(dead->log))};
    }
    if (signals.arrive_within(50ms)) return Error{ErrorCode::kUnavailable, "interrupted"};
    if (Time::clock::now() > deadline) return Error{ErrorCode::kUnavailable, if_late};
  }
  return Ok{};
}

Status spawn_all(std::vector<LocalProcess>& processes) {
  for (LocalProcess& process : processes) {
    const auto pid = spawn(process.command, process.log);
    if (!pid) return pid.error();
    process.pid = *pid;
  }
  return Ok{};
}

// etcd starts first, because a node that starts before it logs warnings.
Status start_processes(LocalCluster& cluster, const std::shared_ptr<Tls>& tls,
                       const StopSignals& signals) {
  EventLoop loop({.tls = tls});
  const Time deadline = Time::clock::now() + kStartTimeout;
  if (auto spawned = spawn_all(cluster.etcd); !spawned) return spawned;
  for (const LocalProcess& member : cluster.etcd) {
    const auto kv = etcd_member(loop.io(), (tls ? "https://" : "") + member.address, tls.get());
    if (!kv) return kv.error();
    auto ready = await([&] { return has_quorum(loop, **kv); }, cluster, signals, deadline,
                       "etcd did not become ready; see " + member.log);
    if (!ready) return ready;
  }
  if (auto spawned = spawn_all(cluster.nodes); !spawned) return spawned;
  return await([&] { return all_know_each_other(loop, cluster); }, cluster, signals, deadline,
               "the cluster did not become ready; see " + cluster.nodes.front().log);
}

Status launch(LocalCluster& cluster, const UpOptions& options, const StopSignals& signals) {
  const fs::path dir = options.dir;
  const auto tls = options.tls.empty() ? std::shared_ptr<Tls>() : Tls::for_node(options.tls);
  if (!tls) return tls.error();
  if (auto saved = cluster.save(dir / kStartingFile); !saved) return saved;
  for (const fs::path& folder : {dir / "logs", fs::path(cluster.data)}) {
    if (auto made = make_directories(folder); !made) return made;
  }
  if (auto started = start_processes(cluster, *tls, signals); !started) return started;
  if (auto saved = cluster.save(dir / kStartingFile); !saved) return saved;
  fs::rename(dir / kStartingFile, dir / kReadyFile);
  return Ok{};
}

Result<LocalCluster> start(const UpOptions& options, const StopSignals& signals) {
  const fs::path dir = options.dir;
  if (auto made = make_directories(dir); !made) return made.error();
  const auto locked = lock(dir);
  if (!locked) return locked.error();
  if (auto cleared = clear_for_start(dir); !cleared) return cleared.error();
  auto layout = lay_out_cluster(options);
  if (!layout) return layout.error();

  const Status launched = launch(layout->cluster, options, signals);
  if (launched) return std::move(layout->cluster);
  std::ignore = take_down(layout->cluster, dir / kStartingFile);  // The first error says more.
  return launched.error();
}

void announce(const LocalCluster& cluster, const UpOptions& options) {
  fmt::print("{} nodes in {} racks are ready. {}/cluster.json describes them.\n",
             cluster.nodes.size(), options.racks, options.dir);
  const bool is_default = options.dir == fs::weakly_canonical(default_cluster_dir());
  if (!is_default) fmt::print("export SHARDKEEP_SEEDS={}\n", fmt::join(cluster.seeds(), ","));
  if (!options.tls.empty()) {
    fmt::print("export SHARDKEEP_TLS={0} SHARDKEEP_TOKEN=$(shardkeep token {0} --admin)\n",
               options.tls);
  }
  fmt::print("The status page is at http://{}/\n", cluster.nodes.back().http);
  fmt::print("Try `shardkeep status`. {} stops the cluster and deletes its data.\n",
             !options.detach ? "Ctrl-C"
             : is_default    ? "`shardkeep down`"
                             : "`shardkeep down --dir " + options.dir + "`");
  std::fflush(stdout);
}

// Waits for a signal, or a `down` from elsewhere. Nodes that die are not restarted, so that the
// user can try out failures.
Status stay_with(const LocalCluster& cluster, const fs::path& dir, const StopSignals& signals) {
  while (!signals.arrive_within(200ms)) {
    const bool taken_down = !fs::exists(cluster.data);
    while (const LocalProcess* dead = reap(cluster)) {
      if (!taken_down) spdlog::warn("{} has exited", dead->name);
    }
    if (taken_down) return Ok{};
  }
  auto stopped = take_down(cluster, dir / kReadyFile);
  while (reap(cluster) != nullptr) continue;
  return stopped;
}

// Kills the named nodes, and lets `then` deal with them while no other command is at work.
Status kill_nodes(const fs::path& dir, const std::vector<std::string>& names,
                  const std::function<Status(LocalCluster&, std::vector<LocalProcess*>&)>& then) {
  if (!fs::exists(dir / kReadyFile)) {
    return Error{ErrorCode::kNotFound,
                 "there is no cluster in " + dir.string() + ": start one with `shardkeep up`"};
  }
  const auto locked = lock(dir);
  if (!locked) return locked.error();
  auto cluster = LocalCluster::load(dir / kReadyFile);
  if (!cluster) return cluster.error();
  std::set<std::string> unknown(names.begin(), names.end());
  std::vector<LocalProcess*> nodes;
  std::vector<Command> commands;
  for (LocalProcess& node : cluster->nodes) {
    if (std::ranges::count(names, node.rack) + std::ranges::count(names, node.name) == 0) continue;
    unknown.erase(node.rack);
    unknown.erase(node.name);
    nodes.push_back(&node);
    commands.push_back(node.command);
  }
  if (!unknown.empty()) {
    return Error{ErrorCode::kNotFound, fmt::format("no rack or node is named '{}': `shardkeep "
                                                   "status` lists them",
                                                   *unknown.begin())};
  }
  if (auto killed = kill_and_wait(running(commands)); !killed) return killed;
  return then(*cluster, nodes);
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

Status run_up(UpOptions options) {
  options.dir = fs::weakly_canonical(fs::absolute(options.dir));
  if (!options.tls.empty()) options.tls = fs::absolute(options.tls);
  const StopSignals signals;
  const auto cluster = start(options, signals);
  if (!cluster) return cluster.error();
  announce(*cluster, options);
  return options.detach ? Ok{} : stay_with(*cluster, options.dir, signals);
}

Status run_down(const std::string& dir) {
  const auto record = record_in(dir);
  if (!record) {
    fmt::print("There is no cluster in {}.\n", dir);
    return Ok{};
  }
  const auto locked = lock(dir);
  if (!locked) return locked.error();
  const auto cluster = LocalCluster::load(*record);
  if (!cluster) return cluster.error();
  if (auto stopped = take_down(*cluster, *record); !stopped) return stopped;
  fmt::print("The cluster in {} has stopped, and its data is gone.\n", dir);
  return Ok{};
}

Status run_kill(const std::string& dir, const std::vector<std::string>& names, bool wipe) {
  return kill_nodes(dir, names, [&](LocalCluster&, const auto& nodes) -> Status {
    for (const LocalProcess* node : nodes) {
      if (wipe) fs::remove(node->arena);
      fmt::print("killed {} in {}{}\n", node->name, node->rack,
                 wipe ? ", and wiped its memory" : "");
    }
    return Ok{};
  });
}

Status run_restart(const std::string& dir, const std::vector<std::string>& names) {
  const StopSignals signals;
  return kill_nodes(dir, names, [&](LocalCluster& cluster, const auto& nodes) -> Status {
    for (LocalProcess* node : nodes) {
      std::error_code no_log;
      fs::rename(node->log, node->log + ".old", no_log);
      const auto pid = spawn(node->command, node->log);
      if (!pid) return pid.error();
      node->pid = *pid;
    }
    if (auto saved = cluster.save(fs::path(dir) / kReadyFile); !saved) return saved;
    EventLoop loop;
    const Time deadline = Time::clock::now() + kStartTimeout;
    for (const LocalProcess* node : nodes) {
      auto started = await([&] { return listens(loop, node->address); }, cluster, signals, deadline,
                           node->name + " did not start; see " + node->log);
      if (!started) return started;
      fmt::print("restarted {} in {}\n", node->name, node->rack);
    }
    return Ok{};
  });
}

}  // namespace shardkeep::cli
