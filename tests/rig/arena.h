// Reads an arena from outside, for tools and fault tests. Its node may be running.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "base/bytes.h"
#include "base/ids.h"
#include "shardkeep/result.h"

namespace shardkeep {

struct FragmentLocation {
  ExtentId extent{};
  uint32_t slot = 0;
  RecordId record;
  uint64_t offset = 0;  // From the start of the arena.
  uint32_t size = 0;
  uint32_t block_size = 0;  // Of the whole block that it is a fragment of.
  uint64_t block_checksum = 0;
  uint32_t tier = 0;  // A wire::RecordHeader::Class.
};

// The stored fragments that are not empty. Those that come or go meanwhile may be listed or not.
Result<std::vector<FragmentLocation>> list_fragments(ByteView arena);

// Follows what `list_fragments` would return, but reads only the entries that have changed. A
// fragment counts once its header has been seen too.
class FragmentWatcher {
 public:
  // A fragment that has moved is in both.
  struct Changes {
    std::vector<FragmentLocation> gone;
    std::vector<FragmentLocation> came;
  };

  // What has changed since the last call. An arena that cannot be read holds nothing.
  Changes look(ByteView arena);

 private:
  using Name = std::tuple<ExtentId, uint32_t, RecordId>;
  struct Record {
    // Both are by the entry's offset, because a new entry is written before the old one is erased.
    std::map<uint64_t, FragmentLocation> headers;
    std::map<uint64_t, FragmentLocation> fragments;
    std::optional<FragmentLocation> reported;
  };
  struct Entry {
    uint64_t offset;
    uint64_t digest;
    std::optional<Name> name;
  };

  void report(const Name& name, Changes& changes);

  std::vector<Entry> entries_;  // By rising offset.
  std::map<Name, Record> records_;
};

}  // namespace shardkeep
