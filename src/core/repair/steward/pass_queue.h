// The order in which a steward visits its sessions. No call looks at a session that is not due.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string_view>
#include <tuple>

#include "base/runtime.h"

namespace shardkeep::repair {

// A session first *waits* for its time, and is then *due* with a rank, of which the lowest goes
// first. Its name must outlive its place here.
class PassQueue {
 public:
  // These two replace the place that the session has, if any.
  void wait_until(std::string_view session, Time at);
  void make_due(std::string_view session, Time since, int rank);
  void remove(std::string_view session);

  // Time::max() if none waits.
  Time first_wait_ends() const { return waiting_.empty() ? Time::max() : waiting_.begin()->first; }
  std::string_view first_waiting() const { return waiting_.begin()->second; }

  size_t due() const { return due_by_age_.size(); }
  // The lowest of those that are due.
  std::optional<int> first_rank() const {
    return due_by_rank_.empty() ? std::nullopt : std::optional(std::get<0>(*due_by_rank_.begin()));
  }
  // Removes the session whose pass is next. Now and then that is the one which has been due for
  // longest, whatever its rank, so that none starves.
  std::optional<std::string_view> take_due();

 private:
  struct Place {
    Time at;
    std::optional<int> rank;  // None while it waits.
  };

  std::map<std::string_view, Place> places_;
  std::set<std::pair<Time, std::string_view>> waiting_;
  std::set<std::pair<Time, std::string_view>> due_by_age_;
  std::set<std::tuple<int, Time, std::string_view>> due_by_rank_;
  int overtaken_ = 0;  // How many have gone ahead of the oldest in a row.
};

}  // namespace shardkeep::repair
