// Gives a steward's sessions whose open extents have cold votes their turns to be rolled (R28).
// Such a session works, and only has less slack, so all stewards together roll at a pace that etcd
// does not notice. Sessions that lack a vote go first, then those in use, and the rest wait for
// other repair.
#pragma once

#include <array>
#include <map>
#include <set>
#include <string_view>

#include "core/repair/context/repair_context.h"

namespace shardkeep::repair {

// Between one node's rolls of cold extents.
Duration cold_roll_gap(const Membership& membership);

class ColdRolls {
 public:
  ColdRolls(RepairContext& ctx, std::function<bool()> has_other_work,
            std::function<void(std::string_view)> give_turn);

  // The name must stay valid until it is removed. A session gets turns, ever more rarely, for as
  // long as it was cold when it was last considered.
  void consider(std::string_view session, const wire::Extent& open);
  void remove(std::string_view session);
  void hurry(std::string_view session);  // If it is cold.
  size_t size() const { return waiting_.size(); }

 private:
  struct Place {
    bool is_in_use = false;
    bool lacks_a_vote = false;
    Time not_before;
    int turns = 0;
  };
  using Line = std::set<std::pair<Time, std::string_view>>;

  Line& line_of(const Place& place) {
    return lines_[(place.lacks_a_vote ? 0 : 2) + (place.is_in_use ? 0 : 1)];
  }
  void move(std::string_view session, Place& place, Place to);
  void wake_by(Time time);
  void wake();

  RepairContext& ctx_;
  const std::function<bool()> has_other_work_;
  const std::function<void(std::string_view)> give_turn_;
  std::map<std::string_view, Place> waiting_;
  std::array<Line, 4> lines_;  // The most urgent first.
  Time next_turn_ = Time::min();
  Time wake_at_ = Time::max();
  Pending timer_;
};

}  // namespace shardkeep::repair
