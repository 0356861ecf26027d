// A node votes only while it knows that it was not forgotten (R8). That may have happened while it
// was off, so after a start it withholds its votes until it has registered in etcd, or has read
// there that no forget has begun since it last did. No other member's word will do, since any of
// them may have missed the forget.
#pragma once

#include "core/catalog/membership.h"

namespace shardkeep {

class Admission {
 public:
  Admission(Clock& clock, Catalog& catalog, const Membership& membership);

  bool is_waiting() const { return !membership_.has_registered() && !is_admitted_; }
  bool may_vote() const;
  std::string alarm() const;  // Empty, unless the node has been waiting for a while.

 private:
  void ask_etcd_later();

  Clock& clock_;
  Catalog& catalog_;
  const Membership& membership_;
  const Time started_ = clock_.now();
  bool is_admitted_ = false;
  Pending asking_etcd_;
};

}  // namespace shardkeep
