// Finds out whether this node can send and receive a fragment. Gossip, votes and short listings fit
// in one small packet, so a node behind a port that drops larger ones looks healthy to all of them.
#pragma once

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

class LinkCheck {
 public:
  explicit LinkCheck(RepairContext& ctx) : ctx_(ctx) {}

  // Sends a large message to a few members in other racks, which answer with another. `done` gets
  // whether at least half of them did, so that one broken node does not make its partners look
  // broken.
  void run(std::function<void(bool)> done);
  // The payload of this node's answer to another's check.
  Bytes echo();

 private:
  std::vector<NodeId> partners() const;
  void end(bool works);

  RepairContext& ctx_;
  std::vector<std::function<void(bool)>> askers_;  // They share the check that is under way.
  std::vector<Bytes> buffers_;
  std::vector<Pending> calls_;
  size_t echoes_ = 0;
  Pending timer_;
};

}  // namespace shardkeep::repair
