// What one process knows of a session: the manifest, a mark that a majority have accepted, the
// table, and which records of the log it has not seen yet (R9).
#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "core/paxos/runs.h"
#include "core/session/log_end.h"
#include "core/session/table.h"

namespace shardkeep {

class Log {
 public:
  const wire::SessionView& view() const { return view_; }
  const wire::Manifest& manifest() const { return view_.manifest(); }
  const wire::Mark& mark() const { return mark_; }
  const Table& table() const { return table_; }
  size_t manifest_bytes() const { return manifest_bytes_; }

  // Moves to a later end, whose view was read before its mark: the other way round, an extent might
  // have been dropped for the sake of records that the mark does not include. Gives the versions
  // that have been truncated.
  std::vector<Version> advance(const LogEnd& end);
  std::vector<Version> advance(const wire::Mark& mark);

  // Takes from a newer view only where things are, not what is in the log.
  void update_holders(const wire::SessionView& newer);
  // Takes a view that has the roll which was unsealed.
  void note_sealed(const wire::SessionView& newer);
  int64_t newest_revision() const { return std::max(view_.revision(), newest_view_.revision()); }
  void forget_extents(const std::vector<ExtentId>& dropped);
  // The mark must have been confirmed since that view was read, for the same reason as in
  // `advance`.
  void forget_dropped(const wire::SessionView& newer);

  bool includes(ExtentId extent, RecordId record) const;

  // These ignore records that are not in the log. The first gives the version that is superseded.
  std::optional<Version> learn(ExtentId extent, const wire::RecordHeader& header, SlotMask held);
  void learn(ExtentId extent, int slot, const wire::Listing& listing);

  // The number of the extent's first record that is not accounted for.
  uint32_t first_unseen(ExtentId extent) const;
  // The last record of the log whose header is missing.
  std::optional<LogPlace> last_gap() const;
  // The block's version, unless a gap could have overwritten it.
  const Version* certain_version(uint32_t index) const;

  // The slots worth asking first: those seen to hold it, and where a listing is still missing,
  // those to which it would have gone on a good day.
  SlotMask likely_holders(const Version& version) const;

 private:
  struct Seen {
    uint32_t first_unseen = 0;
    std::set<uint32_t> beyond;  // Not a bitmap, whose size one false record would choose.
    SlotMask listed;
    Runs runs;
    // Headers that arrived before the link that says whether they are in the log.
    std::map<RecordId, std::pair<wire::RecordHeader, SlotMask>> unplaced;
  };

  const wire::Mark& mark_of(const wire::Extent& extent) const;
  std::optional<Version> learn(const wire::Extent& extent, const wire::RecordHeader& header,
                               SlotMask held);
  std::optional<Version> take(const wire::Extent& extent, Seen& seen,
                              const wire::RecordHeader& header, SlotMask held);

  wire::SessionView view_;
  wire::SessionView newest_view_;  // So that an older one never brings old holders back.
  size_t manifest_bytes_ = 0;
  wire::Mark mark_;
  Table table_;
  std::map<ExtentId, Seen> seen_;
};

}  // namespace shardkeep
