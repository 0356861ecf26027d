// A steward's compact form of the table (R9): which record holds each block, in eight bytes a
// block. It keeps no names and no order of records. Instead the caller says whether a record is
// older or newer than all those learned so far, so the log is learned outwards from some point.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/sparse_array.h"
#include "core/repair/scan/shared_records.h"
#include "core/session/records/block_class.h"
#include "wire/extent.h"

namespace shardkeep::repair {

struct BlockCounts {
  std::array<uint32_t, kMaxSlots> by_margin{};
  uint32_t degraded = 0;  // Of the blocks in `by_margin`, those that lack fragments.
  uint32_t lost = 0;
  // How many more slots may fail before a header is lost, and with it the blocks behind it (R9).
  int header_margin = kMaxSlots;
};

enum class WindowState : uint8_t {
  kProtected,
  kShort,     // Some block lacks parity that repair could add.
  kOnlyLost,  // Those that lack it cannot be read.
};

class BlockTable {
 public:
  struct Place {
    ExtentId extent{};
    uint32_t number = 0;
  };

  uint32_t size() const { return size_; }
  // Takes time in proportion to the number of blocks that are cut off.
  void resize(uint32_t blocks);
  void set_window(WindowSize window) { window_ = window; }

  // Before anything is learned. `mark` is that of the open extent, from which the walk goes back.
  void begin(const wire::Manifest& manifest, const wire::Mark& mark);
  // Before the older records of each extent.
  void enter_older(uint64_t position, const KeptRecords::IsInLog& is_in_log);
  // These take records that are in the log.
  void learn_older(ExtentId extent, const wire::RecordHeader& header);
  void learn_newer(ExtentId extent, const wire::RecordHeader& header);
  // Notes that the next older records are missing, down to `number`. They may have overwritten any
  // block from `lowest_block` on that is learned after this.
  void note_gap(uint32_t lowest_block, uint32_t number = 0);
  bool has_gap() const { return hidden_from_.has_value(); }
  bool has_a_truncation() const { return has_a_truncation_; }  // Among the older records.
  // The blocks that have no record, or whose current one may be in a gap. Inherited ones are their
  // ancestor's concern (F5). What a gap hides of snapshots counts as one block.
  uint32_t untraced_blocks() const;

  // Of a forkable session: the records that only the horizon keeps (F2). The bytes are estimates.
  bool has_superseded_records() const { return superseded_ > 0; }
  uint64_t superseded_bytes() const { return superseded_ * mean_bytes(); }
  uint64_t bytes() const { return certain_blocks_ * mean_bytes(); }
  bool is_forkable() const { return shared_.has_value(); }

  // The latest record known for the block.
  std::optional<Place> place_of(uint32_t index) const;
  bool is_current(ExtentId extent, const wire::RecordHeader& header) const;
  // The same, unless the session is forkable (F2).
  bool is_live(ExtentId extent, const wire::RecordHeader& header) const;
  bool is_critical(uint32_t index) const;
  bool is_in_window(uint32_t index) const {
    return is_critical_block(false, index, size_, window_);
  }

  // Counts a block that has a record. A margin below 0 means that it is lost.
  void count(uint32_t index, int margin, bool degraded);
  // The same for a live record that is not current. It counts only if a snapshot has it.
  void count_shared(ExtentId extent, uint32_t number, int margin, bool degraded);
  // Counts a header that is in the log, whether or not its record is live.
  void count_header(int margin);
  // The counts exclude untraced blocks.
  const BlockCounts& counts() const { return counts_; }

  // Notes that a block of the window has as many fragments as a critical one is promised.
  void note_protected(uint32_t index) { entries_[index].is_protected = true; }
  WindowState window_state() const;

 private:
  struct Entry {
    uint32_t number = 0;
    uint16_t extent = 0;  // An index into `extents_`.
    int8_t margin = 0;
    bool has_record : 1 = false;
    bool is_pinned : 1 = false;
    bool is_demoted : 1 =
        false;  // Only while older records are learned: a later demotion was seen.
    bool is_protected : 1 = false;
    bool certain : 1 = false;
    bool counted : 1 = false;
    bool degraded : 1 = false;
  };
  static_assert(sizeof(Entry) == 8);

  void set_record(Entry& entry, ExtentId extent, uint32_t number, bool certain);
  template <typename Counted>
  void add_to_counts(const Counted& entry, int times);
  void weigh(const wire::RecordHeader& header);
  uint64_t mean_bytes() const { return weighed_bytes_ / std::max<uint64_t>(weighed_, 1); }
  uint32_t inherited_between(uint32_t from, uint32_t end) const;

  uint32_t size_ = 0;
  WindowSize window_;
  SparseArray<Entry, 512> entries_;
  std::vector<ExtentId> extents_;
  std::optional<uint32_t> hidden_from_;  // The lowest block that a gap may have written.
  uint32_t certain_blocks_ = 0;
  bool has_a_truncation_ = false;
  BlockCounts counts_;
  uint32_t inherited_ = 0;
  std::optional<SharedRecords> shared_;
  bool hides_a_snapshots_block_ = false;
  uint64_t superseded_ = 0;
  uint64_t weighed_ = 0;
  uint64_t weighed_bytes_ = 0;
};

}  // namespace shardkeep::repair
