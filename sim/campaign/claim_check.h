// Holds the generations and labels that calls on one name report against R22. Each call gives a
// label of its own, so a label shows whose call has taken effect. The methods that judge return
// what is wrong, or nothing.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/runtime.h"

namespace shardkeep::sim {

class ClaimCheck {
 public:
  // What was known when a call began.
  struct Ticket {
    uint64_t highest = 0;
    uint64_t released = 0;  // The latest generation whose label was cleared for sure.
    std::string label = {};
    std::optional<uint64_t> if_generation = {};
  };

  Ticket begin_a_look() const { return {highest_, released_}; }
  // For a create or a resume.
  Ticket begin(std::string label, std::optional<uint64_t> if_generation = {});

  [[nodiscard]] std::string won(const Ticket& call, uint64_t generation, const std::string& label);
  [[nodiscard]] std::string saw(const Ticket& call, uint64_t generation, const std::string& label);
  // The call has said that it has changed nothing.
  [[nodiscard]] std::string refused(const Ticket& call);

  void begin_a_release(uint64_t generation) { may_be_released_.insert(generation); }
  void end_a_release(uint64_t generation) { released_ = std::max(released_, generation); }
  // After a recovery that may have lost anything but the order of the generations.
  void forget_the_labels() { labels_.clear(); }

  uint64_t highest() const { return highest_; }
  const std::vector<std::string>& labels_given() const { return given_; }

 private:
  uint64_t highest_ = 0;
  uint64_t released_ = 0;
  std::vector<std::string> given_;
  std::set<std::string> refused_;
  std::set<std::string> shown_;
  std::set<uint64_t> owned_;
  std::set<uint64_t> claimed_;  // The conditions of the calls that have won.
  std::set<uint64_t> may_be_released_;
  std::map<uint64_t, std::string> labels_;
};

}  // namespace shardkeep::sim
