// A steward's compact form of the table (R9): which record holds each block, in eight bytes a
// block. It keeps no names and no order of records. Instead the caller says whether a record is
// older or newer than all those learned so far, so the log is learned outwards from some point.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/sparse_array.h"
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

  // These take records that are in the log.
  void learn_older(ExtentId extent, const wire::RecordHeader& header);
  void learn_newer(ExtentId extent, const wire::RecordHeader& header);
  // Notes that the next older record is missing. It may have overwritten any block from
  // `lowest_block` on that is learned after this.
  void note_gap(uint32_t lowest_block);
  bool has_gap() const { return hidden_from_.has_value(); }
  // The blocks that have no record, or whose current one may be in a gap.
  uint32_t untraced_blocks() const { return size_ - certain_blocks_; }

  // The latest record known for the block.
  std::optional<Place> place_of(uint32_t index) const;
  bool is_live(ExtentId extent, const wire::RecordHeader& header) const;
  bool is_critical(uint32_t index) const;
  bool is_in_window(uint32_t index) const {
    return is_critical_block(false, index, size_, window_);
  }

  // Counts a block that has a record. A margin below 0 means that it is lost.
  void count(uint32_t index, int margin, bool degraded);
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
  void add_to_counts(const Entry& entry, int times);

  uint32_t size_ = 0;
  WindowSize window_;
  SparseArray<Entry, 512> entries_;
  std::vector<ExtentId> extents_;
  std::optional<uint32_t> hidden_from_;  // The lowest block that a gap may have written.
  uint32_t certain_blocks_ = 0;
  BlockCounts counts_;
};

}  // namespace shardkeep::repair
