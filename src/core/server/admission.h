// A node votes only while it knows that it was not forgotten (R8). That may have happened while it
// was off, so after a start it withholds its votes until one of these shows otherwise:
// - etcd, where it registers, or finds that no forget has begun since it last did;
// - members that vote, in most of a sample of racks;
// - in a small cluster, every member that it remembers, even if all have just started too.
// Sessions must go on while etcd is down, hence the last two. Every forget first has the members
// hail the node, and one that has done so gives no such word.
#pragma once

#include <map>

#include "core/catalog/membership.h"
#include "core/server/identity.h"

namespace shardkeep {

class Admission {
 public:
  Admission(Peers& peers, Catalog& catalog, Membership& membership, IdentityStore& disk);

  bool may_vote() const;
  std::string alarm() const;  // Empty, unless the node has been waiting for a while.

  // Call this about once a second. It writes down what the node would say after a restart.
  void remember_members();
  wire::Reply answer(const wire::IsMember& request) const;
  void note(const wire::Hail& hail);

 private:
  bool is_waiting() const { return !membership_.has_registered() && !is_admitted_; }
  bool was_hailed(const KnownMember& known) const;
  void ask_etcd_after(Duration pause);
  void ask_members_after(Duration pause);
  void ask_members();
  void ask(const wire::Member& member, bool is_sampled, bool is_remembered);

  Peers& peers_;
  Clock& clock_;
  Catalog& catalog_;
  Membership& membership_;
  IdentityStore& disk_;
  const Time started_ = clock_.now();
  bool is_admitted_ = false;
  int voters_needed_ = 0;  // These two count down in each round of questions.
  int remembered_needed_ = 0;
  std::vector<Pending> questions_;
  Pending asking_members_;
  Pending asking_etcd_;
  std::map<NodeId, Revision> hailed_;  // With their registrations of that time.
  // The other members, if they are few. `up` says that this node has not hailed that one.
  wire::Members remembered_;
  uint64_t remembered_version_ = 0;
};

}  // namespace shardkeep
