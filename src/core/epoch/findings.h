// What a session's nodes remember of one of its extents, and what follows for a manifest that has
// come from a snapshot. These are pure functions; retrace.h does the asking.
#pragma once

#include <optional>
#include <vector>

#include "base/range_set.h"
#include "core/store/storage.h"
#include "wire/epoch.pb.h"

namespace shardkeep::epoch {

// One node's answer. It speaks only of that very session, whatever extent a forged mark names.
wire::Testimony testify(const Storage& store, const wire::Testify& request);

// The sum of the testimonies about a manifest's open extent.
class Findings {
 public:
  explicit Findings(wire::Manifest manifest);

  void add(const wire::Testimony& testimony);

  // Without the extents that were dropped while this one was open. Every record that made them
  // needless is in this log too (R9).
  wire::Manifest manifest() const;
  const wire::Mark& mark() const { return mark_; }  // The highest that any slot remembers.
  // The one that this mark names, or all the reserved ones if full nodes have dropped the name.
  std::vector<wire::Extent> possible_successors() const;
  // The manifest after a roll to one of those, which may never have been chosen.
  std::optional<wire::Manifest> rolled_to(const wire::Extent& successor) const;

  bool has_records() const { return has_records_; }
  // Whether a majority of the slots remember the extent, so that no chosen mark is above this one.
  bool is_certain() const;
  // Whether so few of them do not that no block can be lost for that.
  bool is_within_tolerance() const;

 private:
  wire::Manifest manifest_;
  wire::Mark mark_;
  RangeSet dropped_;
  int witnesses_ = 0;
  bool has_records_ = false;
};

}  // namespace shardkeep::epoch
