#include "tests/rig/arena.h"

#include <set>

#include "core/store/format.h"
#include "wire/extent.h"

namespace shardkeep {
namespace {

// The half of a fragment's location that an entry gives. Only a fragment's half has a size.
std::optional<FragmentLocation> half_in(const wire::StoredEntry& entry) {
  const ExtentId extent{entry.extent()};
  if (entry.has_header()) {
    const auto& block = entry.header().block();
    return {{.extent = extent,
             .slot = entry.slot(),
             .record = id_of(entry.header()),
             .block_size = block.size(),
             .block_checksum = block.checksum(),
             .tier = static_cast<uint32_t>(block.tier())}};
  }
  const auto& fragment = entry.fragment();
  if (fragment.size() == 0) return std::nullopt;
  return {{extent, entry.slot(), id_of(fragment.record()), fragment.offset(), fragment.size()}};
}

auto name_of(const FragmentLocation& half) {
  return std::tuple(half.extent, half.slot, half.record);
}

FragmentLocation joined(FragmentLocation header, const FragmentLocation& fragment) {
  header.offset = fragment.offset;
  header.size = fragment.size;
  return header;
}

}  // namespace

Result<std::vector<FragmentLocation>> list_fragments(ByteView arena) {
  if (Status readable = check_label(arena); !readable) return readable.error();
  std::vector<FragmentLocation> found;
  std::vector<FragmentLocation> headers;  // Far more than fragments, which they outlive.
  scan_entries(arena, [&](Place, const wire::StoredEntry& entry) {
    if (const auto half = half_in(entry)) (half->size > 0 ? found : headers).push_back(*half);
  });
  std::map<std::tuple<ExtentId, uint32_t, RecordId>, FragmentLocation*> by_name;
  for (auto& fragment : found) by_name[name_of(fragment)] = &fragment;
  for (const FragmentLocation& header : headers) {
    const auto named = by_name.find(name_of(header));
    if (named != by_name.end()) *named->second = joined(header, *named->second);
  }
  return found;
}

FragmentWatcher::Changes FragmentWatcher::look(ByteView arena) {
  const std::vector<Entry> before = std::exchange(entries_, {});
  entries_.reserve(before.size());
  std::set<Name> changed;
  auto next = before.begin();
  const auto forget_up_to = [&](uint64_t offset) {
    for (; next != before.end() && next->offset < offset; ++next) {
      if (!next->name) continue;
      records_[*next->name].headers.erase(next->offset);
      records_[*next->name].fragments.erase(next->offset);
      changed.insert(*next->name);
    }
  };
  // The digest is taken before the entry is read, so one that changes in between is read again.
  uint64_t digest = 0;
  const auto is_known = [&](Place place) {
    forget_up_to(place.offset());
    digest = entry_digest(arena, place);
    const bool known =
        next != before.end() && next->offset == place.offset() && next->digest == digest;
    known ? entries_.push_back(*next++) : forget_up_to(place.offset() + 1);
    return known;
  };
  const auto learn = [&](Place place, const wire::StoredEntry& entry) {
    const auto half = half_in(entry);
    entries_.push_back(
        {place.offset(), digest, half ? std::optional(name_of(*half)) : std::nullopt});
    if (!half) return;
    Record& record = records_[name_of(*half)];
    (half->size > 0 ? record.fragments : record.headers)[place.offset()] = *half;
    changed.insert(name_of(*half));
  };
  if (check_label(arena)) scan_entries(arena, learn, is_known);
  forget_up_to(UINT64_MAX);

  Changes changes;
  for (const Name& name : changed) report(name, changes);
  return changes;
}

void FragmentWatcher::report(const Name& name, Changes& changes) {
  Record& record = records_[name];
  std::optional<FragmentLocation> now;
  if (!record.headers.empty() && !record.fragments.empty()) {
    now = joined(record.headers.rbegin()->second, record.fragments.rbegin()->second);
  }
  if (!now || !record.reported || now->offset != record.reported->offset) {
    if (record.reported) changes.gone.push_back(*record.reported);
    if (now) changes.came.push_back(*now);
  }
  record.reported = now;
  if (record.headers.empty() && record.fragments.empty()) records_.erase(name);
}

}  // namespace shardkeep
