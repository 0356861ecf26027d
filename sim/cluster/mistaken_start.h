// A node's process that is started with wrong settings, or before a volume is mounted (R23). It has
// the node's host and name, and of its storage whatever the mistake leaves it. The node itself
// stays down meanwhile.
#pragma once

#include "sim/cluster/cluster.h"

namespace shardkeep::sim {

struct Mistake {
  enum class Disk : uint8_t { kRight, kLeftOut, kElsewhere };

  std::string text() const;

  bool has_wrong_dir = false;  // The arena is then another too, since its name has the id.
  bool has_wrong_arena = false;
  Disk disk = Disk::kRight;
  DiskImage found_elsewhere = {};
};

class MistakenStart {
 public:
  // Starts at once. Like a service, it starts again a second after each refusal.
  MistakenStart(Node& node, Mistake mistake);
  // Kills the process.
  ~MistakenStart();

  bool has_ever_registered() const { return has_ever_registered_; }
  const std::vector<std::string>& refusals() const { return refusals_; }

 private:
  void start();
  void watch();
  void end(std::string refusal);

  Node& node_;
  World& world_;
  const Mistake mistake_;
  NodeIdentity identity_;
  IdentityStore other_folder_;
  Memory other_memory_;
  Witness other_witness_;
  Drive other_drive_;
  Process* process_ = nullptr;
  std::vector<std::unique_ptr<Kv>> etcd_members_;
  std::unique_ptr<Server> server_;
  std::vector<std::string> refusals_;
  bool has_ever_registered_ = false;
  Pending step_;
};

// For a node that is kept down. From after the delay until the result is dropped, it is started
// with a mistake that leaves out something which it has. The run fails if that takes its name.
[[nodiscard]] std::shared_ptr<void> start_by_mistake_after(Duration delay, Cluster& cluster,
                                                           Node& node);

}  // namespace shardkeep::sim
