#include "session/table.h"

#include <algorithm>

namespace shardkeep {

std::vector<Version> Table::resize(uint32_t blocks) {
  std::vector<Version> removed;
  for (uint32_t index = blocks; index < size(); ++index) {
    if (auto version = replace(index, std::nullopt)) removed.push_back(*std::move(version));
  }
  entries_.resize(blocks);
  return removed;
}

std::optional<Version> Table::learn(const wire::Extent& extent, const wire::RecordHeader& header,
                                    SlotMask held) {
  const LogPlace place{extent.position(), header.number()};
  if (header.has_demotes() && header.demotes() < size()) {
    auto& last = entries_[header.demotes()].last_demotion;
    last = std::max(last.value_or(place), place);
  }
  if (!header.has_block() || header.block().index() >= size()) return std::nullopt;

  auto& current = entries_[header.block().index()].version;
  if (current && current->place == place) current->held |= held;
  if (current && current->place >= place) return std::nullopt;
  return replace(header.block().index(), Version{place, ExtentId{extent.id()}, header, held});
}

std::optional<Version> Table::replace(uint32_t index, std::optional<Version> version) {
  auto old = std::exchange(entries_[index].version, std::move(version));
  if (old) names_.erase({old->header.block().name(), index});
  const Version* current = this->version(index);
  if (current && !current->header.block().name().empty()) {
    names_.emplace(current->header.block().name(), index);
  }
  return old;
}

const Version* Table::version(uint32_t index) const {
  if (index >= size()) return nullptr;
  const auto& version = entries_[index].version;
  return version ? &*version : nullptr;
}

std::optional<LogPlace> Table::demotion(uint32_t index) const {
  const Version* current = version(index);
  if (!current || entries_[index].last_demotion < current->place) return std::nullopt;
  return entries_[index].last_demotion;
}

Table::Class Table::class_of(uint32_t index) const {
  const Version* current = version(index);
  return current && !demotion(index) ? current->header.block().tier() : wire::RecordHeader::BULK;
}

BlockInfo Table::info(uint32_t index) const {
  const Version* current = version(index);
  if (!current) return {.index = index};
  const auto& block = current->header.block();
  return {index, block.size(), class_of(index) != wire::RecordHeader::BULK, block.name()};
}

std::optional<uint32_t> Table::find(const std::string& name) const {
  const auto found = names_.lower_bound({name, 0});
  if (found == names_.end() || found->first != name) return std::nullopt;
  return found->second;
}

}  // namespace shardkeep
