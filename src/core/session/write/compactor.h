// Compaction keeps the manifest short and the headers few. Fragments are freed when they are
// superseded, but their headers can go only with the whole extent (R9). So the owner drops extents
// that nothing live refers to, and empties sparse ones by writing their blocks again.
//
// This normally runs in the background, one block at a time. A handle that is open for a single
// turn of an agent closes before any of it is done. So a handle that finds twice the usual backlog
// moves a batch before its first write.
//
// An extent that a lost block needs cannot be emptied. It stays as it is, because the block may
// come back and must not read as an older version meanwhile, and compaction goes on around it.
#pragma once

#include <map>
#include <vector>

#include "core/session/write/writer.h"

namespace shardkeep {

class Compactor {
 public:
  Compactor(Context& context, Log& log, Reader& reader, Writer& writer);

  // Cheap enough to call for every acknowledgement.
  void on_progress();
  // Whether it has found a block lost that the log took for readable.
  bool has_met_a_loss() const;

 private:
  struct Usage {
    std::vector<uint32_t> blocks;
    std::vector<uint32_t> demotions;
    size_t bytes = 0;
    // It has a record that may be a block's latest, and only missing headers could tell.
    bool is_uncertain = false;
    size_t records() const { return blocks.size() + demotions.size(); }
  };
  using UsageByPosition = std::map<uint64_t, Usage>;
  struct Choice {
    std::optional<uint64_t> victim;
    std::vector<uint64_t> passed_over;  // These are due as well, but seem to have a lost block.
  };

  UsageByPosition usage_by_position() const;
  std::vector<const wire::Extent*> due_extents(const UsageByPosition& usage, size_t slack) const;
  bool seems_readable(const wire::Extent& extent, const Usage& usage) const;
  Choice choose(UsageByPosition usage, size_t slack) const;
  std::vector<ExtentId> unused_extents(const UsageByPosition& usage) const;
  void catch_up();
  bool start_batch(const UsageByPosition& usage);
  void probe(const UsageByPosition& usage, const std::vector<uint64_t>& passed_over);
  void end_catching_up();
  void run_round();
  void drop(const std::vector<ExtentId>& extents);
  bool is_kept(const std::vector<ExtentId>& extents, const wire::SessionView& now);
  void move_next();
  void submit(Change change);
  void end_pass();
  void give_up();
  bool has_only_grown_a_little() const;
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
  uint32_t size_at_last_round_ = 0;
  uint64_t victim_ = 0;  // The position of the extent that is being emptied.
  Usage to_move_;
  std::shared_ptr<void> announcement_;  // Of the extent that is read. Each move shares it.
  // By position: whether the extent's blocks could be read, where a read has had to decide that.
  std::map<uint64_t, bool> was_readable_;
  std::optional<uint64_t> probed_at_;  // The position of the extent that was open then.
  Pending probe_;
  Pending step_;
  std::map<uint32_t, Pending> batch_;  // Reads, by block.
  std::shared_ptr<Compactor*> self_ = std::make_shared<Compactor*>(this);
};

}  // namespace shardkeep
