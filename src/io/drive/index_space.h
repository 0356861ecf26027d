// Keeps the files of a disk's index within its share of the folder, and what the file of fragments
// has lent it. RocksDB bounds only the number of files that await compaction, and not their size.
#pragma once

#include <rocksdb/db.h>

#include <boost/icl/interval_set.hpp>
#include <filesystem>

#include "io/drive/page_file.h"

namespace shardkeep {

// What a file, or the files in a folder, take on their file system.
uint64_t bytes_taken_by(const std::filesystem::path& path);

class IndexSpace {
 public:
  struct Loan {
    uint64_t offset = 0;
    uint64_t bytes = 0;
    bool begins = false;
  };

  // The index and the file must outlive this.
  IndexSpace(rocksdb::DB& index, const PageFile& file, uint64_t own_bytes);

  // Carries out the loans, and blocks until the index has room for a commit of that size. Only one
  // call runs at a time.
  rocksdb::Status prepare_commit(const std::vector<Loan>& loans, uint64_t commit_bytes);

  // Blocks until a loan of that size is ample. It may run beside commits.
  rocksdb::Status shrink_to(uint64_t lent_bytes) const;

 private:
  using Pages = boost::icl::interval_set<uint64_t>;

  bool has_room_for(uint64_t commit_bytes) const;
  rocksdb::Status drop_log() const;
  rocksdb::Status compact() const;
  void warn_once_of(std::error_code error);

  rocksdb::DB& index_;
  const PageFile& file_;
  const uint64_t own_bytes_;
  const uint64_t table_bytes_;
  Pages lent_;
  uint64_t unmeasured_bytes_;  // Committed since the files were last measured.
  bool has_warned_ = false;
};

}  // namespace shardkeep
