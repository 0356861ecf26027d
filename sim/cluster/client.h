// A machine that runs sessions: the client library's core, without its thread and its sockets.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "core/epoch/procedure.h"
#include "core/session/handle.h"
#include "sim/world/world.h"

namespace shardkeep::sim {

using HandlePtr = std::shared_ptr<Handle>;

// It owns its handles. Keep only weak pointers to them: they go when the process dies.
class Client {
 public:
  Client(World& world, const std::string& name, std::vector<Address> seeds, Limits limits);
  ~Client();

  void create(const std::string& name, const CreateOptions& options, Duration timeout,
              Callback<HandlePtr> done);
  void resume(const std::string& name, Duration timeout, Callback<HandlePtr> done);
  void claim(const std::string& name, const ResumeOptions& options, Duration timeout,
             Callback<HandlePtr> done);
  void owned_by(const std::vector<std::string>& labels, Duration timeout,
                Callback<std::vector<Claim>> done);
  void open(const std::string& name, const OpenOptions& options, Duration timeout,
            Callback<HandlePtr> done);
  void remove(const std::string& name, const RemoveOptions& options, Duration timeout,
              Callback<Ok> done);
  void recover(const std::string& name, const RecoverOptions& options, Duration timeout,
               Callback<Recovery> done);
  void fork(const Snapshot& from, const std::string& name, const CreateOptions& options,
            Duration timeout, Callback<HandlePtr> done);
  void open_snapshot(const Snapshot& snapshot, Duration timeout, Callback<HandlePtr> done);
  void snapshots(const std::string& name, Duration timeout, Callback<std::vector<Snapshot>> done);
  void drop(const Snapshot& snapshot, Duration timeout, Callback<Ok> done);
  // At its own seeds.
  void accept_rollback(epoch::AcceptOptions options, Callback<epoch::Acceptance> done);
  // What a snapshot of an idle owner's machine would have of its handle.
  HandlePtr copy_of(const Handle& owner);
  void close(const HandlePtr& handle);

  // Callbacks that are owed never run.
  void crash();
  void restart(int64_t skew_ppm = 0);

  Host& host() const { return host_; }
  Process& process() { return *process_; }
  Context& context() { return *context_; }

 private:
  template <typename T, typename Start>
  void run(Callback<T> done, Start start);
  Callback<std::unique_ptr<Handle>> keeping(Callback<HandlePtr> done);

  World& world_;
  Host& host_;
  const std::vector<Address> seeds_;
  const Limits limits_;
  Process* process_ = nullptr;
  std::unique_ptr<Context> context_;
  std::vector<HandlePtr> handles_;
  std::map<uint64_t, Pending> calls_;
  uint64_t calls_made_ = 0;
};

}  // namespace shardkeep::sim
