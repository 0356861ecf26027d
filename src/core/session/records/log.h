// What one process knows of a session: the manifest, a mark that a majority have accepted, the
// table, and which records of the log it has not seen yet (R9).
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/paxos/runs.h"
#include "core/session/records/table.h"
#include "core/stripe/sources.h"
#include "shardkeep/result.h"

namespace shardkeep {

struct LogEnd {
  wire::SessionView view;
  wire::Mark mark;  // Of the view's open extent. A majority have accepted it.
  // Except in a salvage that has found no majority. This is then the verdict on the real end.
  std::optional<ErrorCode> loss = {};
};

// The records of one extent whose headers are missing.
struct Gap {
  // Whether one of them may be the block's latest record. `version` is the latest that is known.
  bool may_hide(uint32_t index, const Version* version) const {
    return index >= lowest_block && (!version || version->place <= last);
  }

  LogPlace last;
  uint32_t lowest_block = 0;  // That the extent's records write or demote.
};

class Log {
 public:
  const wire::SessionView& view() const { return view_; }
  const wire::Manifest& manifest() const { return view_.manifest(); }
  const wire::Mark& mark() const { return mark_; }
  const Table& table() const { return table_; }
  size_t manifest_bytes() const { return manifest_bytes_; }
  // Where the next record would stand.
  LogPlace end() const;

  // False if that end, which was found later, lacks records that this log has (R25).
  bool is_continued_by(const LogEnd& end) const;
  // Moves to a later end of the log, and returns the versions that were truncated. The view must
  // have been read before the mark. Otherwise it might lack an extent that was compacted into
  // records that the mark does not include.
  std::vector<Version> advance(const LogEnd& end);
  std::vector<Version> advance(const wire::Mark& mark);

  // While a handle catches up, its caller is shown the log as it was before (see Table).
  void hold_shown();
  void show_latest();
  bool is_catching_up() const { return shown_.has_value(); }
  std::optional<LogPlace> shown_last_gap() const { return shown_ ? shown_->last_gap : last_gap(); }
  std::vector<uint32_t> shown_hidden() const { return shown_ ? shown_->hidden : hidden_blocks(); }
  bool shown_hides_a_block() const { return !shown_hidden().empty(); }
  bool shown_hides(uint32_t index) const;
  // The block that is known to have this name.
  std::optional<uint32_t> find_shown(const std::string& name) const;

  // Returns a copy for a new handle. It has that view's holders, whose extents must be the same.
  Log reopened(const wire::SessionView& view) const;

  // Takes the holders and their addresses from a newer view, without changing what is in the log.
  void update_holders(const wire::SessionView& newer);
  // Takes a view in which etcd has recorded the unsealed roll.
  void note_sealed(const wire::SessionView& newer);
  // A salvaged log stays as it was found, whatever extents the manifest gains or loses later.
  void freeze() { is_frozen_ = true; }
  bool is_frozen() const { return is_frozen_; }
  // Becomes the frozen log of that snapshot of the view's session.
  void begin_at_snapshot(const wire::SessionView& view, uint64_t snapshot);
  bool is_of_a_snapshot() const { return snapshot_ != 0; }
  // Whether a newer view has shown that snapshot to be removed, and so its blocks to be freed.
  bool has_outlived_its_snapshot() const { return has_outlived_its_snapshot_; }
  // Becomes the log of that fork's base, without any holder. It can advance to any end of the fork.
  void begin_at_base(const wire::SessionView& view);
  // Takes the headers of such a log, with which this one begins.
  void copy_headers_of(const Log& base);
  // While that log lives, it learns every listing that this one does.
  void teach(std::weak_ptr<Log> base) { pupil_ = std::move(base); }
  std::optional<ErrorCode> loss_of_its_end() const { return loss_of_its_end_; }

  // See GatherRoute. Only a read-only handle has one, because only those can be many.
  void set_shuffle(uint64_t shuffle) { shuffle_ = shuffle; }
  uint64_t shuffle() const { return shuffle_; }
  int64_t newest_revision() const { return std::max(view_.revision(), newest_view_.revision()); }
  void discard_extents(const std::vector<ExtentId>& dropped);
  // The mark must have been confirmed since that view was read, for the same reason as in
  // `advance`.
  void discard_dropped(const wire::SessionView& newer);

  bool includes(ExtentId extent, RecordId record) const;
  // Whether another record is known to have that number.
  bool excludes(ExtentId extent, RecordId record) const;

  // These ignore records that are not in the log. The first returns the version that is superseded.
  std::optional<Version> learn(ExtentId extent, const wire::RecordHeader& header, SlotMask held);
  void learn(ExtentId extent, int slot, const wire::Listing& listing);

  // The numbers of the extent's records that are not accounted for, and the first of them.
  RangeSet unseen(ExtentId extent) const;
  uint32_t first_unseen(ExtentId extent) const;
  // The last record of the log whose header is missing.
  std::optional<LogPlace> last_gap() const;
  std::vector<Gap> gaps() const;
  // The blocks whose latest record may be in a gap, in rising order.
  std::vector<uint32_t> hidden_blocks() const;
  // The block's version, unless a gap could have overwritten or demoted it.
  const Version* certain_version(uint32_t index) const;
  // Every node that has ever held a missing header has answered without it (R11).
  void note_gaps_proven();
  // Only a mark that was sought after that proof shows whether the owner has made a copy.
  bool has_unconfirmed_gaps() const { return proven_gap_ > final_gap_; }
  std::optional<LogPlace> proven_gap() const { return proven_gap_; }
  void confirm_gaps(std::optional<LogPlace> up_to) { final_gap_ = std::max(final_gap_, up_to); }
  bool are_gaps_final() const { return last_gap() <= final_gap_; }
  // For blocks without a certain version. They are kLost only if no record of them is left at all,
  // because a handle that has seen the missing headers may know that one which is left still
  // counts.
  ErrorCode loss_of(const std::vector<uint32_t>& blocks) const;
  // Whether the owner may have blocks of the extent at that position, and write them anew (R11).
  bool is_being_compacted(uint64_t position) const;
  // No gap can have changed a block below this index.
  uint32_t certain_below() const;
  // The blocks that the extent's records were seen to write, superseded or not.
  const RangeSet& blocks_written_in(ExtentId extent) const;
  // The same, and all that its missing records may have written.
  RangeSet blocks_maybe_written_in(const wire::Extent& extent) const;

  // As `sources_to_ask`, and none if the extent is gone. It is one list until the view changes.
  const SharedSources& sources(ExtentId extent, WhomToAsk asking) const;
  // What requests for an inherited extent must carry in a secure cluster, or null.
  const std::shared_ptr<const wire::Pass>& pass(ExtentId extent) const;
  // The slots that were seen to hold it.
  SlotMask known_holders(const Version& version) const;
  // The slots to ask first. These are the slots seen to hold the version, and among those not
  // listed yet, the ones that a write uses when no holder is late.
  SlotMask likely_holders(const Version& version) const;
  // The numbers around the version's own, of which each slot's outline says the same as of that.
  RangeSet::Range outlined_alike(const Version& version) const;
  // All slots, except those that were listed and did not have the version.
  SlotMask possible_holders(const Version& version) const;

 private:
  struct Seen {
    RangeSet numbers;
    RangeSet blocks;
    SlotMask listed;
    std::map<int, RangeSet> fragments;  // By slot, from the outlines.
    Runs runs;
    // Headers that arrived before the link that says whether they are in the log.
    std::map<RecordId, std::pair<wire::RecordHeader, SlotMask>> unplaced;
  };

  struct Shown {
    std::optional<LogPlace> last_gap;
    std::vector<uint32_t> hidden;
  };

  void take_holders(const wire::SessionView& newer);
  void forget_routes();
  const wire::Mark& mark_of(const wire::Extent& extent) const;
  std::optional<LogPlace> last_gap_in(const wire::Extent& extent) const;
  std::optional<Version> learn(const wire::Extent& extent, const wire::RecordHeader& header,
                               SlotMask held);
  std::optional<Version> take(const wire::Extent& extent, Seen& seen,
                              const wire::RecordHeader& header, SlotMask held);

  wire::SessionView view_;
  wire::SessionView newest_view_;  // Kept so that an older view never brings old holders back.
  size_t manifest_bytes_ = 0;
  bool is_frozen_ = false;
  std::optional<ErrorCode> loss_of_its_end_;
  uint64_t snapshot_ = 0;
  bool has_outlived_its_snapshot_ = false;
  std::weak_ptr<Log> pupil_;
  uint64_t shuffle_ = 0;
  wire::Mark mark_;
  Table table_;
  std::optional<Shown> shown_;
  std::optional<LogPlace> proven_gap_;
  std::optional<LogPlace> final_gap_;
  std::map<ExtentId, Seen> seen_;
  mutable std::map<std::pair<ExtentId, WhomToAsk>, SharedSources> sources_;
  mutable std::map<ExtentId, std::shared_ptr<const wire::Pass>> passes_;
};

}  // namespace shardkeep
