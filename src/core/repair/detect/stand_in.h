// After a power cut no slot votes, so a session's steward may be a node whose disk is blank or old,
// and which has never heard of it. The session's other holders then revive it (R18), after which it
// has a steward that votes.
#pragma once

#include <string>
#include <vector>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

class StandIn {
 public:
  explicit StandIn(RepairContext& ctx) : ctx_(ctx) {}

  void on_health();

 private:
  void pause();
  void begin_round();
  void ask_next();
  void revive(const std::string& session);

  RepairContext& ctx_;
  int rounds_ = 0;  // Since the members last changed.
  std::vector<std::string> left_;
  Pending step_;
  Pending deadline_;
};

}  // namespace shardkeep::repair
