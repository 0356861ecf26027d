// Finds this node's slots by the label of their session's owner (R22). A slot has the label of its
// mark, or until it has accepted one, that with which the manifest says its extent started.
//
// The index is only on the heap. It names every session that it should, and perhaps others.
#pragma once

#include <set>
#include <string>

#include "core/holder/manifest_cache.h"
#include "core/store/storage.h"

namespace shardkeep {

class LabelIndex {
 public:
  LabelIndex(Clock& clock, const Storage& store, ManifestCache& cache);

  void note(HoldingKey key, const std::string& label);

  // The sessions that may have one of those labels. They include those whose manifest this node
  // would have to read first. If there are too many of these, the result is empty.
  std::optional<std::set<std::string>> search(const wire::FindOwned& asked) const;

 private:
  using Entry = std::pair<uint64_t, HoldingKey>;  // With the hash of a label.

  void note_first_label(const std::string& session);
  bool holds(const Entry& entry) const;
  bool is_past(const HoldingState& state) const;
  bool may_have_any_label(const std::string& session) const;

  Clock& clock_;
  const Storage& store_;
  const ManifestCache& cache_;
  std::set<Entry> entries_;
  Entry checked_up_to_;  // Nothing says when an entry no longer holds, so each note checks a few.
  Pending watch_;
};

}  // namespace shardkeep
