// A simulated machine that runs a node. Its memory persists from one run of the process to the
// next.
#pragma once

#include <memory>
#include <vector>

#include "core/server/server.h"
#include "core/store/witness.h"
#include "sim/cluster/drive.h"
#include "sim/etcd/etcd.h"
#include "sim/world/world.h"

namespace shardkeep::sim {

using Memory = std::vector<std::byte>;

class Node {
 public:
  Node(World& world, Etcd& etcd, NodeIdentity identity, ServerSettings settings,
       size_t arena_bytes);
  ~Node();

  // With whatever is in its memory.
  void start(int64_t skew_ppm = 0);
  // The same, for a node that may refuse its flags.
  Status try_start(int64_t skew_ppm = 0);
  // What `shardkeep node` does before it gives up for lack of its storage. It runs the world.
  void ask_whether_it_is_forgotten();
  // The process dies; the memory and its witness stay.
  void crash();
  // The process ends once it has left its stop notice, or has given up on that.
  void stop_cleanly();
  // Callers get no answer, whereas after a crash they are refused. The memory is lost.
  void power_off();
  void power_on();
  void restore_power();  // The same, but the process does not start.

  // These need a node that is down.
  void wipe();
  void set_memory(Memory memory);
  void lose_witness() { witness_ = {}; }  // As when a container is made anew around the arena.
  // Another machine takes its name and its address. This, `change_arena`, `remove_disk` and another
  // image on the drive are meant, so the node has `--replace` until it has registered (R23).
  void replace_identity();
  // Changes `--arena` to a second file, or back. The other file and its witness stay as they are.
  void change_arena();
  // A new name for the host means a new address.
  void change_host(const std::string& name, const std::string& rack);

  // From its next run on. A disk outlives `power_off` and `wipe`.
  void add_disk(size_t bytes);
  void remove_disk();
  bool has_disk() const { return drive_.has_value(); }
  Drive& drive() { return drive_.value(); }

  Duration rolled_back_at() const { return rolled_back_at_; }  // By `set_memory`.
  ByteSpan memory() { return memory_; }
  Memory copy_memory() const { return memory_; }

  bool has_rebooted() const;   // Since its last run.
  bool is_to_replace() const;  // Its next run has `--replace`.
  bool is_up() const { return server_ != nullptr; }
  bool is_answering() const { return is_up() && process_->is_running() && server_->serving(); }
  // As `/readyz` would say.
  bool is_caught_up() const;
  Server& server() { return *server_; }
  Process& process() { return *process_; }  // Of its latest run.
  Host& host() const { return *host_; }
  NodeId id() const { return identity_.node; }
  // Of its latest run, or zero if the witness has been lost since.
  Incarnation incarnation() const { return witness_.incarnation(); }
  const std::string& name() const { return identity_.name; }
  const std::string& rack() const { return identity_.rack; }
  const std::string& zone() const { return identity_.zone; }
  // For its next run.
  ServerSettings& settings() { return settings_; }
  NodeIdentity& flags() { return identity_; }

 private:
  friend class MistakenStart;

  World& world_;
  Etcd& etcd_;
  Host* host_;
  NodeIdentity identity_;
  ServerSettings settings_;
  IdentityStore disk_;
  Memory memory_;
  Duration rolled_back_at_ = -1h;
  Witness witness_;
  Memory other_memory_;
  Witness other_witness_;
  std::optional<Drive> drive_;
  int exchanges_of_drive_ = 0;  // As of its last start.
  Process* process_ = nullptr;
  std::vector<std::unique_ptr<Kv>> etcd_members_;
  std::unique_ptr<Server> server_;
  Pending stopping_;
  GatePtr power_cut_;
};

}  // namespace shardkeep::sim
