#include "ledger.h"

#include <fmt/core.h>

#include <boost/json.hpp>
#include <chrono>
#include <filesystem>
#include <fstream>
#include <map>
#include <thread>
#include <tuple>

#include "core/store/inspect.h"
#include "mapped_file.h"

namespace shardkeep::load {
namespace {

constexpr std::chrono::milliseconds kPauseBetweenRounds{100};

// With its offset, a fragment that was dropped and rebuilt between two rounds is seen to be new.
using Contents = std::map<std::tuple<ExtentId, RecordId, uint32_t, uint64_t>, FragmentLocation>;

int64_t now_ns() {
  return std::chrono::nanoseconds(std::chrono::steady_clock::now().time_since_epoch()).count();
}

// Mapped anew each time, because faults remove and replace the file.
Contents contents_of(const std::string& arena) {
  Contents contents;
  const auto fragments = list_fragments(MappedFile(arena).bytes());
  if (!fragments) return contents;
  for (const FragmentLocation& found : *fragments) {
    if (found.block_size == 0) continue;  // Its header was written behind the scan's back.
    contents[{found.extent, found.record, found.slot, found.offset}] = found;
  }
  return contents;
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
    const Contents before = std::exchange(contents_, contents_of(arena_));
    boost::json::array gone;
    boost::json::object came;
    for (const auto& [key, fragment] : before) {
      if (!contents_.contains(key)) gone.emplace_back(name_of(fragment));
    }
    for (const auto& [key, fragment] : contents_) {
      if (!before.contains(key)) came[name_of(fragment)] = {fragment.block_checksum, fragment.tier};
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
  Contents contents_;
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
