#include "io/crypto/watched_files.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <unistd.h>

#include <array>
#include <fstream>
#include <system_error>

namespace shardkeep {
namespace {

constexpr size_t kMaxFileBytes = kMiB;
constexpr Duration kCheckPeriod = 1s;

Error cannot(std::string_view action, const std::filesystem::path& path) {
  return {ErrorCode::kInvalid, fmt::format("cannot {} {}: {}", action, path.string(),
                                           std::generic_category().message(errno))};
}

}  // namespace

Result<std::string> read_small_file(const std::filesystem::path& path) {
  std::ifstream file(path, std::ios::binary);
  if (!file) return cannot("read", path);
  std::string text;
  for (std::array<char, 4 * kKiB> part{}; text.size() < kMaxFileBytes && file;) {
    text.append(part.data(), file.read(part.data(), part.size()).gcount());
  }
  if (file.bad()) return cannot("read", path);
  if (text.find('\0') != std::string::npos) {
    return Error{ErrorCode::kInvalid,
                 fmt::format("{} is in UTF-16, or is no text: save it as UTF-8", path.string())};
  }
  if (text.starts_with(kByteOrderMark)) text.erase(0, kByteOrderMark.size());
  return text;
}

Status replace_file(const std::filesystem::path& path, std::string_view text, Secrecy secrecy) {
  const std::string draft = path.string() + ".new";
  unlink(draft.c_str());
  const int file = open(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC,
                        secrecy == Secrecy::kSecret ? 0600 : 0644);
  if (file < 0) return cannot("write", path);
  const bool written = write(file, text.data(), text.size()) == std::ssize(text) &&
                       fsync(file) == 0 && rename(draft.c_str(), path.c_str()) == 0;
  const Status outcome = written ? Status(Ok{}) : cannot("write", path);
  close(file);
  return outcome;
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
