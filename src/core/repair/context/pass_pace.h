// Paces all that a steward sends about its sessions: listings, votes and changes of manifests. The
// bytes have a pace of their own.
//
// Each request takes the threads of two nodes for a moment. All stewards send to all nodes, so a
// node gets about as many as it sends, and a steward that keeps its own requests to a share of one
// thread leaves every node the rest. Work is paid for when it starts, and the next pass waits until
// the debt is small.
#pragma once

#include "base/runtime.h"
#include "core/membership/membership.h"

namespace shardkeep::repair {

class PassPace {
 public:
  PassPace(Clock& clock, const Membership& membership) : clock_(clock), membership_(membership) {}

  // A client has asked this node for something.
  void on_client() { client_seen_at_ = clock_.now(); }
  void on_resume() { resume_seen_at_ = clock_.now(); }

  // A round is one request for each slot. `is_urgent` if some block has no margin left.
  void pay_for(const wire::Manifest& manifest, double rounds, bool is_urgent = false);
  Time next_pass_at() const;

  // A time for a step that nothing waits for, such as spreading a session over the zones. Each call
  // gives a later one, unless they are rare.
  Time book_tidying();

  // Whether sessions that lack fragments are waiting for a pass.
  void set_damaged_waiting(bool are_waiting);
  bool are_damaged_waiting() const { return are_damaged_waiting_; }
  // Whether that has been so since that time, or a damaged session has had to wait for its change.
  void on_wait() { waited_at_ = clock_.now(); }
  bool have_damaged_waited_since(Time time) const { return waited_at_ >= time; }

 private:
  bool is_unpaced() const { return membership_.settings().repair().unpaced(); }
  bool may_give_way();

  Clock& clock_;
  const Membership& membership_;
  Time client_seen_at_ = Time::min();
  Time resume_seen_at_ = Time::min();
  Time rests_made_up_at_{};  // When passes will have made up for giving way to resumes.
  bool are_damaged_waiting_ = false;
  Time waited_at_ = Time::min();
  Time paid_until_{};
  Time tidied_until_{};
};

}  // namespace shardkeep::repair
