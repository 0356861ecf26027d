#include "core/store/format.h"

#include <fmt/core.h>
#include <google/protobuf/wire_format_lite.h>

#include <algorithm>
#include <cstddef>
#include <cstring>
#include <vector>

#include "base/hash.h"
#include "coding/checksum.h"
#include "core/store/witness.h"

namespace shardkeep {
namespace {

constexpr uint64_t kMagic = 0x414e455241504b53;           // "SKPARENA"
constexpr uint64_t kLabellingMagic = 0x4b4e414c42504b53;  // "SKPBLANK"
constexpr uint32_t kEntryMarker = 0x9d4b53e7;

struct Label {
  uint64_t magic;
  uint64_t version;
  uint64_t arena_bytes;
  uint64_t node;
  uint64_t cluster;  // The checksum of its name.
  uint64_t salt;
  uint64_t checksum;  // Of the fields above, without the magic.
  uint64_t table;     // See table_word().
};
static_assert(sizeof(Label) == kTableStart);

struct EntryHead {
  uint64_t checksum;
  uint32_t marker;
  uint32_t body_bytes;
};

template <typename T>
T load(ByteView arena, uint64_t offset) {
  T value;
  std::memcpy(&value, arena.data() + offset, sizeof value);
  return value;
}

template <typename T>
ByteView bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

void publish(ByteSpan arena, uint64_t offset, uint64_t word) {
  shardkeep::publish(*reinterpret_cast<uint64_t*>(arena.data() + offset), word);
}

uint64_t checksum_of(const Label& label) {
  return checksum(bytes_of(label).first(offsetof(Label, checksum)).subspan(sizeof label.magic));
}

uint64_t checksum_of(const std::string& name) { return checksum(std::as_bytes(std::span(name))); }

// The table's length changes with one store, so it shares a word with its own check.
constexpr int kTableLengthBits = 44;

uint64_t table_word(uint64_t table_bytes) {
  return table_bytes | checksum(bytes_of(table_bytes)) << kTableLengthBits;
}

uint64_t table_bytes_of(const Label& label) {
  return label.table & ((uint64_t{1} << kTableLengthBits) - 1);
}

// The salt and the offset keep a user's bytes, or a moved entry, from being taken for an entry.
uint64_t entry_checksum(ByteView arena, uint64_t offset, ByteView entry) {
  const uint64_t salt = load<uint64_t>(arena, offsetof(Label, salt));
  return checksum(entry.subspan(sizeof(uint64_t)), salt ^ offset);
}

// A CRC is linear, so without the mixing the same change to two entries could cancel out.
uint64_t digest_of(uint64_t checksum) { return mix(checksum, 0); }

Error unusable(std::string_view why) {
  return {ErrorCode::kInvalid,
          fmt::format("the arena {}. Give this node its own arena, or remove this one to start "
                      "empty, which gives up the fragments in it",
                      why)};
}

bool is_blank(ByteView arena) {
  return load<Label>(arena, 0).magic == kLabellingMagic ||
         std::ranges::all_of(arena.first(4 * kKiB), [](std::byte b) { return b == std::byte{0}; });
}

void write_label(ByteSpan arena, const ArenaOwner& owner, uint64_t salt) {
  Label label{.magic = kLabellingMagic,
              .version = kArenaFormatVersion,
              .arena_bytes = arena.size(),
              .node = raw(owner.node),
              .cluster = checksum_of(owner.cluster),
              .salt = salt,
              .table = table_word(0)};
  label.checksum = checksum_of(label);
  publish(arena, 0, kLabellingMagic);
  std::memcpy(arena.data(), &label, sizeof label);
  publish(arena, 0, kMagic);
}

}  // namespace

Status claim_arena(ByteSpan arena, const ArenaOwner& owner, uint64_t fresh_salt) {
  if (arena.size() < kMinArenaBytes || arena.size() > kMaxArenaBytes) {
    return Error{
        ErrorCode::kInvalid,
        fmt::format("an arena takes between 64 KiB and 4 TiB, not {} bytes", arena.size())};
  }
  if (is_blank(arena)) write_label(arena, owner, fresh_salt);
  if (Status readable = check_label(arena); !readable) return readable;

  const auto label = load<Label>(arena, 0);
  if (label.cluster != checksum_of(owner.cluster)) {
    return unusable(fmt::format("belongs to another cluster than \"{}\"", owner.cluster));
  }
  if (label.node != raw(owner.node)) {
    return unusable(fmt::format("belongs to another node, {:016x}, and this is {:016x}", label.node,
                                raw(owner.node)));
  }
  return Ok{};
}

void blank_arena(ByteSpan arena) {
  publish(arena, 0, kLabellingMagic);
  std::ranges::fill(arena.first(4 * kKiB).subspan(sizeof kLabellingMagic), std::byte{0});
  publish(arena, 0, 0);
}

Status check_label(ByteView arena) {
  if (arena.size() < kMinArenaBytes || load<Label>(arena, 0).magic != kMagic) {
    return unusable("holds something that shardkeep did not write");
  }
  const auto label = load<Label>(arena, 0);
  if (label.version != kArenaFormatVersion) {
    return unusable(fmt::format("has format version {}, and this program reads version {}",
                                label.version, kArenaFormatVersion));
  }
  if (label.checksum != checksum_of(label) || label.table != table_word(table_bytes_of(label)) ||
      table_bytes_of(label) > label.arena_bytes - kTableStart) {
    return unusable("has a damaged label");
  }
  if (label.arena_bytes != arena.size()) {
    return unusable(
        fmt::format("was made with a size of {} bytes, not {}", label.arena_bytes, arena.size()));
  }
  return Ok{};
}

void set_table_bytes(ByteSpan arena, uint64_t bytes) {
  if (table_bytes_of(load<Label>(arena, 0)) == bytes) return;
  publish(arena, offsetof(Label, table), table_word(bytes));
}

size_t bytes_for(const wire::StoredEntry& entry) {
  return sizeof(EntryHead) + entry.ByteSizeLong();
}

void write_entry(ByteSpan arena, Witness& witness, Place place, const wire::StoredEntry& entry) {
  const ByteSpan bytes = arena.subspan(place.offset(), place.size());
  const ByteSpan body = bytes.subspan(sizeof(EntryHead));
  const EntryHead head{0, kEntryMarker, static_cast<uint32_t>(body.size())};
  std::memcpy(bytes.data(), &head, sizeof head);
  entry.SerializeToArray(body.data(), static_cast<int>(body.size()));
  const uint64_t sum = entry_checksum(arena, place.offset(), bytes);
  witness.prepare(digest_of(sum));
  publish(arena, place.offset(), sum);
  witness.commit();
}

void erase_entry(ByteSpan arena, Witness& witness, Place place) {
  witness.prepare(entry_digest(arena, place));
  publish(arena, place.offset(), 0);
  witness.commit();
  publish(arena, place.offset() + offsetof(EntryHead, marker), 0);
}

uint64_t label_digest(ByteView arena) { return digest_of(load<Label>(arena, 0).checksum); }

uint64_t entry_digest(ByteView arena, Place place) {
  return digest_of(load<EntryHead>(arena, place.offset()).checksum);
}

std::optional<wire::StoredEntry> read_entry(ByteView arena, Place place) {
  // A copy, so that the bytes which are parsed are those which were checked.
  const ByteView source = arena.subspan(place.offset(), place.size());
  const std::vector<std::byte> bytes(source.begin(), source.end());
  if (load<EntryHead>(bytes, 0).checksum != entry_checksum(arena, place.offset(), bytes)) {
    return std::nullopt;
  }
  const ByteView body = ByteView(bytes).subspan(sizeof(EntryHead));
  wire::StoredEntry entry;
  if (!entry.ParseFromArray(body.data(), static_cast<int>(body.size()))) return std::nullopt;
  return entry;
}

std::optional<std::string_view> read_header(ByteView arena, Place place) {
  using Format = google::protobuf::internal::WireFormatLite;
  const ByteView bytes = arena.subspan(place.offset(), place.size());
  if (load<EntryHead>(bytes, 0).checksum != entry_checksum(arena, place.offset(), bytes)) {
    return std::nullopt;
  }
  const ByteView body = bytes.subspan(sizeof(EntryHead));
  google::protobuf::io::CodedInputStream input(reinterpret_cast<const uint8_t*>(body.data()),
                                               static_cast<int>(body.size()));
  const uint32_t wanted =
      Format::MakeTag(wire::StoredEntry::kHeaderFieldNumber, Format::WIRETYPE_LENGTH_DELIMITED);
  for (uint32_t tag = input.ReadTag(); tag != wanted; tag = input.ReadTag()) {
    if (tag == 0 || !Format::SkipField(&input, tag)) return std::nullopt;
  }
  int size = 0;
  if (!input.ReadVarintSizeAsInt(&size) || !input.Skip(size)) return std::nullopt;
  return std::string_view(
      reinterpret_cast<const char*>(body.data()) + input.CurrentPosition() - size, size);
}

void scan_entries(ByteView arena, const std::function<void(Place, wire::StoredEntry&)>& visit,
                  const std::function<bool(Place)>& is_known) {
  const uint64_t end = kTableStart + table_bytes_of(load<Label>(arena, 0));
  uint64_t offset = kTableStart;
  while (offset + sizeof(EntryHead) <= end) {
    const auto head = load<EntryHead>(arena, offset);
    const uint64_t size = sizeof(EntryHead) + head.body_bytes;
    const bool plausible =
        head.marker == kEntryMarker && size <= kMaxEntryBytes && offset + size <= end;
    const bool known = plausible && is_known && is_known({offset, size});
    auto entry = plausible && !known ? read_entry(arena, {offset, size}) : std::nullopt;
    if (entry) visit({offset, size}, *entry);
    offset += entry || known ? round_up(size, kEntryAlignment) : kEntryAlignment;
  }
}

}  // namespace shardkeep
