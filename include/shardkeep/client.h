// Client, the entry point of the library. It creates, resumes, opens, lists and deletes sessions.
//
// One client serves any number of sessions and threads, which share its connections. session.h
// describes the conventions that all calls follow: threads, callbacks and buffers.
#pragma once

#include <chrono>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "shardkeep/result.h"
#include "shardkeep/session.h"
#include "shardkeep/slow_call.h"
#include "shardkeep/types.h"

namespace shardkeep {

struct ClientOptions {
  // The cluster's id and the addresses of some of its nodes, as "ID@host:port,host:port,...". Any
  // nodes will do, and some may be down. If this is empty, the client uses the environment variable
  // SHARDKEEP_SEEDS, or else the local cluster that `shardkeep up` started with its defaults.
  std::string seeds;
  // The timeout of each call that does not set its own.
  std::chrono::milliseconds timeout{30'000};
  // For a secure cluster: an access token from `shardkeep token`, and the path of the cluster's
  // ca.pem. If these are empty, the client uses the environment variables SHARDKEEP_TOKEN and
  // SHARDKEEP_TLS. The token names a tenant, and each tenant has its own namespace of sessions.
  // With `tls` "off", the client ignores both variables, and reaches a cluster without TLS.
  std::string token = {};
  std::string tls = {};
  // The DSCP marks on the client's packets: "off", or changes to the defaults such as
  // "critical=26,bulk=10". If this is empty, the client uses the variable SHARDKEEP_DSCP.
  std::string dscp = {};
  // The cluster's id, if the seeds lack it, or a name that the cluster must have. If this is empty,
  // the client uses the variable SHARDKEEP_CLUSTER.
  std::string cluster = {};
  // Names the cause of each call that has taken at least `slow_after`, other than `await_changes`.
  // It runs on the client's thread just before the call ends, so it must return quickly. It is off
  // because it costs each request an allocation. Turn it on to learn why calls are slow
  // (journal/decisions/libraries/slow-calls.md).
  std::function<void(const SlowCall&)> on_slow_call = {};
  std::chrono::milliseconds slow_after{1000};
};

// Copies of a Client refer to the same client. It stays alive until the last copy and the last of
// its sessions have been destroyed, and the last of its calls has ended.
class Client {
 public:
  struct Impl;

  // Validates the options and starts the client's thread. It contacts no node, because connections
  // are opened by the first call that needs them. An unreachable cluster therefore shows as a
  // failure of that call. Fails with kUnavailable if the process has no descriptor or thread left.
  static Result<Client> connect(const ClientOptions& options = {});

  // Creates an empty session and returns the handle that owns it. Fails with kExists if the name is
  // taken.
  Result<Session> create(const std::string& name, CreateOptions options = {});
  Call create_async(const std::string& name, CreateOptions options, Callback<Session> done);

  // Takes ownership of an existing session. Once this returns, the previous owner is fenced: its
  // reads and writes fail with kFenced.
  //
  // It ends once the first critical blocks can be read, and lists the rest of a long session in the
  // background (see Session::await_listing).
  Result<Session> resume(const std::string& name, Timeout timeout = {});
  Call resume_async(const std::string& name, Timeout timeout, Callback<Session> done);
  // The same with a label or a condition. These are templates only so that `{}` means a Timeout.
  template <typename = void>
  Result<Session> resume(const std::string& name, ResumeOptions options) {
    return claim(name, std::move(options));
  }
  template <typename = void>
  Call resume_async(const std::string& name, ResumeOptions options, Callback<Session> done) {
    return claim_async(name, std::move(options), std::move(done));
  }

  // Returns the sessions that have one of these labels, sorted by name. It may be 10 s late: a
  // conditional resume makes a stale entry safe, and asking again finds a missing one. It fails
  // with kUnavailable if so many nodes are silent that it could miss a session.
  Result<std::vector<Claim>> owned_by(std::vector<std::string> owners, Timeout timeout = {});
  Call owned_by_async(std::vector<std::string> owners, Timeout timeout,
                      Callback<std::vector<Claim>> done);

  // Opens a read-only handle. The session's owner keeps its ownership.
  Result<Session> open(const std::string& name, OpenOptions options = {});
  Call open_async(const std::string& name, OpenOptions options, Callback<Session> done);

  // Opens a read-only handle on a snapshot. It never changes, and does not keep the snapshot: once
  // that has gone, reads may fail with kNotFound.
  Result<Session> open_snapshot(const Snapshot& snapshot, Timeout timeout = {});
  Call open_snapshot_async(const Snapshot& snapshot, Timeout timeout, Callback<Session> done);

  // As `create`, for a session that starts with the snapshot's blocks, and with their names, pins
  // and versions. It copies none, unless it would have more than 32 ancestors. It inherits no
  // option, and nothing that is done to its parent or its siblings changes it. It counts as a use
  // of the parent. Fails with kNotFound if the snapshot has gone.
  Result<Session> fork(const Snapshot& from, const std::string& name, CreateOptions options = {});
  Call fork_async(const Snapshot& from, const std::string& name, CreateOptions options,
                  Callback<Session> done);

  // Returns the session's snapshots, oldest first.
  Result<std::vector<Snapshot>> snapshots(const std::string& name, Timeout timeout = {});
  Call snapshots_async(const std::string& name, Timeout timeout,
                       Callback<std::vector<Snapshot>> done);

  // Drops a snapshot. Its children keep their blocks. Fails with kNotFound if it has gone already.
  Status drop(const Snapshot& snapshot, Timeout timeout = {});
  Call drop_async(const Snapshot& snapshot, Timeout timeout, Callback<Ok> done);

  // Makes a session whose end is lost writable again, in the state that `salvage` shows.
  // Acknowledged writes may be missing from it, and all of its handles are fenced. Any other
  // session is left alone. While any of its nodes is only silent, this fails with kLostForNow and
  // names the nodes to start or to forget.
  Result<Recovery> recover(const std::string& name, RecoverOptions options = {});
  Call recover_async(const std::string& name, RecoverOptions options, Callback<Recovery> done);

  // Returns the names of the sessions that start with `prefix`, sorted.
  Result<std::vector<std::string>> sessions(const std::string& prefix = "", Timeout timeout = {});
  Call sessions_async(const std::string& prefix, Timeout timeout,
                      Callback<std::vector<std::string>> done);
  // The same for any number of sessions. It calls `take` on this thread with up to a thousand names
  // at a time, and the timeout applies to each such page.
  Status sessions_by_page(const std::string& prefix,
                          const std::function<void(std::vector<std::string>)>& take,
                          Timeout timeout = {});

  // Fences the owner and deletes the session, even if its end is lost. While silent nodes could be
  // serving it, this fails with kLostForNow and names the nodes to start or to forget.
  Status remove(const std::string& name, RemoveOptions options = {});
  Call remove_async(const std::string& name, RemoveOptions options, Callback<Ok> done);

  // Deletes the sessions that start with `prefix` and whose end is lost for good, so that a resume
  // of them fails with kLost. The timeout applies to each session. If `on_removed` is given, it
  // runs on the client's thread as each session goes.
  Result<LostSessions> remove_lost(const std::string& prefix, Timeout timeout = {},
                                   std::function<void(const std::string&)> on_removed = {});
  Call remove_lost_async(const std::string& prefix, Timeout timeout, Callback<LostSessions> done);

  // Adds up what all nodes hold of the sessions that this client may use. It needs no etcd.
  Result<Usage> usage(UsageOptions options = {});
  Call usage_async(UsageOptions options, Callback<Usage> done);

  // Replaces the access token with another of the same tenant, once a node has accepted it. Its
  // limits hold from then on. Calls in progress go on, and all handles stay, also those whose calls
  // have failed with kDenied. After an error the old token stays in force.
  Status set_token(const std::string& token, Timeout timeout = {});
  Call set_token_async(const std::string& token, Timeout timeout, Callback<Ok> done);

  // Returns counters of what this client has done so far, such as "net.bytes_received",
  // "net.bytes_sent", "read.hedges" and "write.hedges". Counters that are still 0 are omitted.
  //
  // Each kind of call, such as "read", "write" or "resume", has the counters "call.<kind>.count",
  // ".errors" and ".microseconds" (the total time). It also has a cumulative histogram:
  // ".within_us.250", ".within_us.500" and so on count the calls that took at most that long.
  std::map<std::string, uint64_t> counters() const;

  // Cancels the calls in progress, as Call::cancel does, and closes the client's handles. Later
  // calls fail with kInvalid. The sessions stay in the cluster.
  void close();

 private:
  friend class Importer;
  explicit Client(std::shared_ptr<Impl> impl);
  Result<Session> claim(const std::string& name, ResumeOptions options);
  Call claim_async(const std::string& name, ResumeOptions options, Callback<Session> done);
  std::shared_ptr<Impl> impl_;
};

}  // namespace shardkeep
