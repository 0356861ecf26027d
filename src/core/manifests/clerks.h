// Lets the changes of many nodes share etcd's transactions. In a large repair every node has a few
// changes a second, which is too few to fill a group by itself. So each hands them to its *clerk*,
// one of a few members that group them (group_commit.h). This class is both ends of that.
#pragma once

#include <list>

#include "core/catalog/catalog.h"
#include "core/manifests/group_commit.h"
#include "core/membership/membership.h"

namespace shardkeep {

// A clerk keeps no state and decides nothing. To its callers it is one more way to etcd, on which a
// transaction may be lost, late or carried out twice (R14). A caller checks the reply as it would
// etcd's own, and goes to etcd itself if its clerk fails.
class Clerks {
 public:
  // For as long as it lives, the catalog's changes that can wait go through it.
  Clerks(Peers& peers, Catalog& catalog, const Membership& membership);

  void handle(const wire::Commit& commit, Responder respond);

 private:
  class Call;

  [[nodiscard]] Pending send(KvTxn txn, Urgency urgency, Duration patience, Callback<KvReply> done);
  const KnownMember* our_clerk();      // Null while this node does without one.
  bool takes(const KvTxn& txn) const;  // Only small changes of this cluster's sessions, and proofs.

  Runtime runtime_;
  Peers& peers_;
  Catalog& catalog_;
  const Membership& membership_;
  NodeId clerk_{};
  uint64_t chosen_at_sequence_ = 0;  // Of the member list.
  Time avoided_until_ = Time::min();
  GroupCommit groups_;
  std::list<Pending> commits_;
  Pending registration_;
};

}  // namespace shardkeep
