// The format of an arena (docs/internals/arena.md): a label, then a table of entries that
// grows upwards, and fragments that grow downwards from the end.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "base/bytes.h"
#include "base/ids.h"
#include "core/store/witness.h"
#include "shardkeep/result.h"
#include "wire/stored.pb.h"

namespace shardkeep {

inline constexpr uint64_t kArenaFormatVersion = 2;
inline constexpr size_t kMinArenaBytes = 64 * kKiB;
inline constexpr size_t kMaxArenaBytes = size_t{1} << 42;
inline constexpr size_t kTableStart = 64;
inline constexpr size_t kEntryAlignment = 16;
inline constexpr size_t kMaxEntryBytes = kMiB;
inline constexpr size_t kFragmentAlignment = 64;

constexpr uint64_t round_up(uint64_t size, uint64_t unit) {
  return (size + unit - 1) / unit * unit;
}

// Where an entry or a fragment lies. Packed, because the index has three for every record.
class Place {
 public:
  Place() = default;
  Place(uint64_t offset, uint64_t size) : units_(offset / kEntryAlignment), size_(size) {}

  uint64_t offset() const { return uint64_t{units_} * kEntryAlignment; }
  size_t size() const { return size_; }
  bool empty() const { return size_ == 0; }

 private:
  uint64_t units_ : 39 = 0;
  uint64_t size_ : 25 = 0;
};

struct ArenaOwner {
  NodeId node{};
  std::string cluster;
};

// Labels a blank arena, or checks that a used one is `owner`'s. Touches only the label.
Status claim_arena(ByteSpan arena, const ArenaOwner& owner, uint64_t fresh_salt);

// Takes the label away. The first 4 KiB must then be left alone.
void blank_arena(ByteSpan arena);

// Whether this is an arena that we can read, whoever owns it. The functions below rely on it.
Status check_label(ByteView arena);

// No entry lies beyond this many bytes of the table.
void set_table_bytes(ByteSpan arena, uint64_t bytes);

size_t bytes_for(const wire::StoredEntry& entry);

// Each takes effect with a single store, after everything that was written before it, and updates
// the witness. So a process that is killed leaves a prefix of its calls, and a witness that
// matches.
void write_entry(ByteSpan arena, Witness& witness, Place place, const wire::StoredEntry& entry);
void erase_entry(ByteSpan arena, Witness& witness, Place place);

// The terms of a witness's digest. An entry's depends on its contents, its place and its arena.
uint64_t label_digest(ByteView arena);
uint64_t entry_digest(ByteView arena, Place place);

// Nothing if the entry is damaged.
std::optional<wire::StoredEntry> read_entry(ByteView arena, Place place);
// The same for an entry's header alone, in place and still serialized.
std::optional<std::string_view> read_header(ByteView arena, Place place);

// Visits every intact entry, by rising offset. Another process may be writing meanwhile. An entry
// for which `is_known` returns true is passed over without being read.
void scan_entries(ByteView arena, const std::function<void(Place, wire::StoredEntry&)>& visit,
                  const std::function<bool(Place)>& is_known = {});

}  // namespace shardkeep
