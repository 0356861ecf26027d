#include "io/drive/file_watch.h"

#include <condition_variable>
#include <mutex>
#include <utility>

namespace shardkeep {
namespace {

constexpr std::chrono::seconds kLookPeriod{1};

}  // namespace

FileWatch::FileWatch(List list) : list_(std::move(list)) {
  look();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    std::mutex mutex;
    std::condition_variable_any pause;
    std::unique_lock lock(mutex);
    while (!pause.wait_for(lock, stop, kLookPeriod, [&] { return stop.stop_requested(); })) look();
  });
}

// Files come and go meanwhile, so only what is wrong between two listings counts.
void FileWatch::look() {
  const std::optional<Names> before = list_();
  Names harmed = before.value_or(Names{});
  std::erase_if(harmed, [this](const auto& file) { return is_whole(file.first, file.second); });
  const std::optional<Names> after = list_();
  if (!before && !after) are_all_there_ = false;
  if (!before || !after) return;
  const auto is_dropped = [&](const auto& file) { return !after->contains(file.first); };
  std::erase_if(seen_, is_dropped);
  std::erase_if(harmed, is_dropped);
  are_all_there_ = harmed.empty();
}

bool FileWatch::is_whole(const std::filesystem::path& path, Kind kind) {
  struct stat now {};
  if (stat(path.c_str(), &now) != 0) return false;
  if (kind == kMayBeReplaced) return now.st_size > 0;
  Seen& seen = seen_.try_emplace(path, Seen{now}).first->second;
  if (now.st_dev != seen.last.st_dev || now.st_ino != seen.last.st_ino) return false;
  seen.was_cut |= now.st_size < std::exchange(seen.last, now).st_size;
  return !seen.was_cut;
}

}  // namespace shardkeep
