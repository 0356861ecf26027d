// A steward whose vote is cold may have a disk that has gone back unnoticed, and never have heard
// of the session. The session's other holders then roll it (R28), after which it has a steward that
// holds a slot.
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

 private:
  void note(const std::string& session);
  void pause();
  void begin_round();
  void ask_next();
  void go_on_later();
  void roll_in_its_place(const std::string& session);

  RepairContext& ctx_;
  int rounds_ = 0;                    // Since the members last changed.
  std::set<std::string> unattended_;  // No steward is known to answer for these.
  std::vector<std::string> left_;     // Of this round.
  Pending step_;
  Pending deadline_;
  Pending subscription_;
};

}  // namespace shardkeep::repair
