#include "io/drive/index_space.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

namespace shardkeep {
namespace {

// For a step of compaction, RocksDB's manifest, and the commits until the files are measured again.
constexpr uint64_t kSpareTables = 12;

}  // namespace

uint64_t bytes_taken_by(const std::filesystem::path& path) {
  const auto bytes_of = [](const std::filesystem::path& file) {
    struct stat about {};
    return stat(file.c_str(), &about) == 0 ? about.st_blocks * S_BLKSIZE : 0;
  };
  uint64_t bytes = bytes_of(path);
  std::error_code error;
  for (std::filesystem::directory_iterator at(path, error), end; at != end; at.increment(error))
    bytes += bytes_of(at->path());
  return bytes;
}

IndexSpace::IndexSpace(rocksdb::DB& index, const PageFile& file, uint64_t own_bytes)
    : index_(index),
      file_(file),
      own_bytes_(own_bytes),
      table_bytes_(index.GetOptions().target_file_size_base),
      unmeasured_bytes_(table_bytes_) {}

// Each side gives up its space before the other takes it.
rocksdb::Status IndexSpace::prepare_commit(const std::vector<Loan>& loans, uint64_t commit_bytes) {
  Pages begun;
  Pages ended;
  for (const auto [offset, bytes, begins] : loans) {
    const auto pages = Pages::interval_type::right_open(offset, offset + bytes);
    (begins ? begun : ended) += pages;
    (begins ? ended : begun) -= pages;
  }
  lent_ += begun;
  lent_ -= ended;
  for (const auto& pages : begun) warn_once_of(file_.free_pages(pages.lower(), length(pages)));

  rocksdb::Status status;
  unmeasured_bytes_ += commit_bytes;
  if (unmeasured_bytes_ >= table_bytes_ || !ended.empty()) {
    unmeasured_bytes_ = 0;
    if (!has_room_for(commit_bytes)) {
      status = drop_log();
      if (status.ok()) status = compact();
    }
  }
  for (const auto& pages : ended) warn_once_of(file_.allocate_pages(pages.lower(), length(pages)));
  return status;
}

// Compaction rewrites the whole index, so it waits until deleted entries use up much of the space.
rocksdb::Status IndexSpace::shrink_to(uint64_t lent_bytes) const {
  const bool fits = bytes_taken_by(index_.GetName()) <= own_bytes_ / 3 * 2 + lent_bytes / 4 * 3;
  return fits ? rocksdb::Status::OK() : compact();
}

// All that has not reached the last level may be copied at once, and is deleted only afterwards.
bool IndexSpace::has_room_for(uint64_t commit_bytes) const {
  rocksdb::ColumnFamilyMetaData tables;
  index_.GetColumnFamilyMetaData(&tables);
  const uint64_t taken = bytes_taken_by(index_.GetName()) + commit_bytes;
  const uint64_t copied = taken - std::min(taken, tables.levels.back().size);
  return taken + copied + kSpareTables * table_bytes_ <= own_bytes_ + length(lent_);
}

// RocksDB deletes its log only some time after it has made a table of it. A compaction that began
// in between would make a fourth copy of the entries, and there is room for three.
rocksdb::Status IndexSpace::drop_log() const {
  rocksdb::Status status = index_.SetOptions({{"disable_auto_compactions", "true"}});
  if (status.ok()) status = index_.Flush({});
  if (status.ok()) status = index_.PauseBackgroundWork();  // It waits for the deletion.
  if (status.ok()) status = index_.ContinueBackgroundWork();
  return status.ok() ? index_.EnableAutoCompaction({index_.DefaultColumnFamily()}) : status;
}

// It is incomplete if the node is stopping.
rocksdb::Status IndexSpace::compact() const {
  rocksdb::CompactRangeOptions options;
  options.exclusive_manual_compaction = false;
  const rocksdb::Status status = index_.CompactRange(options, nullptr, nullptr);
  return status.IsIncomplete() ? rocksdb::Status::OK() : status;
}

// After a failure the pages work all the same, and only the folder's size is off.
void IndexSpace::warn_once_of(std::error_code error) {
  if (!error || std::exchange(has_warned_, true)) return;
  spdlog::warn("the disk cannot pass space between its fragments and its index: {}",
               error.message());
}

}  // namespace shardkeep
