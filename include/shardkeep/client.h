// The way into a cluster. One client serves any number of sessions and threads over shared
// connections. The conventions for calls are in session.h.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "shardkeep/result.h"
#include "shardkeep/session.h"
#include "shardkeep/types.h"

namespace shardkeep {

struct ClientOptions {
  // "host:port,host:port,...": any nodes of the cluster; some may be dead. Left empty: the variable
  // SHARDKEEP_SEEDS, or else the cluster of a plain `shardkeep up`.
  std::string seeds;
  std::chrono::milliseconds timeout{30'000};
  // For a secure cluster: a token from `shardkeep token`, and the path of the cluster's ca.pem.
  // Left empty: the variables SHARDKEEP_TOKEN and SHARDKEEP_TLS. Each tenant has session names of
  // its own.
  std::string token = {};
  std::string tls = {};
};

// Copies refer to the same client, which lives as long as any copy or any of its sessions.
class Client {
 public:
  struct Impl;

  // Checks the options and starts the client's thread. Nodes are dialled when a call needs them.
  static Result<Client> connect(const ClientOptions& options = {});

  Result<Session> create(const std::string& name, CreateOptions options = {});
  void create_async(const std::string& name, CreateOptions options, Callback<Session> done);

  // Becomes the session's owner. Once it returns, the old owner can neither write nor read.
  Result<Session> resume(const std::string& name, Timeout timeout = {});
  void resume_async(const std::string& name, Timeout timeout, Callback<Session> done);

  // A read-only handle, which fences nobody.
  Result<Session> open(const std::string& name, OpenOptions options = {});
  void open_async(const std::string& name, OpenOptions options, Callback<Session> done);

  // The names that start with `prefix`, sorted.
  Result<std::vector<std::string>> sessions(const std::string& prefix = "", Timeout timeout = {});
  void sessions_async(const std::string& prefix, Timeout timeout,
                      Callback<std::vector<std::string>> done);

  // Fences the owner and deletes the session.
  Status remove(const std::string& name, RemoveOptions options = {});
  void remove_async(const std::string& name, RemoveOptions options, Callback<Ok> done);

  // What this client has done so far: "net.bytes_received", "net.bytes_sent", "read.hedges",
  // "write.hedges", ... One that is still 0 is left out. For each kind of call, such as "read",
  // "write" or "resume", there are "call.read.count", ".errors", ".microseconds" (their sum), and a
  // histogram: ".within_us.250", ".within_us.500", ... count those that took at most so long.
  std::map<std::string, uint64_t> counters() const;

 private:
  explicit Client(std::shared_ptr<Impl> impl);
  std::shared_ptr<Impl> impl_;
};

}  // namespace shardkeep
