#include "sim/cluster/stored.h"

#include "coding/checksum.h"
#include "core/disk/index.h"
#include "core/store/format.h"
#include "wire/disk.pb.h"
#include "wire/extent.h"

namespace shardkeep::sim {
namespace {

Stored::Fragment fragment_of(const Stored::Record& record, ByteView bytes, uint64_t checksum) {
  const int slot = static_cast<int>(record.slot);
  return {record, static_cast<uint32_t>(bytes.size()),
          checksum == fragment_checksum(record.extent, slot, record.id, bytes)};
}

Stored read_arena(ByteView arena) {
  Stored stored;
  if (!check_label(arena)) return stored;
  scan_entries(arena, [&](auto, const wire::StoredEntry& entry) {
    const ExtentId extent{entry.extent()};
    if (entry.has_holding()) stored.sessions[extent] = SessionId{entry.holding().session_id()};
    if (entry.has_header()) stored.headers.push_back({extent, entry.slot(), id_of(entry.header())});
    if (!entry.has_fragment()) return;
    const wire::StoredFragment& fragment = entry.fragment();
    stored.fragments.push_back(fragment_of({extent, entry.slot(), id_of(fragment.record())},
                                           arena.subspan(fragment.offset(), fragment.size()),
                                           fragment.checksum()));
  });
  return stored;
}

std::string bytes_of(const DiskImage& image, const disk::FragmentName& name,
                     const disk::Record& record) {
  std::string bytes = record.is_in_index ? image.index.at(disk::bytes_key(name)) : "";
  for (const auto [start, end] : record.ranges) {
    bytes.resize(bytes.size() + end - start);
    image.read(start, std::as_writable_bytes(std::span(bytes)).last(end - start));
  }
  bytes.resize(record.size);
  return bytes;
}

template <typename See>
void scan(const DiskImage& image, std::string_view prefix, const See& see) {
  for (auto at = image.index.lower_bound(prefix);
       at != image.index.end() && at->first.starts_with(prefix); ++at) {
    see(at->first, at->second);
  }
}

void read_records(const DiskImage& image, HoldingKey holding, Stored& stored) {
  scan(image, disk::records_prefix(holding), [&](const std::string& key, const std::string&) {
    const RecordId id = disk::record_in(key);
    stored.headers.push_back({holding.extent, holding.slot, id});
    if (const auto fragment = fragment_on(image, holding, id))
      stored.fragments.push_back(*fragment);
  });
}

Stored read_disk(const DiskImage& image) {
  Stored stored;
  scan(image, disk::kHoldingPrefix, [&](const std::string& key, const std::string& value) {
    const HoldingKey holding = disk::holding_in(key);
    wire::DiskHolding entry;
    if (entry.ParseFromString(value))
      stored.sessions[holding.extent] = SessionId{entry.state().session_id()};
    read_records(image, holding, stored);
  });
  return stored;
}

}  // namespace

std::optional<Stored::Fragment> fragment_on(const DiskImage& image, HoldingKey holding,
                                            RecordId id) {
  const auto entry = image.index.find(disk::record_key({holding, id}));
  if (entry == image.index.end()) return std::nullopt;
  const disk::Record record = disk::Record::parse(entry->second);
  if (!record.has_fragment) return std::nullopt;
  const std::string bytes = bytes_of(image, {holding, id}, record);
  return fragment_of({holding.extent, holding.slot, id}, std::as_bytes(std::span(bytes)),
                     record.checksum);
}

Stored stored_by(Node& node) {
  return node.has_disk() ? read_disk(node.drive().image()) : read_arena(node.memory());
}

}  // namespace shardkeep::sim
