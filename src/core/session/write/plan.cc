#include "core/session/write/plan.h"

#include <fmt/core.h>

#include <algorithm>

#include "core/session/read/reader.h"

namespace shardkeep {
namespace {

using Kind = Change::Kind;
constexpr auto kBulk = wire::RecordHeader::BULK;
constexpr auto kWindow = wire::RecordHeader::WINDOW;
constexpr auto kPinned = wire::RecordHeader::PINNED;

Error nothing_to_inherit(uint32_t index) {
  return {
      ErrorCode::kLostForNow,
      fmt::format("block {} is lost together with its class and its name: to write it anew, say "
                  "whether it is critical",
                  index),
      {index}};
}

}  // namespace

uint32_t WritePlanner::size() const {
  return in_flight_.empty() ? log_.table().size() : in_flight_.back()->blocks_after;
}

const wire::RecordHeader::Block* WritePlanner::written_in_flight(uint32_t index) const {
  const auto last = std::find_if(in_flight_.rbegin(), in_flight_.rend(), [&](const Plan* plan) {
    return plan->header.has_block() && plan->index == index;
  });
  return last == in_flight_.rend() ? nullptr : &(*last)->header.block();
}

const std::string& WritePlanner::name_of(uint32_t index) const {
  if (const auto* block = written_in_flight(index)) return block->name();
  return log_.table().name_of(index);
}

WritePlanner::Class WritePlanner::class_of(uint32_t index) const {
  Class tier = log_.table().class_of(index);
  for (const Plan* plan : in_flight_) {
    if (plan->header.has_block() && plan->index == index) tier = plan->header.block().tier();
    if (plan->header.has_demotes() && plan->header.demotes() == index) tier = kBulk;
  }
  return tier;
}

bool WritePlanner::is_bulk_on_request(uint32_t index) const {
  bool is_requested = log_.is_bulk_on_request(index);
  for (const Plan* plan : in_flight_) {
    const wire::RecordHeader& header = plan->header;
    if ((header.has_block() && plan->index == index) ||
        (header.has_demotes() && header.demotes() == index)) {
      is_requested = header.bulk_on_request();
    }
    if (header.has_departs() && index <= header.departs() &&
        index >= log_.manifest().critical_first()) {
      is_requested = false;
    }
  }
  return is_requested;
}

bool WritePlanner::is_owed_a_promotion(uint32_t index) const {
  return index < size() && in_window(index, size()) && class_of(index) == kBulk &&
         is_certain(index) && !is_bulk_on_request(index);
}

bool WritePlanner::in_window(uint32_t index, uint32_t blocks) const {
  return index < log_.manifest().critical_first() ||
         blocks - index <= log_.manifest().critical_last();
}

bool WritePlanner::is_certain(uint32_t index) const {
  return written_in_flight(index) || log_.certain_version(index);
}

bool WritePlanner::is_still(const Change& change) const {
  const Version* version = log_.certain_version(change.index);
  return change.index < size() && !written_in_flight(change.index) && version &&
         version->place == change.place;
}

Status WritePlanner::check(const Change& change, uint32_t index) const {
  if (change.data.size() > kMaxBlockBytes) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("a block has at most {} bytes, not {}: `extend` splits larger data",
                             kMaxBlockBytes, change.data.size())};
  }
  if (change.name.size() > kMaxNameBytes) {
    return Error{ErrorCode::kInvalid, fmt::format("a name has at most {} bytes", kMaxNameBytes)};
  }
  if (index >= max_blocks_) {
    return Error{ErrorCode::kInvalid, fmt::format("a session has at most {} blocks", max_blocks_)};
  }
  return change.name.empty() ? Ok{} : check_name(change.name, index);
}

// A block that a gap hides may have any name. So none is known to be free until each such block has
// come back, or has been overwritten or truncated (R9).
Status WritePlanner::check_name(const std::string& name, uint32_t index) const {
  const auto has_name = [&](uint32_t block) {
    return block < size() && name_of(block) == name && is_certain(block);
  };
  if (has_name(index)) return Ok{};
  if (std::ranges::any_of(log_.table().named(name), has_name) ||
      std::ranges::any_of(in_flight_, has_name, &Plan::index)) {
    return Error{ErrorCode::kExists, fmt::format("another block is named '{}'", name)};
  }
  std::vector<uint32_t> hidden = log_.hidden_blocks();
  std::erase_if(hidden, [&](uint32_t block) {
    return block == index || block >= size() || written_in_flight(block);
  });
  if (hidden.empty()) return Ok{};
  return Error{ErrorCode::kLostForNow,
               fmt::format("the name '{}' may belong to a block that is lost together with its "
                           "name, such as block {}: wait for its nodes, or first truncate those "
                           "blocks or overwrite them without a name",
                           name, hidden.front()),
               hidden, true};
}

Result<std::optional<Plan>> WritePlanner::plan(const Change& change) const {
  const std::optional<Plan> nothing;
  const uint32_t index = change.kind == Kind::kAppend ? size() : change.index;
  switch (change.kind) {
    case Kind::kAppend:
      if (const Status valid = check(change, index); !valid) return valid.error();
      return {plan_append(change)};
    case Kind::kOverwrite:
      if (index >= size()) return no_such_block(index, size());
      if (const Status valid = check(change, index); !valid) return valid.error();
      if (!is_certain(index) && !change.critical) return nothing_to_inherit(index);
      return {plan_overwrite(change)};
    case Kind::kTruncate:
      if (index > size()) {
        return Error{ErrorCode::kInvalid,
                     fmt::format("cannot truncate {} blocks to {}", size(), index)};
      }
      return {Plan{.index = index, .blocks_after = index, .stored_as_critical = true}};
    case Kind::kDemote:
      if (index >= size()) return no_such_block(index, size());
      // Outside the window, it is bulk like any other block, until a truncation brings it back.
      return {plan_demotion(index, in_window(index, size()))};
    case Kind::kNothing:
      return nothing;
    case Kind::kMove:
      return is_still(change) ? plan_move(change) : nothing;
    case Kind::kPromote:
      return is_still(change) ? plan_block(change, index, kWindow) : nothing;
    case Kind::kPromoteLate:
      if (!is_still(change) || !is_owed_a_promotion(index)) return nothing;
      return {plan_block(change, index, kWindow)};
    case Kind::kRepeatDemotion:
      return is_still(change) ? plan_demotion(index, is_bulk_on_request(index)) : nothing;
  }
  return nothing;
}

Plan WritePlanner::plan_append(const Change& change) const {
  const uint32_t index = size();
  const Class usual = in_window(index, index + 1) ? kWindow : kBulk;
  Plan plan = plan_block(change, index, change.critical == true ? kPinned : usual);
  plan.blocks_after = index + 1;
  if (const uint32_t last = log_.manifest().critical_last(); last > 0 && index >= last) {
    const uint32_t leaving = index - last;
    if (in_window(leaving, index + 1)) return plan;
    // Either field ends the caller's request that the block stay bulk, so a bulk block gets one
    // too.
    if (!is_certain(leaving)) {
      plan.header.set_departs(leaving);  // It might be pinned.
    } else if (class_of(leaving) != kPinned) {
      plan.header.set_demotes(leaving);
    }
  }
  return plan;
}

Plan WritePlanner::plan_overwrite(const Change& change) const {
  const bool pinned = change.critical.value_or(class_of(change.index) == kPinned);
  const Class usual = in_window(change.index, size()) ? kWindow : kBulk;
  return plan_block(change, change.index, pinned ? kPinned : usual);
}

Plan WritePlanner::plan_block(const Change& change, uint32_t index, Class tier) const {
  const bool replaces = index < size();
  Plan plan{.index = index, .blocks_after = size()};
  wire::RecordHeader::Block& block = *plan.header.mutable_block();
  block.set_index(index);
  block.set_size(change.data.size());
  block.set_tier(tier);
  block.set_name(replaces && change.name.empty() && is_certain(index) ? name_of(index)
                                                                      : change.name);
  // A resumer may adopt this record before it is acknowledged, in place of a critical block (R2).
  const bool may_replace_critical =
      replaces && (class_of(index) != kBulk || !log_.certain_version(index));
  plan.stored_as_critical = tier != kBulk || change.data.empty() || may_replace_critical;
  return plan;
}

Plan WritePlanner::plan_move(const Change& change) const {
  Plan plan = plan_block(change, change.index, class_of(change.index));
  plan.header.set_bulk_on_request(is_bulk_on_request(change.index));
  return plan;
}

Plan WritePlanner::plan_demotion(uint32_t index, bool on_request) const {
  Plan plan{.index = index, .blocks_after = size(), .stored_as_critical = true};
  plan.header.set_demotes(index);
  plan.header.set_bulk_on_request(on_request);
  return plan;
}

std::vector<uint32_t> WritePlanner::to_promote(uint32_t blocks) const {
  std::vector<uint32_t> indexes;
  const uint32_t first = blocks - std::min(blocks, log_.manifest().critical_last());
  for (uint32_t index = first; index < blocks; ++index) {
    if (log_.certain_version(index) && class_of(index) == kBulk) indexes.push_back(index);
  }
  return indexes;
}

}  // namespace shardkeep
