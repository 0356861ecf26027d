#include "ledger.h"

#include <fmt/core.h>

#include <boost/json.hpp>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <thread>

#include "disk_reader.h"
#include "mapped_file.h"
#include "tests/rig/arena.h"

namespace shardkeep::load {
namespace {

constexpr std::chrono::milliseconds kPauseBetweenRounds{100};

int64_t now_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

std::string name_of(const FragmentLocation& fragment) {
  return fmt::format("{}/{}/{}/{}", raw(fragment.extent), fragment.record.number,
                     raw(fragment.record.ballot), fragment.slot);
}

class Watcher {
 public:
  explicit Watcher(const std::string& arena) : arena_(arena) {}

  void note_changes(std::ostream& ledger) {
    const int64_t since_ns = std::exchange(scan_began_ns_, now_ns());
    // It is mapped anew each time, because faults remove and replace the file.
    const FragmentWatcher::Changes changes =
        has_disk_ ? disk_.look(arena_) : fragments_.look(MappedFile(arena_).bytes());
    boost::json::array gone;
    boost::json::object came;
    for (const FragmentLocation& fragment : changes.gone) gone.emplace_back(name_of(fragment));
    for (const FragmentLocation& fragment : changes.came) {
      came[name_of(fragment)] = {fragment.block_checksum, fragment.tier};
    }
    if (since_ns != 0 && gone.empty() && came.empty()) return;  // The first line voids older ones.
    const std::string node = std::filesystem::path(arena_).filename();
    ledger << boost::json::object{{"t", now_ns()},
                                  {"since", since_ns},
                                  {"node", node},
                                  {"gone", gone},
                                  {"came", came}}
           << std::endl;
  }

 private:
  std::string arena_;
  bool has_disk_ = std::filesystem::is_directory(arena_);
  FragmentWatcher fragments_;
  DiskWatcher disk_;
  int64_t scan_began_ns_ = 0;
};

}  // namespace

int keep_ledger(const std::vector<std::string>& arenas, const std::string& ledger) {
  std::vector<Watcher> watchers(arenas.begin(), arenas.end());
  std::ofstream file(ledger, std::ios::app);
  while (file) {
    for (Watcher& watcher : watchers) watcher.note_changes(file);
    std::this_thread::sleep_for(kPauseBetweenRounds);
  }
  std::perror(ledger.c_str());
  return EXIT_FAILURE;
}

}  // namespace shardkeep::load
