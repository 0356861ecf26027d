// A node votes only while it knows that it was not forgotten (R8). That may have happened while it
// was off, so after a start it withholds its votes until it has registered in etcd, or has read
// there that no forget has begun since it last did. No other member's word will do, since any of
// them may have missed the forget. But one may read etcd in its place. The same read
// shows whether it has started with all that the member had (R23).
#pragma once

#include <list>

#include "core/membership/membership.h"

namespace shardkeep {

class Admission {
 public:
  Admission(Peers& peers, Catalog& catalog, const Membership& membership, const Claimant& claimant);

  bool is_waiting() const { return !membership_.has_registered() && !is_admitted_; }
  bool is_admitted() const { return !is_waiting() || is_admitted_through_a_member_; }
  bool may_vote() const;
  std::string alarm() const;  // Empty, unless the node has been waiting for a while.

  void handle(const wire::Claim& other, Responder respond);

 private:
  Pending ask_etcd(const wire::Claim& who, Callback<bool> done);
  void ask_etcd_later();
  void ask_a_member_later();

  Peers& peers_;
  Clock& clock_ = peers_.runtime().clock;
  Catalog& catalog_;
  const Membership& membership_;
  const Claimant& claimant_;
  const Time started_ = clock_.now();
  bool is_admitted_ = false;
  bool is_admitted_through_a_member_ = false;
  Pending asking_etcd_;
  Pending asking_a_member_;
  Pending next_member_;
  std::list<Pending> reads_for_others_;
};

}  // namespace shardkeep
