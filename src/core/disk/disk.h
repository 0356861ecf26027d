// What a store needs from a node's disk: a file of pages, and a sorted index. src/io/drive
// implements this on a file system, and sim/ with torn writes and old images.
//
// Only a read of the file can fail. A disk that cannot write, flush or read its index ends the
// process, because nobody knows what it holds after that (R16).
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "shardkeep/result.h"

namespace shardkeep {

inline constexpr size_t kDiskPageBytes = 4 * kKiB;

// Bytes and their place: the index's value for `key`, or else this offset in the file.
struct DiskPiece {
  uint64_t offset = 0;
  Bytes bytes;
  std::string key = {};
};

using IndexChanges = std::map<std::string, std::optional<std::string>>;  // None deletes the key.

// Destroying a disk drops the callbacks that have not run.
class Disk {
 public:
  virtual ~Disk() = default;

  virtual uint64_t file_bytes() const = 0;
  virtual uint64_t index_bytes()
      const = 0;  // What its keys and values may add up to without a loan.

  // Gives the file its size, and returns the size that it had. A start does this only once it knows
  // the disk for its own, and before it uses the file.
  virtual Result<uint64_t> allocate() = 0;
  // False if the next start would not find all that has been committed.
  virtual bool has_its_files() const { return true; }

  // The index may have the space of these pages of the file from the next commit on, which erases
  // them as a write would.
  virtual void lend(uint64_t offset, uint64_t bytes) = 0;
  virtual void take_back(uint64_t offset, uint64_t bytes) = 0;
  // Calls `done` once a loan of that size is enough, although entries that were deleted may still
  // take space. That may take long, so `drain` need not wait for it.
  virtual void shrink_index(uint64_t lent_bytes, std::function<void()> done) = 0;

  // Shows the entries in the order of their keys, and blocks meanwhile. Whatever it shows of an
  // earlier process outlives a power cut, and so does all that this process reads of its file.
  using See = std::function<void(std::string_view key, std::string_view value)>;
  virtual void scan(std::string_view prefix, const See& see) = 0;

  // Each piece begins at a page of the file, and the rest of its last page is overwritten too. A
  // power cut before `done` leaves any of their sectors, and all of the changes or none. Only one
  // commit runs at a time.
  virtual void commit(std::vector<DiskPiece> pieces, IndexChanges changes,
                      std::function<void()> done) = 0;

  // What cannot be read is filled with anything, and `done` is told that there was such a piece.
  using OnRead = std::function<void(bool has_read_all)>;
  virtual void read(std::vector<DiskPiece> pieces, OnRead done) = 0;

  // Blocks until every callback has run.
  virtual void drain() = 0;
};

}  // namespace shardkeep
