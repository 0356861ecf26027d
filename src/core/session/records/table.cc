#include "core/session/records/table.h"

#include <algorithm>

#include "base/hash.h"

namespace shardkeep {

wire::RecordPlace LogPlace::on_wire() const {
  wire::RecordPlace place;
  place.set_position(position);
  place.set_number(number);
  return place;
}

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
  return removed;
}

std::optional<Version> Table::learn(const wire::Extent& extent, const wire::RecordHeader& header,
                                    SlotMask held) {
  const LogPlace place{extent.position(), header.number()};
  if (header.has_demotes() && header.demotes() < size()) {
    keep_shown(header.demotes());
    LogPlace& last = last_demotions_.try_emplace(header.demotes(), place).first->second;
    last = std::max(last, place);
  }
  const uint32_t index = header.block().index();
  if (!header.has_block() || index >= size()) return std::nullopt;

  const Version* current = version(index);
  if (current && current->place == place) versions_[index].held |= held;
  if (current && current->place >= place) return std::nullopt;
  auto superseded = replace(index, Version::of(place, ExtentId{extent.id()}, header, held),
                            header.block().name());
  const wire::RecordHeader::Block& block = header.block();
  // An inherited copy names a place in another log.
  if (block.has_origin() && !is_inherited(extent)) {
    origins_[index] = {{block.origin().position(), block.origin().number()}, block.version()};
  } else if (block.version() != 0) {
    origins_[index] = {place, block.version()};
  }
  return superseded;
}

std::optional<Version> Table::replace(uint32_t index, const Version& version,
                                      const std::string& name) {
  keep_shown(index);
  for (const auto& entry : watchers_) {
    const auto watcher = entry.lock();
    if (!watcher || !this->version(index)) continue;
    const bool is_cut = version.extent == ExtentId{};
    (*watcher)(*this->version(index), is_cut ? std::nullopt : std::optional(version.place));
  }
  origins_.erase(index);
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

LogPlace Table::origin(uint32_t index) const {
  const auto copied = origins_.find(index);
  return copied == origins_.end() ? version(index)->place : copied->second.place;
}

// Callers store these, so the formula must never change.
uint64_t Table::identity_of(const Version& version) const {
  const auto copied = origins_.find(version.index);
  if (copied != origins_.end() && copied->second.identity != 0) return copied->second.identity;
  const uint64_t run = mix(mix(raw(version.extent), 0), raw(version.ballot));
  return std::max<uint64_t>(mix(run, uint64_t{version.place.number} << 32 | version.index), 1);
}

void Table::watch(std::weak_ptr<Watcher> watcher) const {
  std::erase_if(watchers_, [](const auto& entry) { return entry.expired(); });
  watchers_.push_back(std::move(watcher));
}

std::optional<LogPlace> Table::demotion(uint32_t index) const {
  const Version* current = version(index);
  const auto last = last_demotions_.find(index);
  if (last == last_demotions_.end()) return std::nullopt;
  if (current && last->second < current->place) return std::nullopt;
  return last->second;
}

bool Table::is_pinned(uint32_t index) const {
  const Version* current = version(index);
  return current && current->tier == wire::RecordHeader::PINNED && !demotion(index);
}

const std::string& Table::name_of(uint32_t index) const {
  static const std::string kNone;
  const auto found = name_by_index_.find(index);
  return found == name_by_index_.end() ? kNone : found->second;
}

BlockInfo Table::describe(uint32_t index, uint32_t blocks) const {
  const Version* current = version(index);
  if (!current) return {.index = index};
  return {index, current->size, is_critical_block(is_pinned(index), index, blocks, window_),
          name_of(index), identity_of(*current)};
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
  if (!shown_ || index >= shown_->size) return;
  shown_->changed.try_emplace(index, describe(index, shown_->size));
}

BlockInfo Table::shown_info(uint32_t index) const {
  if (shown_ && shown_->changed.contains(index)) return shown_->changed.at(index);
  return describe(index, shown_size());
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
