// The groups of small blocks that still take members, because the flow has not given them a turn.
#pragma once

#include <memory>
#include <vector>

#include "core/stripe/tuning.h"

namespace shardkeep {

template <typename Group>
class Forming {
 public:
  // Adds it to the newest group that takes it, or else to a new one.
  template <typename Member>
  void find_seat_for(Member& member) {
    for (auto at = groups_.rbegin(); at != groups_.rend(); ++at) {
      const std::shared_ptr<Group> group = at->lock();
      if (group && group->takes(member)) return group->add(member);
    }
    std::erase_if(groups_, [](const std::weak_ptr<Group>& group) {
      return group.expired() || !group.lock()->is_forming();
    });
    if (groups_.size() == kMostFormingGroups) groups_.erase(groups_.begin());
    const auto group = std::make_shared<Group>(member);
    group->add(member);
    groups_.push_back(group);
  }

 private:
  std::vector<std::weak_ptr<Group>> groups_;
};

}  // namespace shardkeep
