// Helpers for scenario tests. A call returns a Future at once, and reading that runs the world
// until the answer is there. So `a.append("x").ok()` blocks, while a Future that is only kept
// leaves its call in progress.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/check.h"
#include "sim/cluster/cluster.h"
#include "sim/world/match.h"

namespace shardkeep::sim {

inline constexpr Duration kScriptTimeout = 30s;

template <typename T>
class Future {
 public:
  explicit Future(World& world) : world_(&world) {}

  Callback<T> callback() const {
    return [result = result_](Result<T> answer) { *result = std::move(answer); };
  }

  bool is_ready() const { return result_->has_value(); }
  Result<T> wait() const {
    check(world_->run_until([&] { return is_ready(); }, 1h), "a call that is waited for ends");
    return **result_;
  }
  bool ok() const { return wait().ok(); }
  // "ok", or the error's name: "lost", "fenced"...
  std::string outcome() const { return ok() ? "ok" : std::string(name_of(wait().error().code)); }
  T operator*() const {
    const Result<T> result = wait();
    check(result.ok(), result ? "" : result.error().message);
    return *result;
  }

 private:
  World* world_;
  std::shared_ptr<std::optional<Result<T>>> result_ = std::make_shared<std::optional<Result<T>>>();
};

// A commit whose blocks are text.
struct TextCommit {
  // Draws one for a session that has these blocks, and applies it to them.
  static TextCommit draw(Random& random, std::vector<std::string>& blocks,
                         const std::function<std::string()>& next_text);
  Change change() const;  // It keeps a copy of the texts.

  std::optional<uint32_t> truncate = {};
  std::map<uint32_t, std::string> writes = {};
  std::vector<std::string> appends = {};
  std::vector<std::string> names = {};  // Of the first appends.
  std::optional<bool> critical = {};
};

// A handle on a session whose blocks are text.
class ScriptedSession {
 public:
  static Future<ScriptedSession> create(Client& client, const std::string& session,
                                        CreateOptions options = {});
  static Future<ScriptedSession> resume(Client& client, const std::string& session,
                                        const ResumeOptions& options = {});
  static Future<ScriptedSession> open(Client& client, const std::string& session,
                                      OpenOptions options = {});
  static Future<Ok> remove(Client& client, const std::string& session, RemoveOptions options = {});
  static Future<ScriptedSession> fork(Client& client, const Snapshot& from,
                                      const std::string& session, CreateOptions options = {});
  static Future<ScriptedSession> open_snapshot(Client& client, const Snapshot& snapshot);
  static Future<std::vector<Snapshot>> snapshots(Client& client, const std::string& session);
  static Future<Ok> drop(Client& client, const Snapshot& snapshot);

  Future<uint32_t> append(std::string text, WriteOptions options = {});
  Future<uint32_t> write(uint32_t index, std::string text, WriteOptions options = {});
  Future<uint32_t> truncate(uint32_t blocks);
  Future<uint32_t> demote(uint32_t index);
  // The result is the session's length.
  Future<uint32_t> commit(const TextCommit& commit, Duration timeout = kScriptTimeout);
  Future<Ok> set_ttl(std::chrono::milliseconds ttl, Duration timeout = kScriptTimeout);
  Future<Ok> release();
  Future<Snapshot> snapshot(const SnapshotOptions& options = {});
  Future<uint32_t> rewind(const Snapshot& to);  // The result is the session's length.
  Future<std::optional<Changes>> await_changes(Duration timeout = kScriptTimeout);
  Future<std::string> read(uint32_t index);

  // Reads every block. One that cannot be read is its error's name in brackets: "<lost>". If the
  // handle cannot be refreshed, that error is all there is.
  std::vector<std::string> blocks();

  // This idle owner, as a snapshot of its machine has it once that runs as `client`.
  ScriptedSession copy_to(Client& client) const { return {client, client.copy_of(handle())}; }

  Handle& handle() const;
  void close() { client_->close(handle_.lock()); }
  Client& client() const { return *client_; }
  Host& host() const { return client_->host(); }

 private:
  ScriptedSession(Client& client, const HandlePtr& handle) : client_(&client), handle_(handle) {}
  static Callback<HandlePtr> adopting(Client& client, const Future<ScriptedSession>& future);
  Future<uint32_t> change(Change::Kind kind, uint32_t index, std::string text,
                          WriteOptions options);

  Client* client_;
  std::weak_ptr<Handle> handle_;
};

// Speaks the protocol by hand, and runs the world until the reply has come.
wire::Reply ask(Client& client, Node& node, const wire::Request& request);

// As `shardkeep forget` does: waits until the others have the nodes as down, and forgets them.
// Returns false if that is still refused after a minute.
[[nodiscard]] bool forget(Cluster& cluster, const std::vector<Node*>& nodes);

// Ways in which a node restarts at once as a new incarnation, which makes its sessions roll.
void restart_without_witness(Node& node);
void restart_empty(Node& node);
// All lose their power before the first gets it back.
void power_cycle(const std::vector<Node*>& nodes);

// The nodes that hold an extent's slots, in the order of the slots.
std::vector<Node*> holders_of(Cluster& cluster, const wire::Extent& extent);
// Those of the session's open extent.
std::vector<Node*> holders_of(Cluster& cluster, const std::string& session);
// The hosts of `count` of them, from `first` on.
std::vector<Host*> hosts_of(const std::vector<Node*>& nodes, size_t first = 0,
                            size_t count = SIZE_MAX);

}  // namespace shardkeep::sim
