// After a power cut no slot votes, so a session's steward may be a node whose disk is blank or old,
// and which has never heard of it. The session's other holders then revive it (R18), after which it
// has a steward that votes.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

class StandIn {
 public:
  explicit StandIn(RepairContext& ctx);

  void on_health();
  // Those without a voter for which no steward is known to answer, and which may yet be revived.
  const std::set<std::string>& unattended();

 private:
  void note(const std::string& session);
  void pause();
  void begin_round();
  void ask_next();
  void revive(const std::string& session);

  RepairContext& ctx_;
  int rounds_ = 0;  // Since the members last changed.
  std::set<std::string> unattended_;
  std::vector<std::string> left_;  // Of this round.
  Pending step_;
  Pending deadline_;
  Pending subscription_;
};

}  // namespace shardkeep::repair
