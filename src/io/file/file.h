// An open file that closes itself, and the error messages for file operations.
#pragma once

#include <filesystem>
#include <span>
#include <string_view>
#include <utility>

#include "shardkeep/result.h"

namespace shardkeep {

// Owns a file descriptor.
class File {
 public:
  // With the flags of open(2). A new file is private to this user, and none survives exec.
  static Result<File> open(const std::filesystem::path& path, int flags);

  explicit File(int descriptor) : descriptor_(descriptor) {}
  File(File&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  ~File();

  int descriptor() const { return descriptor_; }

  // Held until the file is closed, however the process ends. False if another holds it.
  bool try_lock() const;

  // False once the file has been removed, renamed or replaced.
  bool is_at(const std::filesystem::path& path) const;

 private:
  int descriptor_;
};

// "cannot <action> <path>: <what the error, or else errno, says>". What may pass by itself is kFull
// or kUnavailable, so that a service is started again. All else is kInvalid.
Error file_error(std::string_view action, const std::filesystem::path& path);
Error file_error(std::string_view action, const std::filesystem::path& path, std::error_code error);

Status make_directories(const std::filesystem::path& path);

// Returns false and sets errno if it fails.
bool write_all(int descriptor, std::span<const std::byte> bytes);

}  // namespace shardkeep
