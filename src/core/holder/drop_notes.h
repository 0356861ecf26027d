// The slots of an open extent note which of their session's extents have been dropped. Only etcd
// knows that otherwise, and a restored one may name such an extent again. It would be a gap, and
// hide every older block that it might have replaced (R9). So the drop is repeated from these
// notes.
#pragma once

#include <set>
#include <string>

#include "core/holder/manifest_cache.h"

namespace shardkeep {

class DropNotes {
 public:
  DropNotes(Runtime runtime, Storage& store, ManifestCache& cache);

 private:
  void take_notes_after(Duration pause);
  bool take_note(const std::string& session);

  Runtime runtime_;
  Storage& store_;
  const ManifestCache& cache_;
  std::set<std::string> changed_;
  Pending step_;
  Pending subscription_;
};

// Removes the extents that this node has noted as dropped, and returns whether there were any.
bool repeat_drops(const Storage& store, wire::Manifest& manifest);

}  // namespace shardkeep
