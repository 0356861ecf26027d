#include "core/session/records/table.h"

#include <algorithm>

namespace shardkeep {

Version Version::of(LogPlace place, ExtentId extent, const wire::RecordHeader& header,
                    SlotMask held) {
  const wire::RecordHeader::Block& block = header.block();
  return {.place = place,
          .extent = extent,
          .ballot = Ballot{header.ballot()},
          .checksum = block.checksum(),
          .index = block.index(),
          .size = block.size(),
          .tier = block.tier(),
          .held = held};
}

wire::RecordHeader Version::header() const {
  wire::RecordHeader header;
  header.set_number(place.number);
  header.set_ballot(raw(ballot));
  wire::RecordHeader::Block& block = *header.mutable_block();
  block.set_index(index);
  block.set_size(size);
  block.set_checksum(checksum);
  block.set_tier(tier);
  return header;
}

std::vector<Version> Table::resize(uint32_t blocks) {
  std::vector<Version> removed;
  if (std::exchange(size_, blocks) <= blocks) return removed;
  versions_.for_each(blocks, [&](uint32_t index, const Version& /*version*/) {
    if (auto version = replace(index, {}, {})) removed.push_back(*version);
  });
  versions_.erase_from(blocks);
  last_demotions_.erase(last_demotions_.lower_bound(blocks), last_demotions_.end());
  last_requests_for_bulk_.erase(last_requests_for_bulk_.lower_bound(blocks),
                                last_requests_for_bulk_.end());
  return removed;
}

std::optional<Version> Table::learn(const wire::Extent& extent, const wire::RecordHeader& header,
                                    SlotMask held) {
  const LogPlace place{extent.position(), header.number()};
  if (header.has_demotes() && header.demotes() < size()) {
    keep_shown(header.demotes());
    LogPlace& last = last_demotions_[header.demotes()];
    last = std::max(last, place);
  }
  if (header.has_departs()) note_departure(header.departs(), place);
  const uint32_t index = header.has_block() ? header.block().index() : header.demotes();
  if (header.bulk_on_request() && index < size()) {
    LogPlace& last = last_requests_for_bulk_[index];
    last = std::max(last, place);
  }
  if (!header.has_block() || index >= size()) return std::nullopt;

  const Version* current = version(index);
  if (current && current->place == place) versions_[index].held |= held;
  if (current && current->place >= place) return std::nullopt;
  return replace(index, Version::of(place, ExtentId{extent.id()}, header, held),
                 header.block().name());
}

// A departure stands for all earlier ones up to its block, so compaction has to keep few of them.
void Table::note_departure(uint32_t index, LogPlace place) {
  if (departure(index) >= place) return;
  const auto noted = departures_.insert_or_assign(index, place).first;
  while (noted != departures_.begin() && std::prev(noted)->second < place) {
    departures_.erase(std::prev(noted));
  }
}

std::optional<Version> Table::replace(uint32_t index, const Version& version,
                                      const std::string& name) {
  keep_shown(index);
  if (const auto named = name_by_index_.extract(index)) names_.erase({named.mapped(), index});
  if (!name.empty()) {
    name_by_index_[index] = name;
    names_.emplace(name, index);
  }
  const Version old = std::exchange(versions_[index], version);
  return old.extent == ExtentId{} ? std::nullopt : std::optional(old);
}

const Version* Table::version(uint32_t index) const {
  const Version* found = versions_.find(index);
  return found && found->extent != ExtentId{} ? found : nullptr;
}

std::optional<LogPlace> Table::demotion(uint32_t index) const {
  const Version* current = version(index);
  const auto last = last_demotions_.find(index);
  if (last == last_demotions_.end()) return std::nullopt;
  if (current && last->second < current->place) return std::nullopt;
  return last->second;
}

std::optional<LogPlace> Table::request_for_bulk(uint32_t index) const {
  const Version* current = version(index);
  const auto last = last_requests_for_bulk_.find(index);
  if (!current || last == last_requests_for_bulk_.end()) return std::nullopt;
  if (last->second < demotion(index).value_or(current->place)) return std::nullopt;
  return last->second;
}

std::optional<LogPlace> Table::departure(uint32_t index) const {
  const auto last = departures_.lower_bound(index);
  return last == departures_.end() ? std::nullopt : std::optional(last->second);
}

Table::Class Table::class_of(uint32_t index) const {
  const Version* current = version(index);
  return current && !demotion(index) ? current->tier : wire::RecordHeader::BULK;
}

const std::string& Table::name_of(uint32_t index) const {
  static const std::string kNone;
  const auto found = name_by_index_.find(index);
  return found == name_by_index_.end() ? kNone : found->second;
}

void Table::forget_kept_as_critical() {
  for (const uint32_t index : kept_as_critical_) keep_shown(index);
  kept_as_critical_.clear();
}

BlockInfo Table::info(uint32_t index) const {
  const Version* current = version(index);
  if (!current) return {.index = index};
  const bool is_critical =
      class_of(index) != wire::RecordHeader::BULK || kept_as_critical_.contains(index);
  return {index, current->size, is_critical, name_of(index)};
}

std::optional<uint32_t> Table::find(const std::string& name) const {
  const auto found = names_.lower_bound({name, 0});
  if (found == names_.end() || found->first != name) return std::nullopt;
  return found->second;
}

std::vector<uint32_t> Table::named(const std::string& name) const {
  std::vector<uint32_t> blocks;
  for (auto at = names_.lower_bound({name, 0}); at != names_.end() && at->first == name; ++at) {
    blocks.push_back(at->second);
  }
  return blocks;
}

void Table::hold_shown() {
  if (!shown_) shown_ = Shown{.size = size_};
}

void Table::keep_shown(uint32_t index) {
  if (shown_ && index < shown_->size) shown_->changed.try_emplace(index, info(index));
}

BlockInfo Table::shown_info(uint32_t index) const {
  return shown_ && shown_->changed.contains(index) ? shown_->changed.at(index) : info(index);
}

std::vector<uint32_t> Table::shown_named(const std::string& name) const {
  std::vector<uint32_t> blocks = named(name);
  if (!shown_ || name.empty()) return blocks;
  // Until all headers are there, a name that has moved is on two blocks. The new one has changed.
  std::erase_if(blocks, [&](uint32_t index) {
    return index >= shown_->size || shown_->changed.contains(index);
  });
  for (const auto& [index, block] : shown_->changed) {
    if (block.name == name) blocks.push_back(index);
  }
  return blocks;
}

}  // namespace shardkeep
