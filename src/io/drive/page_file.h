// A file that is read and written in whole pages, past the page cache. Every call blocks, and any
// thread may make it.
#pragma once

#include <filesystem>
#include <system_error>

#include "core/disk/disk.h"

namespace shardkeep {

class PageFile {
 public:
  PageFile() = default;
  PageFile(const PageFile&) = delete;
  ~PageFile();

  std::error_code open(const std::filesystem::path& path);  // Makes it if it is missing.
  // Also flushes whatever an earlier process has left unflushed. A failure leaves the size as it
  // was.
  std::error_code extend(uint64_t bytes) const;

  // These give pages' space to the file system, and take it again.
  std::error_code free_pages(uint64_t offset, uint64_t bytes) const;
  std::error_code allocate_pages(uint64_t offset, uint64_t bytes) const;

  std::error_code write_and_flush(std::span<const DiskPiece> pieces) const;
  // Leaves out the pieces that have a key. It goes on after an error, and returns the last one.
  std::error_code read(std::span<const DiskPiece> pieces) const;

 private:
  std::error_code read_neighbours(std::span<const DiskPiece> pieces) const;

  int descriptor_ = -1;
};

}  // namespace shardkeep
