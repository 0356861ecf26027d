// The snapshots of a story whose session is a forkable fork, and whose parent has been deleted.
// None is ever dropped, so each must stay whole until a rollback undoes it.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "sim/cluster/script.h"

namespace shardkeep::sim::rollbacks {

class Family {
 public:
  Family(Cluster& cluster, std::string name) : cluster_(cluster), name_(std::move(name)) {}

  // Makes the session, and gives the blocks that it has inherited.
  ScriptedSession found(Client& client, std::vector<std::string>& blocks);
  [[nodiscard]] bool take_snapshot(ScriptedSession& owner, const std::vector<std::string>& blocks);
  // Null unless some snapshot is whole.
  const Snapshot* draw_snapshot(Random& random, std::vector<std::string>& blocks) const;

  // Just after etcd has gone back.
  void note_rollback();
  // Reads every snapshot, and returns what is wrong.
  std::string check();

 private:
  struct Taken {
    Snapshot snapshot;
    std::vector<std::string> blocks;
    // A later rollback may bring it back, with lost blocks but never with wrong ones (F7).
    bool was_undone = false;
  };

  Cluster& cluster_;
  const std::string name_;
  std::vector<Taken> taken_;
};

}  // namespace shardkeep::sim::rollbacks
