// A simulated machine's disk. It takes time, tears what a dying process was writing, and can stall,
// fail, rot, ignore flushes, or be exchanged for an old image.
#pragma once

#include <deque>
#include <memory>

#include "core/disk/disk.h"
#include "sim/world/world.h"

namespace shardkeep::sim {

// All that would outlive a power cut.
struct DiskImage {
  void read(uint64_t offset, ByteSpan into) const;

  std::map<uint64_t, std::string> sectors;  // Of the file, by number. The others are zeros.
  std::map<std::string, std::string, std::less<>> index;
};

class Drive {
 public:
  Drive(World& world, size_t bytes);

  // For one run of a node. `die` must let nothing more leave the process.
  std::unique_ptr<Disk> open(Process& process, std::function<void()> die);

  const DiskImage& image() const { return image_; }
  // While the node is down. The operator knows of it, and lets the node start with that image.
  void set_image(DiskImage image);
  int exchanges() const { return exchanges_; }

  // It confirms commits that are only in its cache, where they stay for this long. A power cut
  // takes all of those, or with `only_some` the later ones from any point on.
  void ignore_flushes_for(Duration cached, bool only_some = false);
  void lose_power();  // Once the node is down.

  // Reads and commits take between a tenth of this and all of it.
  void set_latency(Duration longest) { latency_ = longest; }
  // Reads then also take turns, each for as long as its bytes need.
  void limit_reads_to(int64_t bytes_per_s) { read_bytes_per_s_ = bytes_per_s; }
  void delay_commits_by(Duration delay) { commit_delay_ = delay; }
  void stall_for(Duration span) { stalls_until_ = world_.now() + span; }
  void fail_next_commit(bool fails = true) { fails_ = fails; }
  void rot(uint64_t offset);
  void cut_file(uint64_t bytes);  // While the node is down.
  void fail_reads_below(uint64_t offset) { unreadable_below_ = offset; }

 private:
  class Opened;
  // What a commit in the cache has replaced.
  struct Undo {
    Duration at;
    std::map<uint64_t, std::optional<std::string>> sectors;
    IndexChanges index;
  };

  Undo* begin_undo();                                        // Null if the drive is honest.
  Duration book_read(const std::vector<DiskPiece>& pieces);  // Returns how long its turn is away.

  World& world_;
  Random random_;
  const size_t bytes_;
  DiskImage image_;
  int exchanges_ = 0;
  Duration cached_for_{};
  bool loses_only_some_ = false;
  std::deque<Undo> cached_;
  Duration latency_ = 1ms;
  int64_t read_bytes_per_s_ = 0;  // 0 is no limit.
  Duration reads_until_{};
  Duration commit_delay_{};
  Duration stalls_until_{};
  bool fails_ = false;
  uint64_t cut_at_ = UINT64_MAX;
  uint64_t unreadable_below_ = 0;
};

}  // namespace shardkeep::sim
