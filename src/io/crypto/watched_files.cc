#include "io/crypto/watched_files.h"

#include <fmt/core.h>

#include <array>
#include <fstream>

#include "io/file/file.h"

namespace shardkeep {
namespace {

constexpr size_t kMaxFileBytes = kMiB;
constexpr Duration kCheckPeriod = 1s;

}  // namespace

Result<std::string> read_small_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return file_error("read", path);
  std::string text;
  for (std::array<char, 4 * kKiB> part{}; text.size() < kMaxFileBytes && file;) {
    text.append(part.data(), file.read(part.data(), part.size()).gcount());
  }
  if (file.bad()) return file_error("read", path);
  if (text.find('\0') != std::string::npos) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} is in UTF-16, or is no text: save it as UTF-8", path.string())};
  }
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

WatchedFiles::WatchedFiles(std::vector<std::filesystem::path> paths)
    : paths_(std::move(paths)), digest_(digest()) {}

bool WatchedFiles::changed(Time now) {
  if (now < next_check_) return false;
  next_check_ = now + kCheckPeriod;
  const size_t before = std::exchange(digest_, digest());
  return before != digest_;
}

size_t WatchedFiles::digest() const {
  std::string all;
  for (const auto& path : paths_) {
    if (const auto text = read_small_file(path)) all += *text;
  }
  return std::hash<std::string>{}(all);
}

}  // namespace shardkeep
