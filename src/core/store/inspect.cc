#include "core/store/inspect.h"

#include <map>
#include <tuple>

#include "core/store/format.h"
#include "wire/extent.h"

namespace shardkeep {

Result<std::vector<FragmentLocation>> list_fragments(ByteView arena) {
  if (Status readable = check_label(arena); !readable) return readable.error();
  std::vector<FragmentLocation> found;
  std::vector<FragmentLocation> headers;  // Far more than fragments, which they outlive.
  scan_entries(arena, [&](Place, const wire::StoredEntry& entry) {
    const ExtentId extent{entry.extent()};
    const auto& fragment = entry.fragment();
    if (entry.has_header()) {
      const auto& block = entry.header().block();
      headers.push_back({.extent = extent,
                         .slot = entry.slot(),
                         .record = id_of(entry.header()),
                         .block_size = block.size(),
                         .block_checksum = block.checksum(),
                         .tier = static_cast<uint32_t>(block.tier())});
    } else if (fragment.size() > 0) {
      found.push_back(
          {extent, entry.slot(), id_of(fragment.record()), fragment.offset(), fragment.size()});
    }
  });
  std::map<std::tuple<ExtentId, uint32_t, RecordId>, FragmentLocation*> by_name;
  for (auto& fragment : found)
    by_name[{fragment.extent, fragment.slot, fragment.record}] = &fragment;
  for (const FragmentLocation& header : headers) {
    const auto named = by_name.find({header.extent, header.slot, header.record});
    if (named == by_name.end()) continue;
    named->second->block_size = header.block_size;
    named->second->block_checksum = header.block_checksum;
    named->second->tier = header.tier;
  }
  return found;
}

}  // namespace shardkeep
