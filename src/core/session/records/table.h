// Which record holds each block of a session (R9).
//
// Every block below the session's length was written after the last truncation that reached it. So
// the table is the latest record for each index, cut to the length that the mark states, and
// records may be learned in any order and any number of times.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/sparse_array.h"
#include "core/flow/slots.h"
#include "core/session/records/block_class.h"
#include "core/session/records/inheritance.h"
#include "shardkeep/types.h"

namespace shardkeep {

// Where a record stands in the session's log.
struct LogPlace {
  wire::RecordPlace on_wire() const;

  uint64_t position = 0;  // Of its extent.
  uint32_t number = 0;
  bool operator==(const LogPlace&) const = default;
  auto operator<=>(const LogPlace& other) const {
    return std::pair(rank_of_position(position), number) <=>
           std::pair(rank_of_position(other.position), other.number);
  }
};

// The header of a block's record, without the name. An owner and a steward each keep one for every
// block, so it is a small, flat struct.
struct Version {
  static Version of(LogPlace place, ExtentId extent, const wire::RecordHeader& header,
                    SlotMask held = {});
  RecordId record() const { return {place.number, ballot}; }
  wire::RecordHeader header() const;

  LogPlace place;
  ExtentId extent{};
  Ballot ballot{};
  uint64_t checksum = 0;
  uint32_t index = 0;
  uint32_t size = 0;
  wire::RecordHeader::Class tier = wire::RecordHeader::BULK;
  SlotMask held;  // The slots that were seen to have a fragment.
};

class Table {
 public:
  uint32_t size() const { return size_; }
  void set_window(WindowSize window) { window_ = window; }
  // Returns the versions that a shorter length cuts off.
  std::vector<Version> resize(uint32_t blocks);

  // Takes a record that is in the log, and returns the version that it supersedes.
  std::optional<Version> learn(const wire::Extent& extent, const wire::RecordHeader& header,
                               SlotMask held);

  // The latest record known for the block; null if there is none.
  const Version* version(uint32_t index) const;
  // Where the caller wrote that version's bytes. The owner's own copies of the block keep it, and
  // no other bytes have it, unless the session is recovered. The block must have a version.
  LogPlace origin(uint32_t index) const;
  // What callers know as the version of that record's block (R19). The table must have the record.
  uint64_t identity_of(const Version& version) const;
  // While it lives, it is called just before a known version is replaced by the record at that
  // place, or is cut off.
  using Watcher = std::function<void(const Version& old, std::optional<LogPlace> by)>;
  void watch(std::weak_ptr<Watcher> watcher) const;
  // Calls `see` with each known version, by index. This does not iterate up to size(), because a
  // forged mark may claim millions of blocks.
  template <typename See>
  void for_each_version(See see) const {
    versions_.for_each(0, [&](uint32_t /*index*/, const Version& version) {
      if (version.extent != ExtentId{}) see(version);
    });
  }
  // The record that took the block's pin away, unless a later write of it is known.
  std::optional<LogPlace> demotion(uint32_t index) const;
  bool is_pinned(uint32_t index) const;
  bool is_critical(uint32_t index) const {
    return is_critical_block(is_pinned(index), index, size_, window_);
  }
  BlockInfo info(uint32_t index) const { return describe(index, size_); }
  const std::string& name_of(uint32_t index) const;
  std::optional<uint32_t> find(const std::string& name) const;
  // Several blocks seem to have one name if the record that renamed one of them is missing.
  std::vector<uint32_t> named(const std::string& name) const;

  // A read-only handle learns a new length before the headers that go with it. So it freezes what
  // it shows to its caller meanwhile. The `shown_` functions answer as of `hold_shown`, until
  // `show_latest`. That costs a copy of the descriptions that change in between.
  void hold_shown();
  void show_latest() { shown_.reset(); }
  uint32_t shown_size() const { return shown_ ? shown_->size : size_; }
  BlockInfo shown_info(uint32_t index) const;
  std::vector<uint32_t> shown_named(const std::string& name) const;

 private:
  struct Origin {
    LogPlace place;
    uint64_t identity = 0;
  };
  struct Shown {
    uint32_t size = 0;
    std::map<uint32_t, BlockInfo> changed;  // As they were.
  };

  void keep_shown(uint32_t index);
  BlockInfo describe(uint32_t index, uint32_t blocks) const;
  std::optional<Version> replace(uint32_t index, const Version& version, const std::string& name);

  uint32_t size_ = 0;
  WindowSize window_;
  SparseArray<Version> versions_;  // Without an extent where none is known.
  std::map<uint32_t, LogPlace> last_demotions_;
  std::map<uint32_t, std::string> name_by_index_;
  std::set<std::pair<std::string, uint32_t>> names_;
  std::map<uint32_t, Origin> origins_;  // Of the versions that are copies, or were restored.
  std::optional<Shown> shown_;
  mutable std::vector<std::weak_ptr<Watcher>> watchers_;
};

}  // namespace shardkeep
