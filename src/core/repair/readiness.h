// Finds out when the cluster has repaired what this node lost before its present incarnation: its
// open extents have been rolled, and its fragments rebuilt. Until then, losing another node counts
// as losing both at once, so `/readyz` waits. A node with an empty arena does not know which
// sessions it held, so it asks every member about the sessions of which that member is the steward.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/repair/repair_context.h"
#include "core/store/witness.h"

namespace shardkeep::repair {

class Readiness {
 public:
  // Construct this before the node joins. The result is kept in the witness, so a restart neither
  // skips the wait nor repeats it.
  Readiness(Runtime runtime, Transport& transport, Membership& membership, Witness& witness);

  // What the node is waiting for, in words. Empty once it has caught up, and while most of the
  // cluster is not running.
  std::string waiting_for() const;

 private:
  void begin_pass();
  void ask_next_batch();
  void on_reply(NodeId member, const wire::Reply& reply);
  void end_batch();

  Runtime runtime_;
  Transport& transport_;
  const Membership& membership_;
  Witness& witness_;
  std::vector<NodeId> to_ask_;
  std::map<NodeId, Pending> unconfirmed_;  // The batch, less those that have no repair left.
  size_t awaited_replies_ = 0;
  int clean_passes_ = 0;  // In a row, and counting the present one.
  // Members of the present pass that have no repair left, and those whose connection failed.
  size_t confirmations_ = 0;
  size_t unreachable_ = 0;
  bool most_are_stopped_ = false;
  std::string waiting_for_ = "the other nodes to say whether it needs repair";
  Pending timer_;
  Pending subscription_;
};

}  // namespace shardkeep::repair
