// Notices when a file that the next start needs is removed, replaced or cut short. A process goes
// on with the files that it has open, so nothing else would show that. It looks once a second, from
// a thread of its own, because the device may hang.
#pragma once

#include <sys/stat.h>

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <thread>

namespace shardkeep {

class FileWatch {
 public:
  enum Kind : uint8_t { kOnlyGrows, kMayBeReplaced };
  using Names = std::map<std::filesystem::path, Kind>;
  // Names the files that are needed now, or gives nothing if it finds one missing. Any thread may
  // call it. A name that it has dropped never comes back.
  using List = std::function<std::optional<Names>()>;

  explicit FileWatch(List list);

  bool are_all_there() const { return are_all_there_; }

 private:
  struct Seen {
    struct stat last {};
    bool was_cut = false;  // It may have grown again since.
  };

  void look();
  bool is_whole(const std::filesystem::path& path, Kind kind);

  const List list_;
  std::map<std::filesystem::path, Seen> seen_;
  std::atomic<bool> are_all_there_ = true;
  std::jthread thread_;
};

}  // namespace shardkeep
