// Compaction keeps the manifest short and the headers few. Fragments are freed when they are
// superseded, but their headers can go only with the whole extent (R9). So the owner drops extents
// that nothing live refers to, and empties sparse ones by writing their blocks again.
//
// This normally runs in the background, one block at a time. A handle that is open for a single
// turn of an agent closes before any of it is done. So a handle that finds twice the usual backlog
// moves a batch before its first write.
#pragma once

#include <map>
#include <vector>

#include "core/session/writer.h"

namespace shardkeep {

class Compactor {
 public:
  Compactor(Context& context, Log& log, Reader& reader, Writer& writer);

  // Cheap enough to call for every acknowledgement.
  void on_progress();

 private:
  struct Usage {
    std::vector<uint32_t> blocks;
    std::vector<uint32_t> demotions;
    size_t bytes = 0;
    size_t records() const { return blocks.size() + demotions.size(); }
  };

  LogPlace log_end() const;
  std::map<uint64_t, Usage> usage_by_position() const;
  std::optional<uint64_t> choose_victim(const std::map<uint64_t, Usage>& usage, size_t slack) const;
  std::vector<ExtentId> unused_extents(const std::map<uint64_t, Usage>& usage) const;
  void catch_up();
  void end_catching_up();
  void run_round();
  void drop(const std::vector<ExtentId>& extents);
  void move_next();
  void submit(Change change);
  void end_pass();
  void give_up();
  void rest(bool run_again);

  Context& context_;
  Log& log_;
  Reader& reader_;
  Writer& writer_;
  bool busy_ = false;
  bool stalled_ = false;
  std::optional<uint64_t> failed_after_writes_;
  LogPlace last_round_;
  LogPlace pass_began_at_;
  uint32_t last_size_ = 0;
  Usage to_move_;
  Pending step_;
  std::map<uint32_t, Pending> batch_;  // Reads, by block.
  std::shared_ptr<Compactor*> self_ = std::make_shared<Compactor*>(this);
};

}  // namespace shardkeep
