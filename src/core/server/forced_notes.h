// A recovery or a forced deletion is decided by etcd alone, while most of the session's slots may
// be silent. A restored etcd would open the session on those slots again (R8). So the gateway has
// nodes in other racks note it in their folders, where the survey after a restore finds it.
#pragma once

#include <string>

#include "core/catalog/membership.h"
#include "core/server/identity.h"
#include "wire/status.pb.h"

namespace shardkeep {

// The key of a note by name, for the session whose manifest etcd has had since that revision.
uint64_t key_of_creation(const std::string& session, Revision created_at);

class ForcedNotes {
 public:
  ForcedNotes(Peers& peers, IdentityStore& disk, const Membership& membership);

  // Tells one node in each of more racks than a survey may leave out, if so many are up.
  void spread(const std::string& session, SessionId id, uint32_t recoveries);
  // The same for a manifest that is damaged, and so has no id: see wire::NoteForced.
  void spread_by_name(const std::string& session, Revision created_at, uint32_t time_s);
  // Keeps a note that has been spread to this node, and forgets an old one if there are too many.
  void take(const wire::NoteForced& note);

  void add_to(wire::Safety& safety) const;

 private:
  void send(const std::string& session, uint64_t key, uint32_t recoveries, bool by_name);

  Peers& peers_;
  IdentityStore& disk_;
  const Membership& membership_;
  wire::StoredForcedNotes stored_;
};

}  // namespace shardkeep
