// Compares a node's slots with an etcd that it has been told to trust after a restore (R8).
//
// That etcd may have forgotten a forced recovery, of which most of the old extent's nodes have
// never heard. But every write after the recovery has left the count of recoveries on a majority of
// some later extent, and other nodes have noted it as they do a forced deletion (forced_notes.h).
// So the node withholds its votes until a survey has heard so many racks that no such majority is
// left out, even among members that etcd has forgotten (roster.h). It then ends its votes in each
// session that somebody knows to have been recovered more often than the manifest says. It also
// repeats the drops that etcd has forgotten. All but the withholding is repeated whenever another
// member has joined, or has returned after it was forgotten.
//
// A new machine has no votes to check. But it has its predecessor forgotten only once no other node
// is waiting for a survey, which that member might have to answer.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/catalog/manifests.h"
#include "core/server/roster.h"
#include "core/store/storage.h"

namespace shardkeep {

class RestoreCheck {
 public:
  RestoreCheck(Runtime runtime, Transport& transport, Storage& store, Manifests& manifests,
               Membership& membership, Roster& roster);

  std::string alarm() const;  // Empty, or what an operator should do.

 private:
  void ask_later();
  // Returns false, and does nothing, if there is nobody to ask yet.
  bool survey(const std::function<void(const wire::Safety&)>& done);
  bool may_forget_predecessors();
  void ask();
  void on_survey(const wire::Safety& sum);
  void check_next();
  void watch_for_latecomers();
  void check(const ManifestRead& read);
  void go_on(bool is_checked);
  uint32_t count_known_of(const ManifestRead& read) const;
  bool end_votes(const ManifestRead& read);
  void publish_restore();

  Runtime runtime_;
  Transport& transport_;
  Storage& store_;
  Manifests& manifests_;
  Membership& membership_;
  Roster& roster_;
  size_t failed_surveyors_ = 0;
  uint64_t names_asked_ = 0;
  bool lacks_racks_ = false;
  bool is_complete_ = false;  // The last survey has heard enough racks.
  uint64_t evidence_seen_ = 0;
  std::map<uint64_t, uint32_t> recoveries_;
  std::map<uint64_t, uint32_t> erased_;  // From the notes by name.
  bool is_nobody_waiting_ = false;       // For a survey that a predecessor might have to answer.
  std::vector<std::string> to_check_;
  Pending step_;
  Pending timer_;
  Pending watch_;
  Pending publishing_;
};

}  // namespace shardkeep
