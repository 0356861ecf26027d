#include "sim/campaign/claim_check.h"

#include <fmt/core.h>

#include <algorithm>

namespace shardkeep::sim {

ClaimCheck::Ticket ClaimCheck::begin(std::string label, std::optional<uint64_t> if_generation) {
  if (!label.empty()) given_.push_back(label);
  return {highest_, released_, std::move(label), if_generation};
}

std::string ClaimCheck::won(const Ticket& call, uint64_t generation, const std::string& label) {
  if (label != call.label) return "its handle has another label than it gave";
  if (generation <= call.highest) {
    return fmt::format("it got generation {}, after {} had been seen", generation, call.highest);
  }
  if (!owned_.insert(generation).second) return "another owner has had its generation";
  if (call.if_generation) {
    if (*call.if_generation < call.highest) return "its condition was out of date";
    if (!claimed_.insert(*call.if_generation).second) return "another call has met its condition";
  }
  return saw(call, generation, label);
}

std::string ClaimCheck::saw(const Ticket& call, uint64_t generation, const std::string& label) {
  highest_ = std::max(highest_, generation);
  if (generation == 0 || generation < call.highest) {
    return fmt::format("it shows generation {}, after {} had been seen", generation, call.highest);
  }
  if (label.empty() && may_be_released_.contains(generation)) return "";
  if (labels_.try_emplace(generation, label).first->second != label) {
    return fmt::format("generation {} has had another label", generation);
  }
  if (label.empty()) return "";
  shown_.insert(label);
  if (generation == call.released) return "it shows a label that was released";
  if (refused_.contains(label)) return "it shows the label of a call that was refused";
  return std::ranges::count(given_, label) > 0 ? "" : "it shows a label that nobody gave";
}

std::string ClaimCheck::refused(const Ticket& call) {
  refused_.insert(call.label);
  return shown_.contains(call.label) ? "it was refused, and has had the session" : "";
}

}  // namespace shardkeep::sim
