// A recovery or a forced deletion is decided by etcd alone, while most of the session's slots may
// be silent. A restored etcd would open the session on those slots again (R8). So the gateway has
// nodes in other racks note it in their folders, where the survey after a restore finds it.
#pragma once

#include <string>

#include "core/catalog/membership.h"
#include "core/server/identity.h"
#include "wire/status.pb.h"

namespace shardkeep {

class ForcedNotes {
 public:
  ForcedNotes(Peers& peers, IdentityStore& disk, const Membership& membership);

  // Tells one node in each of more racks than a survey may leave out, if so many are up.
  // Without an id, the note goes by the name and the time: see wire::NoteForced.
  void spread(const std::string& session, SessionId id, uint32_t recoveries);
  // Keeps a note that has been spread to this node, and forgets an old one if there are too many.
  void take(const wire::NoteForced& note);

  void add_to(wire::Safety& safety) const;

 private:
  Peers& peers_;
  IdentityStore& disk_;
  const Membership& membership_;
  wire::StoredForcedNotes stored_;
};

}  // namespace shardkeep
