// Only etcd knows that an extent has been dropped, and a rolled-back one may name it again. It
// would be a gap, and hide every older block that it might have replaced (R9). So nodes note each
// drop, and it is repeated when the session is retraced after a rollback (core/epoch/retrace.h).
//
// A node that frees a dropped extent's headers first turns its slot into a *stub*, which has the
// note in place of the vote, and so needs no memory. The stub goes once a majority of the open
// extent's slots have taken the note.
//
// An empty extent leaves no stub, and its notes go with it. So a slot of the open extent that sees
// the extent before it gone notes all gaps by itself, with the length and the time to live.
//
// A slot that release 0.2.0 made knows neither its code nor the earlier drops. It notes both when
// its node first reads the manifest. It notes its final mark too if its vote does not have that, as
// in a copy or after a recovery.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/range_set.h"
#include "core/holder/manifest_cache.h"
#include "wire/quorum.h"

namespace shardkeep {

// Hands this node's stubs over to the open extents.
class DropNotes {
 public:
  DropNotes(Peers& peers, Storage& store, ManifestCache& cache, const Membership& membership);

  void hand_over(const std::string& session);

 private:
  void note_lineages(const std::string& session);
  void note_opening(const std::string& session);
  std::vector<HoldingKey> stubs_to_hand_over(const std::string& session) const;
  void go_on_after(Duration pause);
  void send_next();
  void on_noted(const std::vector<HoldingKey>& stubs);

  Peers& peers_;
  Storage& store_;
  ManifestCache& cache_;
  const Membership& membership_;
  std::set<std::string> sessions_;  // Those that may have stubs.
  std::string current_;
  Votes noted_;
  std::vector<Pending> calls_;
  Pending timer_;  // Null while there is nothing to do.
  Pending subscription_;
};

// The vote that makes the holding a stub, or nothing if its extent has not been dropped or it has
// no header whose absence could be a gap.
std::optional<wire::Vote> stub_for(const HoldingView& holding, const wire::Manifest& manifest);
// Whether the holding is a stub of this session.
bool is_stub_in(const HoldingView& holding, const wire::Manifest& manifest);

// Adds positions to the note in a slot of the open extent. Returns false if it has no room.
bool note_drops(Storage& store, HoldingKey key, const RangeSet& positions);

}  // namespace shardkeep
