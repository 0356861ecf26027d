#include "disk_reader.h"

#include <rocksdb/db.h>

#include <algorithm>
#include <set>

#include "core/disk/index.h"

namespace shardkeep::load {
namespace {

namespace fs = std::filesystem;

constexpr int kTries = 10;

std::set<fs::path> files_in(const fs::path& folder) {
  std::error_code ignored;
  return {fs::directory_iterator(folder, ignored), fs::directory_iterator()};
}

Result<std::vector<FragmentLocation>> fragments_in(rocksdb::DB& index) {
  std::vector<FragmentLocation> found;
  const std::unique_ptr<rocksdb::Iterator> entry(index.NewIterator({}));
  for (entry->Seek("R"); entry->Valid() && entry->key().starts_with("R"); entry->Next()) {
    const auto record = disk::Record::parse(entry->value().ToStringView());
    wire::RecordHeader header;
    if (!record.has_fragment || record.size == 0 || !header.ParseFromString(record.header))
      continue;
    const HoldingKey key = disk::holding_in(entry->key().ToStringView());
    found.push_back({.extent = key.extent,
                     .slot = key.slot,
                     .record = disk::record_in(entry->key().ToStringView()),
                     .offset = record.ranges.size() == 1 ? record.ranges[0].start : kInPieces,
                     .size = record.size,
                     .block_size = header.block().size(),
                     .block_checksum = header.block().checksum(),
                     .tier = static_cast<uint32_t>(header.block().tier())});
  }
  if (!entry->status().ok()) return Error{ErrorCode::kUnavailable, entry->status().ToString()};
  return found;
}

}  // namespace

// A log that turns into a table while the index is being opened may be missed, so that is repeated.
Result<std::vector<FragmentLocation>> list_fragments_on_disk(const fs::path& node) {
  const fs::path folder = node / "disk" / "fragments.index";
  rocksdb::Options options;
  options.max_file_opening_threads = 1;
  for (int tries = 0; tries < kTries; ++tries) {
    const std::set<fs::path> before = files_in(folder);
    if (!before.contains(folder / "CURRENT")) break;
    rocksdb::DB* opened = nullptr;
    const rocksdb::Status status = rocksdb::DB::OpenForReadOnly(options, folder, &opened);
    const std::unique_ptr<rocksdb::DB> index(opened);
    if (status.ok() && files_in(folder) == before) return fragments_in(*index);
  }
  return Error{ErrorCode::kUnavailable, "the disk's index cannot be read"};
}

FragmentWatcher::Changes DiskWatcher::look(const fs::path& node) {
  auto now = list_fragments_on_disk(node);
  if (!now) return {};
  const auto by_key = [](const FragmentLocation& one, const FragmentLocation& other) {
    return std::tie(one.extent, one.slot, one.record, one.offset) <
           std::tie(other.extent, other.slot, other.record, other.offset);
  };
  std::ranges::sort(*now, by_key);
  FragmentWatcher::Changes changes;
  std::ranges::set_difference(known_, *now, std::back_inserter(changes.gone), by_key);
  std::ranges::set_difference(*now, known_, std::back_inserter(changes.came), by_key);
  known_ = *std::move(now);
  return changes;
}

}  // namespace shardkeep::load
