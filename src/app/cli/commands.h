// The commands of the `shardkeep` program, and their options. main.cc has their flags and help.
// A command that fails throws a FatalError.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "shardkeep/client.h"
#include "wire/message.pb.h"

namespace CLI {
class App;
}

namespace shardkeep {
struct NodeConfig;
}

namespace shardkeep::cli {

// In found.cc. Prints the cluster's id, which it draws unless the settings have one.
void run_found(const NodeConfig& config, std::chrono::milliseconds timeout);

// In up.cc: a whole cluster of separate processes on loopback.
struct UpOptions {
  std::string dir;
  int racks = 20;
  int nodes_per_rack = 1;
  uint64_t memory_bytes = 0;  // 0 is the default, for this and the next two.
  uint64_t disk_bytes = 0;
  uint32_t tolerance = 0;
  int etcd_members = 1;
  std::string tls;  // The folder of credentials, if any.
  // Returns once the cluster is ready, as a script needs. It is off so that Ctrl-C leaves nothing
  // running. There is no gain to measure, and no entry in the journal.
  bool detach = false;
};

// `dir`/cluster.json appears once the cluster is ready. A failed start leaves only its logs.
void run_up(UpOptions options);

void run_down(const std::string& dir);

// These take the names of racks or nodes. A killed node keeps its arena, as after a crash, unless
// it is wiped, as after a power cut. A restart kills the node first if it is running.
void run_kill(const std::string& dir, const std::vector<std::string>& names, bool wipe);
void run_restart(const std::string& dir, const std::vector<std::string>& names);

// In status.cc.
// `json` is for scripts, and `watch` for a terminal. They only choose the form of the output, as do
// `is_long` and the `json` below, so there is no gain to measure, and no entry in the journal.
struct StatusOptions {
  bool json = false;
  bool watch = false;
};

// Fails only if no seed answers.
void run_status(const ClientOptions& cluster, const StatusOptions& options);

// In files.cc and sessions.cc, which use nothing but the public API.
// The switches here and in GetOptions are those of shardkeep/types.h, which explains them.
struct PutOptions {
  std::string file;
  bool critical = false;
  std::string name;
  size_t block_bytes = kUsualBlockBytes;
  std::optional<std::chrono::milliseconds> ttl;  // Zero is none. If empty, a session keeps its own.
  bool evictable = false;
  bool forkable = false;
  std::string owner;
  bool replace = false;
};

struct GetOptions {
  std::string file = "-";
  bool critical = false;
  bool salvage = false;
  std::optional<uint64_t> snapshot;
};

struct ListOptions {
  std::string prefix;
  std::optional<std::string> owner;
  bool is_long = false;
  bool versions = false;
  std::optional<uint64_t> snapshot;
};

void run_put(const ClientOptions& cluster, const std::string& name, const PutOptions& options);
void run_get(const ClientOptions& cluster, const std::string& name, const GetOptions& options);
void run_export(const ClientOptions& cluster, const std::string& name, const GetOptions& options);
void run_import(const ClientOptions& cluster, const std::string& name, const std::string& file,
                bool replace);
void run_ls(const ClientOptions& cluster, const std::string& name, const ListOptions& options);
// Prints a session's options. With `ttl`, it first takes the session from its owner and sets that.
void run_options(const ClientOptions& cluster, const std::string& name,
                 std::optional<std::chrono::milliseconds> ttl, bool json);
// These two go on after a failure, and then fail as the first has.
void run_rm(const ClientOptions& cluster, const std::vector<std::string>& names);
void run_rm_lost(const ClientOptions& cluster, const std::string& prefix);
void run_du(const ClientOptions& cluster, const UsageOptions& options, bool json);
// Makes a session writable again, and says what may be missing from it.
void run_recover(const ClientOptions& cluster, const std::string& name);

// In bench.cc: writes, resumes and reads sessions of its own, and reports how fast that went.
struct BenchOptions {
  uint32_t sessions = 8;
  uint64_t session_bytes = 0;  // With 0, the size is chosen to fit the cluster.
  size_t block_bytes = kUsualBlockBytes;
  double critical_share = 0.125;  // Of each session's blocks. The last ones are critical.
  uint32_t rounds = 5;            // Of each phase after the writing.
  bool json = false;
};

// Deletes its sessions however it ends. After SIGINT, SIGTERM or SIGHUP it then ends the process by
// that signal. Throws if the cluster returned wrong data, for which there is no ErrorCode.
void run_bench(const ClientOptions& cluster, BenchOptions options);

// In admin.cc: `drain`, `undrain`, `repair`, `eviction`, `forget` and `ok-to-stop`.
void run_admin(const ClientOptions& cluster, const wire::Steer& steer);

// Forgets these nodes, and all nodes of these racks, provided that nobody hears them.
void run_forget(const ClientOptions& cluster, const std::vector<std::string>& names);

// Fails, with the reasons, unless it is safe to stop the node or rack of this name now.
void run_ok_to_stop(const ClientOptions& cluster, const std::string& name, bool only_asks);

// In accept_restore.cc. core/epoch/procedure.h explains the flags.
struct AcceptFlags {
  bool even_if_unnoticed = false;
  bool without_newer_nodes = false;
  bool frees_later_sessions = false;
  bool waits_for_nodes = false;
};
void run_accept_restore(const ClientOptions& cluster, AcceptFlags flags);

// In forks.cc: `snapshot`, `snapshots`, `fork`, `rewind` and `drop`.
void add_fork_commands(CLI::App& app);

// In serve.cc. Adds the flags of `serve` to a command that has those of a client.
void make_serve_command(CLI::App& command, const ClientOptions& cluster);

// In secrets.cc: `certs`, `keys` and `token`. They work on a folder, and talk to no cluster.
void add_secret_commands(CLI::App& app);

// Treats each key of a TOML file as the flag of that name, unless that flag was given. So a setting
// is declared, checked and explained in one place. Keys that only `other` has are left out.
// Returns a complaint if a name is written as a number that reads otherwise, or else nothing.
std::string apply_config_file(const std::string& path, CLI::App& command,
                              const CLI::App* other = nullptr);
// Reads only the setting `etcd` from such a file.
std::vector<std::string> etcd_in(const std::string& path);

}  // namespace shardkeep::cli
