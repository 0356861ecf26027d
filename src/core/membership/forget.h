// The operator's word that nodes are off for good (R8). It is taken only for nodes that give no
// sign of life: every member hails them, and a summons in etcd reaches those that only etcd still
// hears. core/server/admission.h makes it final.
#pragma once

#include <list>

#include "core/membership/membership.h"

namespace shardkeep {

std::string summons_key(NodeId node);

// Ends with kInvalid, and changes nothing, if one of them gives a sign of life. Ends with kFenced
// if the record of one has changed after that in `records`, or after `unless_changed_after`. Those
// before it are then forgotten.
[[nodiscard]] Pending forget_members(Peers& peers, Catalog& catalog, Membership& membership,
                                     std::vector<wire::Rumour> records,
                                     std::optional<Revision> unless_changed_after,
                                     Callback<Ok> done);

// Every node's part in that: it hails the others when it is asked to, and answers its own summons.
class SignsOfLife {
 public:
  SignsOfLife(Peers& peers, Catalog& catalog, Membership& membership);

  void handle(const wire::Hail& hail, Responder respond);

 private:
  struct Hailing {
    Responder respond;
    std::vector<Pending> steps = {};
  };

  void watch_for_a_summons();
  bool may_seem_down();

  Peers& peers_;
  Catalog& catalog_;
  Membership& membership_;
  std::list<Hailing> hailing_;
  size_t suspects_ = 0;
  uint64_t counted_at_ = 0;  // The member list's sequence.
  Pending watching_;
};

}  // namespace shardkeep
