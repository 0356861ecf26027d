#include "core/session/write/plans_in_flight.h"

namespace shardkeep {
namespace {

const std::string& name_in(const Plan& plan) { return plan.header.block().name(); }

}  // namespace

void PlansInFlight::push_back(const Plan& plan) {
  plans_.push_back(&plan);
  if (!is_truncation(plan.header)) by_index_.emplace_hint(by_index_.end(), plan.index, &plan);
  if (!name_in(plan).empty()) by_name_.emplace(name_in(plan), plan.index);
}

void PlansInFlight::pop_front() {
  const Plan& plan = *plans_.front();
  if (!is_truncation(plan.header)) by_index_.erase(by_index_.lower_bound(plan.index));
  if (!name_in(plan).empty()) by_name_.erase(by_name_.lower_bound(name_in(plan)));
  plans_.pop_front();
}

void PlansInFlight::pop_back() {
  const Plan& plan = *plans_.back();
  if (!is_truncation(plan.header)) by_index_.erase(std::prev(by_index_.upper_bound(plan.index)));
  if (!name_in(plan).empty()) by_name_.erase(std::prev(by_name_.upper_bound(name_in(plan))));
  plans_.pop_back();
}

const Plan* PlansInFlight::last_write_of(uint32_t index) const {
  for (auto [first, end] = by_index_.equal_range(index); end != first;) {
    if ((--end)->second->header.has_block()) return end->second;
  }
  return nullptr;
}

const Plan* PlansInFlight::last_write_or_demotion_of(uint32_t index) const {
  const auto [first, end] = by_index_.equal_range(index);
  return first == end ? nullptr : std::prev(end)->second;
}

std::vector<uint32_t> PlansInFlight::named(const std::string& name) const {
  std::vector<uint32_t> blocks;
  for (auto [at, end] = by_name_.equal_range(name); at != end; ++at) blocks.push_back(at->second);
  return blocks;
}

}  // namespace shardkeep
