#include "store/inspect.h"

#include <map>
#include <tuple>

#include "store/format.h"
#include "wire/extent.h"

namespace shardkeep {

Result<std::vector<FragmentLocation>> list_fragments(ByteView arena) {
  if (Status readable = check_label(arena); !readable) return readable.error();
  std::vector<FragmentLocation> found;
  std::map<std::tuple<ExtentId, uint32_t, RecordId>, uint32_t> block_sizes;
  scan_entries(arena, [&](Place, const wire::StoredEntry& entry) {
    const ExtentId extent{entry.extent()};
    const auto& fragment = entry.fragment();
    if (entry.has_header()) {
      block_sizes[{extent, entry.slot(), id_of(entry.header())}] = entry.header().block().size();
    } else if (fragment.size() > 0) {
      found.push_back(
          {extent, entry.slot(), id_of(fragment.record()), fragment.offset(), fragment.size()});
    }
  });
  for (auto& fragment : found) {
    fragment.block_size = block_sizes[{fragment.extent, fragment.slot, fragment.record}];
  }
  return found;
}

}  // namespace shardkeep
